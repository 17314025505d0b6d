package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const transferSQL = "UPDATE accounts SET balance = balance - 1 WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 3"

func TestCommitFaultsNeedTheOperatorsConsent(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		_, err := f.first.Exec(t.Context(), "SET tessel.commit_pause = '1s'")
		require.Equal(t, sqlerror.InsufficientPrivilege, getCode(err))

		config := f.NewConnConfig("gateway-1")
		config.RuntimeParams["tessel.commit_fault"] = "abandon_before_primary"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close(t.Context())) }()
		_, err = connection.Exec(t.Context(), transferSQL)
		require.Equal(t, sqlerror.InsufficientPrivilege, getCode(err))
		f.second.requireResult("SELECT count(*) FROM tessel.locks", "0")
	})
}

func TestPausedAndAbandonedCommitsAreReadAndSwept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1, AllowsCommitFaults: true})
		writer, reader := client{cluster.Connect("gateway-1"), t}, client{cluster.Connect("gateway-1"), t}
		reader.run(accountsSchema)
		reader.run("CALL tessel.split_at('accounts', 2)")
		requireState := func(expectedLockCount, expectedBalances string) {
			t.Helper()
			reader.requireResult("SELECT count(*) FROM tessel.locks", expectedLockCount)
			reader.requireResult("SELECT balance FROM accounts WHERE id <> 2 ORDER BY id", expectedBalances)
		}

		writer.run("SET tessel.commit_fault = abandon_before_primary")
		_, err := writer.Exec(t.Context(), transferSQL)
		require.Equal(t, sqlerror.TransactionRollback, getCode(err))
		requireState("2", "100\n100")
		writer.run("SET tessel.commit_fault = abandon_after_primary")
		writer.run(transferSQL)
		time.Sleep(timeouts.LockTTL / 2)
		requireState("3", "99\n101")
		time.Sleep(timeouts.LockTTL)
		requireState("0", "99\n101")

		writer.run("SET tessel.commit_fault = none; SET tessel.commit_pause = '8s'")
		var commit sync.WaitGroup
		commit.Go(func() {
			_, err := writer.Exec(t.Context(), transferSQL)
			assert.NoError(t, err)
		})
		time.Sleep(3 * timeouts.LockTTL)
		requireState("2", "99\n101")
		commit.Wait()
		time.Sleep(time.Second)
		requireState("0", "98\n102")
	})
}

func TestAbandonedLockExpiresWhileItsRegionMoves(t *testing.T) { testLockExpiryBesideMoves(t, 1) }

func TestAbandonedLockExpiresWhileItsRegionMovesAndSplits(t *testing.T) {
	testLockExpiryBesideMoves(t, 100)
}

// testLockExpiryBesideMoves locks rowCount rows, and splits off the last of them after each move until one is left.
func testLockExpiryBesideMoves(t *testing.T, rowCount int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fromRegion = " FROM (SELECT * FROM tessel.regions WHERE table_name = 'items' LIMIT 1) AS first_region"
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, AllowsCommitFaults: true})
		f.first.run(fmt.Sprintf("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(1, %d), 0", rowCount))
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		_, err := f.first.Exec(t.Context(), "UPDATE items SET amount = 1")
		require.Error(t, err)
		transferCount := 0
		for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
			regionID := f.second.run("SELECT region_id" + fromRegion)
			previousStores := f.second.run("SELECT replica_nodes" + fromRegion)
			f.second.run("CALL tessel.move_region(" + regionID + ")")
			if rowCount > 1 {
				f.second.run(fmt.Sprintf("CALL tessel.split_at('items', '%d')", rowCount))
				rowCount--
			}
			// The balancer can undo the move, so this prefers a new store but accepts any.
			added := f.second.run("SELECT store FROM (SELECT unnest(replica_nodes) AS store" + fromRegion + ") AS stores ORDER BY store = ANY ('" + previousStores + "'::text[]) LIMIT 1")
			_, err := f.second.Exec(t.Context(), "CALL tessel.transfer_leader("+regionID+", '"+added+"')") // It can also remove that replica now.
			if err == nil && !strings.Contains(previousStores, added) {
				transferCount++
			}
		}
		require.GreaterOrEqual(t, transferCount, 5, "too few new replicas have led the region")
		require.Equal(t, "0", f.second.run("SELECT count(*) FROM tessel.locks"), "the lock has outlived its bound")
	})
}

func TestNewLeaderResolvesExpiredLockAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fromRegion = " FROM tessel.regions WHERE table_name = 'items'"
		f := startFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.first.run("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
		regionID := f.second.run("SELECT region_id" + fromRegion)
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		rotateLeadership := func() {
			for _, name := range f.ListNames("store") {
				f.second.run("CALL tessel.transfer_leader(" + regionID + ", '" + name + "')")
			}
		}
		for range 5 { // Each round has another offset from the regular sweeps.
			_, err := f.first.Exec(t.Context(), "UPDATE items SET amount = 1")
			require.Error(t, err)
			rotateLeadership() // Each replica measures the lock's age from when it applies the prewrite.
			time.Sleep(timeouts.LockTTL + 10*time.Millisecond)
			rotateLeadership()
			time.Sleep(20 * time.Millisecond)
			f.second.requireResult("SELECT count(*) FROM tessel.locks", "0")
		}
	})
}
