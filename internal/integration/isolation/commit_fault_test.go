package isolation_test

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

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

func TestCommitFaultsNeedTheOperatorsConsent(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		_, err := f.First.Exec(t.Context(), "SET tessel.commit_pause = '1s'")
		require.Equal(t, sqlerror.InsufficientPrivilege, harness.GetCode(err))

		config := f.NewConnConfig("gateway-1")
		config.RuntimeParams["tessel.commit_fault"] = "abandon_before_primary"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close(t.Context())) }()
		_, err = connection.Exec(t.Context(), harness.TransferSQL)
		require.Equal(t, sqlerror.InsufficientPrivilege, harness.GetCode(err))
		f.Second.RequireResult("SELECT count(*) FROM tessel.locks", "0")
	})
}

func TestPausedAndAbandonedCommitsAreReadAndSwept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1, AllowsCommitFaults: true})
		writer, reader := harness.Client{Conn: cluster.Connect("gateway-1"), T: t}, harness.Client{Conn: cluster.Connect("gateway-1"), T: t}
		reader.Run(harness.AccountsSchema)
		reader.Run("CALL tessel.split_at('accounts', 2)")
		requireState := func(expectedLockCount, expectedBalances string) {
			t.Helper()
			reader.RequireResult("SELECT count(*) FROM tessel.locks", expectedLockCount)
			reader.RequireResult("SELECT balance FROM accounts WHERE id <> 2 ORDER BY id", expectedBalances)
		}

		writer.Run("SET tessel.commit_fault = abandon_before_primary")
		_, err := writer.Exec(t.Context(), harness.TransferSQL)
		require.Equal(t, sqlerror.TransactionRollback, harness.GetCode(err))
		requireState("2", "100\n100")
		writer.Run("SET tessel.commit_fault = abandon_after_primary")
		writer.Run(harness.TransferSQL)
		time.Sleep(timeouts.LockTTL / 2)
		requireState("3", "99\n101")
		time.Sleep(timeouts.LockTTL)
		requireState("0", "99\n101")

		writer.Run("SET tessel.commit_fault = none; SET tessel.commit_pause = '8s'")
		var commit sync.WaitGroup
		commit.Go(func() {
			_, err := writer.Exec(t.Context(), harness.TransferSQL)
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
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, AllowsCommitFaults: true})
		f.First.Run(fmt.Sprintf("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(1, %d), 0", rowCount))
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		_, err := f.First.Exec(t.Context(), "UPDATE items SET amount = 1")
		require.Error(t, err)
		transferCount := 0
		for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
			regionID := f.Second.Run("SELECT region_id" + fromRegion)
			previousStores := f.Second.Run("SELECT replica_nodes" + fromRegion)
			f.Second.Run("CALL tessel.move_region(" + regionID + ")")
			if rowCount > 1 {
				f.Second.Run(fmt.Sprintf("CALL tessel.split_at('items', '%d')", rowCount))
				rowCount--
			}
			// The balancer can undo the move, so this prefers a new store but accepts any.
			added := f.Second.Run("SELECT store FROM (SELECT unnest(replica_nodes) AS store" + fromRegion + ") AS stores ORDER BY store = ANY ('" + previousStores + "'::text[]) LIMIT 1")
			_, err := f.Second.Exec(t.Context(), "CALL tessel.transfer_leader("+regionID+", '"+added+"')") // It can also remove that replica now.
			if err == nil && !strings.Contains(previousStores, added) {
				transferCount++
			}
		}
		require.GreaterOrEqual(t, transferCount, 5, "too few new replicas have led the region")
		require.Equal(t, "0", f.Second.Run("SELECT count(*) FROM tessel.locks"), "the lock has outlived its bound")
	})
}

// A store that has just started gives a lock a grace period, which the next such store must not repeat.
func TestAbandonedLockExpiresWhileRestartedStoresLead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fromRegion = " FROM tessel.regions WHERE table_name = 'items'"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
		regionID := f.Second.Run("SELECT region_id" + fromRegion)
		stores := f.ListNames("store")
		transferLeader := func(name string) {
			f.WaitUntil(name+" leads", func() bool {
				_, err := f.Second.Exec(t.Context(), "CALL tessel.transfer_leader("+regionID+", '"+name+"')")
				return err == nil
			})
		}
		f.IsPlacementPaused.Store(true)
		transferLeader(stores[0])
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		_, err := f.First.Exec(t.Context(), "UPDATE items SET amount = 1")
		require.Error(t, err)
		for index, startTime := 1, time.Now(); time.Since(startTime) < timeouts.OrphanedLockLimit; index++ {
			follower := stores[index%len(stores)]
			f.Crash(follower)
			f.Restart(follower)
			transferLeader(follower)
			time.Sleep(time.Second)
		}
		require.Equal(t, "0", f.Second.Run("SELECT count(*) FROM tessel.locks"), "the lock has outlived its bound")
	})
}

func TestNewLeaderResolvesExpiredLockAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fromRegion = " FROM tessel.regions WHERE table_name = 'items'"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
		regionID := f.Second.Run("SELECT region_id" + fromRegion)
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		rotateLeadership := func() {
			for _, name := range f.ListNames("store") {
				f.Second.Run("CALL tessel.transfer_leader(" + regionID + ", '" + name + "')")
			}
		}
		for range 5 { // Each round has another offset from the regular sweeps.
			_, err := f.First.Exec(t.Context(), "UPDATE items SET amount = 1")
			require.Error(t, err)
			rotateLeadership() // Each replica measures the lock's age from when it applies the prewrite.
			time.Sleep(timeouts.LockTTL + 10*time.Millisecond)
			rotateLeadership()
			time.Sleep(20 * time.Millisecond)
			f.Second.RequireResult("SELECT count(*) FROM tessel.locks", "0")
		}
	})
}
