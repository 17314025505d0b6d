package sqltest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
	"tessel/internal/workload/ledger"
)

// cluster is a running cluster with a connection for each way to scan.
type cluster struct {
	*testcluster.Cluster
	withSegments, withoutSegments engine
}

func startCluster(t *testing.T) cluster {
	t.Helper()
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1})}
	c.withSegments, c.withoutSegments = connectionEngine{c.Connect("gateway-1").PgConn()}, connectionEngine{c.Connect("gateway-1").PgConn()}
	mustExecute(t, c.withoutSegments, "SET tessel.use_segments = off")
	mustExecute(t, c.withoutSegments, "SET tessel.exchange_threshold = 1")
	return c
}

// splitRegions starts a region at each key that keyQuery returns, with the given probability.
func (c cluster) splitRegions(t *testing.T, table, keyQuery string, probability float64) {
	t.Helper()
	random := rand.New(rand.NewPCG(*seed, 2))
	for _, key := range mustExecute(t, c.withSegments, keyQuery).rows {
		if random.Float64() < probability {
			mustExecute(t, c.withSegments, fmt.Sprintf("CALL tessel.split_at('%s', '%s')", table, strings.Join(key, "', '")))
		}
	}
	mustExecute(t, c.withSegments, fmt.Sprintf("CALL tessel.scatter('%s')", table))
}

var segmentsOnlyPattern = regexp.MustCompile(`segments: [1-9]\d* +Rows from row store: 0`)

// waitForSegments returns once a scan of each of tables reads only segments.
func (c cluster) waitForSegments(t *testing.T, tables ...string) {
	t.Helper()
	for _, table := range tables {
		c.WaitUntil("segments of "+table, func() bool {
			return segmentsOnlyPattern.MatchString(mustExecute(t, c.withSegments, "EXPLAIN ANALYZE SELECT * FROM "+table).format(true))
		})
	}
}

func TestOnCluster(t *testing.T) {
	t.Parallel()
	reference, c := startReference(t), startCluster(t)
	runScript(t, "testdata/schema.sql", reference, c.withSegments)
	c.splitRegions(t, "a", "SELECT id FROM a", 1)
	c.splitRegions(t, "b", "SELECT k, ts, id FROM b", 0.3)
	c.splitRegions(t, "c", "SELECT DISTINCT t, d FROM c", 0.3)
	c.waitForSegments(t, "a", "b", "c")

	for _, path := range listFiles(t, "testdata/queries/*.sql") {
		runScript(t, path, reference, c.withSegments, c.withoutSegments)
	}
	count := *queryCount / 10
	compareGeneratedQueries(t, reference, c.withSegments, *queryCount, count)
	compareGeneratedQueries(t, reference, c.withoutSegments, *queryCount+count, count)

	// The same again on modified rows: first uncommitted, then in the overlays of the segments.
	for _, subject := range []engine{reference, c.withSegments} {
		mustExecute(t, subject, "BEGIN")
	}
	runScript(t, "testdata/writes.sql", reference, c.withSegments)
	compareGeneratedQueries(t, reference, c.withSegments, *queryCount+2*count, count)
	for _, subject := range []engine{reference, c.withSegments} {
		mustExecute(t, subject, "COMMIT")
	}
	compareGeneratedQueries(t, reference, c.withSegments, *queryCount+3*count, count)
}

func TestLogicFilesOnCluster(t *testing.T) {
	t.Parallel()
	runLogicFiles(t, func(t *testing.T) engine { return startCluster(t).withSegments })
}

func TestLedgerQueriesOnCluster(t *testing.T) {
	t.Parallel()
	server, c := pgtest.Start(t), startCluster(t)
	dataset := ledger.Dataset{
		Seed: int64(*seed), MerchantCount: 40, AccountCount: 1_000, TransferCount: 15_000, EndTime: time.Date(2024, 4, 1, 0, 0, 0, 0, time.UTC),
	}
	for _, url := range []string{server.URL, c.ServeOnLoopback("gateway-1")} {
		_, err := ledger.Load(t.Context(), ledger.LoadOptions{URLs: []string{url}, Dataset: dataset, ConnectionCount: 2, Progress: io.Discard})
		require.NoError(t, err)
	}
	c.splitRegions(t, "accounts", "SELECT account_id FROM accounts", 0.004)
	c.splitRegions(t, "transfers", "SELECT merchant_id, created_at FROM transfers", 0.0005)
	c.splitRegions(t, "entries", "SELECT account_id, created_at FROM entries", 0.0003)
	c.waitForSegments(t, "merchants", "accounts", "transfers", "entries")

	reference := connectionEngine{server.Connect(t).PgConn()}
	runScript(t, "testdata/ledger_queries.sql", reference, c.withSegments, c.withoutSegments)
	mustExecute(t, reference, "ANALYZE")
	mustExecute(t, c.withSegments, "ANALYZE")
	runScript(t, "testdata/ledger_features.sql", reference, c.withSegments)
	runScript(t, "testdata/ledger_writes.sql", reference, c.withSegments)
	runScript(t, "testdata/ledger_queries.sql", reference, c.withSegments, c.withoutSegments)
}
