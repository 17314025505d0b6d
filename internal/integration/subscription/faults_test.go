package subscription_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/timeutil"
)

// The entries have no key, so a transaction that is applied twice, like a lost or partial one, breaks isBalancedQuery.
const (
	ledgerSchema    = "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (account_id int, amount int, memo text)"
	isBalancedQuery = `SELECT coalesce(sum(balance), 0) = 0 AND count(*) FILTER (WHERE balance <> coalesce(total, 0)) = 0
		FROM accounts LEFT JOIN (SELECT account_id AS id, sum(amount) AS total FROM entries GROUP BY 1) AS totals USING (id)`
	transferSQL = `WITH moved (id, amount) AS (VALUES ($1::int, $3::int), ($2, -$3::int)), logged AS (INSERT INTO entries SELECT id, amount FROM moved)
		UPDATE accounts SET balance = balance + amount FROM moved WHERE accounts.id = moved.id`
)

// runInBackground repeats step until the returned function is called.
func runInBackground(t *testing.T, step func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		for timeutil.Sleep(ctx, 20*time.Millisecond) {
			step(ctx)
		}
	})
	stop = func() {
		cancel()
		task.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func (f *fixture) startTransfers() (stop func()) {
	connection, random := f.server.Connect(f.t), rand.New(rand.NewPCG(3, 4))
	return runInBackground(f.t, func(context.Context) {
		_, err := connection.Exec(context.Background(), transferSQL, random.IntN(10), 10+random.IntN(10), 1+random.IntN(100))
		assert.NoError(f.t, err)
	})
}

// getRunningGateway returns the gateway that streams, and connects f.target to the other one.
func (f *fixture) getRunningGateway() (name string) {
	f.WaitUntil("a gateway streams", func() bool {
		return f.target.QueryRow(f.t.Context(), "SELECT gateway FROM tessel.subscriptions WHERE state = 'streaming'").Scan(&name) == nil
	})
	f.target = harness.Client{Conn: f.Connect(map[string]string{"gateway-1": "gateway-2", "gateway-2": "gateway-1"}[name]), T: f.t}
	return name
}

func (f *fixture) waitForProgress() {
	f.waitForResult("SELECT count(*) > " + f.source.Run("SELECT count(*) FROM entries") + " FROM entries")
}

func TestEverySnapshotIsAStateOfTheSourceDuringFaults(t *testing.T) {
	f := startFixture(t, ledgerSchema)
	f.source.Run("INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 19) i")
	stopTransfers := f.startTransfers()
	f.target.Run(f.formatCreate("all_tables"))
	f.getRunningGateway()
	var checkCount atomic.Int64
	var stopChecks []func()
	for _, name := range f.ListNames("gateway") {
		stopChecks = append(stopChecks, runInBackground(t, func(ctx context.Context) {
			if connection, isBalanced := f.connectOnce(ctx, name), false; connection != nil {
				if connection.QueryRow(ctx, isBalancedQuery).Scan(&isBalanced) == nil && assert.True(t, isBalanced) {
					checkCount.Add(1)
				}
				_ = connection.Close(ctx) // The gateway may have crashed.
			}
		}))
	}

	crashed := f.getRunningGateway()
	f.Crash(crashed)
	f.waitForProgress()
	f.Restart(crashed)

	// It keeps its connection to the source, and returns with a transaction of the old epoch.
	isolated := f.getRunningGateway()
	f.Isolate(isolated)
	f.waitForProgress()
	f.Network.Heal()

	f.Crash("store-1")
	f.waitForProgress()
	f.Restart("store-1")

	f.source.Run("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	f.waitForProgress()

	f.WaitUntil("a check succeeds", func() bool { return checkCount.Load() > 0 })
	for _, stop := range append(stopChecks, stopTransfers) {
		stop()
	}
	f.requireEqualTables("accounts", "entries")
}

func TestInterruptedCopyBeginsAgain(t *testing.T) {
	f := startFixture(t, ledgerSchema)
	// A low fill factor gives few rows several chunks.
	f.source.Run(`INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 19) i; ALTER TABLE entries SET (fillfactor = 10);
		INSERT INTO entries SELECT 0, 0, repeat('x', 400) FROM generate_series(1, 1500)`)
	stopTransfers := f.startTransfers()
	blocker := harness.Client{Conn: f.Connect("gateway-1"), T: t}
	f.target.Run(f.formatCreate("all_tables") + " WITH (enabled = false)")
	// The copy of the accounts cannot commit while another transaction holds one of their keys.
	blocker.Run("BEGIN; INSERT INTO accounts VALUES (0, 0)")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.waitForResult("SELECT copied_rows >= 1500 FROM tessel.subscriptions")
	f.target.RequireResult("SELECT state FROM tessel.subscriptions", "copying")
	f.source.Run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'follower'")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	blocker.Run("ROLLBACK")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.getRunningGateway()
	stopTransfers()
	f.requireEqualTables("accounts", "entries")
	require.Equal(t, "t", f.target.Run(isBalancedQuery))
}
