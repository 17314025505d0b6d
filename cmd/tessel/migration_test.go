package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
	"tessel/internal/workload/churn"
	"tessel/internal/workload/client"
)

const (
	migrationAccountCount = 500
	migrationSchema       = `CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, credit_limit int NOT NULL);
		CREATE TABLE payments (id bigserial PRIMARY KEY, reference bigint NOT NULL UNIQUE, payer int NOT NULL REFERENCES accounts,
			payee int NOT NULL REFERENCES accounts, amount int NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
		INSERT INTO accounts SELECT i, 0, 1000 + i FROM generate_series(1, %d) i`
	// countUnreconciled is 0 if each balance is the sum of its account's payments.
	countUnreconciled = `SELECT count(*) FROM accounts a LEFT JOIN (SELECT id, sum(amount) AS total
		FROM (SELECT payee AS id, amount FROM payments UNION ALL SELECT payer, -amount FROM payments) e GROUP BY id) p USING (id)
		WHERE a.balance <> coalesce(p.total, 0)`
)

// paymentLoad sends payments, and remembers those that were acknowledged.
type paymentLoad struct {
	t             *testing.T
	lastReference atomic.Int64
	mutex         sync.Mutex
	acknowledged  []int64
}

// start sends payments to url until stop. One that fails is not sent again.
func (l *paymentLoad) start(url string) (stop func()) {
	pool, err := pgxpool.New(l.t.Context(), url)
	require.NoError(l.t, err)
	ctx, cancel := context.WithCancel(l.t.Context())
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				reference := l.lastReference.Add(1)
				random := rand.New(rand.NewPCG(1, uint64(reference)))
				payer, payee := 1+random.IntN(migrationAccountCount/2), migrationAccountCount-random.IntN(migrationAccountCount/2)
				_, err := pool.Exec(l.t.Context(), fmt.Sprintf(`UPDATE accounts SET balance = balance - %[3]d WHERE id = %[1]d;
					UPDATE accounts SET balance = balance + %[3]d WHERE id = %[2]d;
					INSERT INTO payments (payer, payee, amount, reference) VALUES (%[1]d, %[2]d, %[3]d, %[4]d)`, payer, payee, 1+random.IntN(99), reference))
				assert.NotEqual(l.t, string(sqlerror.UniqueViolation), client.GetSQLState(err), "the sequence has repeated a value")
				if err == nil {
					l.mutex.Lock()
					l.acknowledged = append(l.acknowledged, reference)
					l.mutex.Unlock()
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		clients.Wait()
		pool.Close()
	})
	l.t.Cleanup(stop)
	return stop
}

func (l *paymentLoad) listAcknowledged() []int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.acknowledged)
}

// waitForPayments returns after 100 further acknowledgements.
func (l *paymentLoad) waitForPayments() {
	expectedCount := len(l.listAcknowledged()) + 100
	require.Eventually(l.t, func() bool { return len(l.listAcknowledged()) >= expectedCount }, processTimeout, processPollInterval)
}

// readGuideSteps returns a function that runs a shell block of a page of the manual, after its first block.
func readGuideSteps(t *testing.T, pageName string, variables ...string) (runStep func(number int, variables ...string)) {
	page, err := os.ReadFile(filepath.Join("../../docs", pageName))
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	programDirectory := t.TempDir()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(programDirectory, "tessel")))
	path := strings.Join([]string{programDirectory, filepath.Dir(pgtest.FindProgram(t, "psql")), os.Getenv("PATH")}, ":")
	return func(number int, stepVariables ...string) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*processTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, "bash", "-xc", blocks[0][1]+blocks[number][1])
		command.Env, command.WaitDelay = slices.Concat(os.Environ(), variables, stepVariables, []string{runMainVariable + "=1", "PATH=" + path}), time.Second
		output, err := command.CombinedOutput()
		require.NoError(t, err, "step %d: %s", number, output[max(len(output)-4000, 0):])
	}
}

func TestMigrationGuideMovesCompositeKeysAndRepositionedSequences(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Start(t, "--wal_level=logical")
	// The two sides order the rows that share the first column differently.
	require.NoError(t, runSQL(t.Context(), postgres.URL, `CREATE DOMAIN amount AS numeric(18, 2); CREATE SEQUENCE "Unused sequence" START 7;
		CREATE TABLE postings (day int, id serial, amount amount, PRIMARY KEY (day, id)) PARTITION BY RANGE (day); CREATE TABLE postings_1 PARTITION OF postings DEFAULT;
		INSERT INTO postings SELECT 1, i, i FROM generate_series(100, 1, -1) i; SELECT setval('postings_id_seq', 101, false)`))
	cluster := startProcessCluster(t, 1, 1)
	runStep := readGuideSteps(t, "migration.md", "SOURCE="+postgres.URL, "TESSEL="+cluster.getURL("gateway-1"), "TABLES=postings")
	runStep(1)
	runStep(3)
	require.Equal(t, "101 7", cluster.queryText(`SELECT concat(nextval('postings_id_seq'), ' ', nextval('"Unused sequence"'))`))
	require.NoError(t, cluster.runSQL("SELECT setval('postings_id_seq', 500, false)"))
	runStep(5)
	var nextID int
	require.NoError(t, postgres.Connect(t).QueryRow(t.Context(), "SELECT nextval('postings_id_seq')").Scan(&nextID))
	require.Equal(t, 500, nextID)
}

func TestMigrationGuide(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Start(t, "--wal_level=logical", "--wal_retrieve_retry_interval=200ms")
	require.NoError(t, runSQL(t.Context(), postgres.URL, fmt.Sprintf(migrationSchema, migrationAccountCount)))
	cluster := startProcessCluster(t, 3, 4)
	cluster.startNode("gateway-2")
	cluster.waitUntilReady("gateway-2")
	require.NoError(t, cluster.runSQL("CALL tessel.set_retention('5s')"))
	url := fmt.Sprintf("postgres://tessel@%s,%s/tessel?sslmode=disable", cluster.getAddress("gateway-2"), cluster.getAddress("gateway-1"))
	runStep := readGuideSteps(t, "migration.md", "SOURCE="+postgres.URL, "TESSEL="+url, "LOCATION="+t.TempDir(), "TABLES=accounts,payments")
	load := &paymentLoad{t: t}
	// runWithoutNode kills a node during the payments, runs a step, and requires consistent balances.
	runWithoutNode := func(name string, step func()) {
		load.waitForPayments()
		cluster.killNode(name)
		step()
		cluster.startNode(name)
		cluster.waitUntilReady(name)
		require.Equal(t, "0", cluster.queryText(countUnreconciled))
	}

	stopPayments := load.start(postgres.URL)
	runWithoutNode("store-1", func() { runStep(1) })
	churnCtx, stopChurn := context.WithCancel(t.Context())
	var churner errgroup.Group
	churner.Go(func() error {
		_, err := churn.Run(churnCtx, churn.Options{URLs: []string{cluster.getURL("gateway-1"), cluster.getURL("gateway-2")}, RatePerMinute: 300})
		return err
	})
	defer func() {
		stopChurn()
		require.NoError(t, churner.Wait())
	}()
	runWithoutNode("meta-1", func() { runStep(2) })
	runWithoutNode(cluster.queryText("SELECT gateway FROM tessel.subscriptions"), load.waitForPayments)
	stopPayments()
	runStep(3)

	stopPayments = load.start(url)
	runWithoutNode("store-2", load.waitForPayments)
	var badTime string
	runWithoutNode(cluster.queryText("SELECT gateway FROM tessel.continuous_backup"), func() {
		conn, err := pgx.Connect(t.Context(), url)
		require.NoError(t, err)
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT now()::text").Scan(&badTime))
		require.NoError(t, conn.Close(t.Context()))
		require.Eventually(t, func() bool { return runSQL(t.Context(), url, "UPDATE accounts SET credit_limit = 0") == nil }, processTimeout, processPollInterval)
	})
	// PostgreSQL follows the first gateway in the URL that runs.
	runWithoutNode("gateway-2", load.waitForPayments)
	require.Eventually(t, func() bool {
		return cluster.queryText("SELECT oldest_read_time > '"+badTime+"' FROM tessel.retention") == "true"
	}, processTimeout, processPollInterval)
	runWithoutNode("store-3", func() { runStep(4, "BAD_TIME="+badTime) })
	stopPayments()
	runStep(5)

	stopPayments = load.start(postgres.URL)
	load.waitForPayments()
	stopPayments()
	var lostCount, unreconciledCount, damagedCount int
	require.NoError(t, postgres.Connect(t).QueryRow(t.Context(), `SELECT (SELECT count(*) FROM unnest($1::bigint[]) r WHERE r NOT IN (SELECT reference FROM payments)),
		(`+countUnreconciled+`), (SELECT count(*) FROM accounts WHERE credit_limit <> 1000 + id)`, load.listAcknowledged()).Scan(&lostCount, &unreconciledCount, &damagedCount))
	require.Equal(t, []int{0, 0, 0}, []int{lostCount, unreconciledCount, damagedCount})
	require.Equal(t, "true", cluster.queryText("SELECT sum(completed_count) > 10 FROM tessel.region_changes"))
}
