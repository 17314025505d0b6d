package memory_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// singleRequestPattern matches the EXPLAIN ANALYZE of a scan that has taken one page. Without segments, no store declines a request.
const singleRequestPattern = `(?i)requests[:=] ?1\b`

func TestTopNThatExceedsAPageTakesSeveral(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET tessel.use_segments = off")
		f.First.Run(`CREATE TABLE documents (id int PRIMARY KEY, score int, body text);
			INSERT INTO documents SELECT i, i * 7 % 200, repeat('x', 100000) || i FROM generate_series(1, 200) i`)
		f.First.RequireResult("SELECT count(body), max(score) FROM (SELECT * FROM documents ORDER BY score LIMIT 190) top", "190|189")
		require.NotRegexp(t, singleRequestPattern, f.First.Run("EXPLAIN ANALYZE SELECT * FROM documents ORDER BY score LIMIT 190"))
		require.Regexp(t, singleRequestPattern, f.First.Run("EXPLAIN ANALYZE SELECT id FROM documents ORDER BY score LIMIT 190"))
		f.First.RequireResult("SELECT score, length(body) > 0 FROM (SELECT * FROM documents ORDER BY score OFFSET 190 LIMIT 1) top", "190|t")
	})
}

func TestScanSendsTheWritesOfItsTransactionInParts(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET tessel.use_segments = off")
		f.First.Run("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT i, '' FROM generate_series(1, 1201, 2) i")
		f.First.Run("BEGIN; INSERT INTO documents SELECT i, repeat('x', 100000) FROM generate_series(2, 1200, 2) i; DELETE FROM documents WHERE id = 1201")
		f.First.RequireResult("SELECT count(*), sum(length(body)) FROM documents", "1200|60000000")
		require.NotRegexp(t, singleRequestPattern, f.First.Run("EXPLAIN ANALYZE SELECT count(*) FROM documents"))
		for _, direction := range []string{"ASC", "DESC"} {
			f.First.RequireResult(fmt.Sprintf("SELECT ARRAY(SELECT id FROM documents ORDER BY id %s) = ARRAY(SELECT generate_series(1, 1200) ORDER BY 1 %[1]s)", direction), "t")
		}
		f.First.RequireResult("SELECT count(*) FROM (SELECT id FROM documents LIMIT 1000) first_rows", "1000")
	})
}

func TestLocksOfOneRegionAreListedInPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		f.First.RequireError("INSERT INTO accounts SELECT i, 0 FROM generate_series(11, 10010) i", sqlerror.TransactionRollback)
		f.Second.RequireResult("SELECT count(*), count(DISTINCT key) FROM tessel.locks GROUP BY start_ts ORDER BY 1 DESC LIMIT 1", "10000|10000")
		now, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		for page, err := range f.Transactions.IterateLocks(t.Context(), keys.FullSpan(), now) {
			require.NoError(t, err)
			require.Less(t, len(page), 10000)
		}
	})
}
