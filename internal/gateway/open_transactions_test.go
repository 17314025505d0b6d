package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestStaleTransactionKeepsGrantsOfDroppedTable(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		time.Sleep(time.Second)
		auditor := f.connectAs("auditor")
		auditor.run("SET tessel.max_staleness = '100ms'")
		auditor.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		require.Equal(t, "100", auditor.run(readBalance))
		f.first.run("DROP TABLE accounts")
		time.Sleep(2 * time.Second)
		auditor.requireResult(readBalance, "100")
		auditor.run("COMMIT; SET tessel.read_timestamp = '" + auditor.run("SHOW tessel.last_read_timestamp") + "'")
		auditor.requireDenied(readBalance)
	})
}

func TestAbandonedLockExpiresWhileItsRegionMoves(t *testing.T) {
	if knownbug.AllowFailure(t, "K184", "the lock has outlived its bound") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const fromRegion = " FROM tessel.regions WHERE table_name = 'items'"
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, AllowsCommitFaults: true})
		f.first.run("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
		regionID := f.second.run("SELECT region_id" + fromRegion)
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		_, err := f.first.Exec(t.Context(), "UPDATE items SET amount = 1")
		require.Error(t, err)
		for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(500 * time.Millisecond) {
			previousStores := f.second.run("SELECT replica_nodes" + fromRegion)
			f.second.run("CALL tessel.move_region(" + regionID + ")")
			// The balancer can undo the move, so this prefers a new store but accepts any.
			added := f.second.run("SELECT store FROM (SELECT unnest(replica_nodes) AS store" + fromRegion + ") AS stores ORDER BY store = ANY ('" + previousStores + "'::text[]) LIMIT 1")
			_, _ = f.second.Exec(t.Context(), "CALL tessel.transfer_leader("+regionID+", '"+added+"')") // It can also remove that replica now.
		}
		require.Equal(t, "0", f.second.run("SELECT count(*) FROM tessel.locks"), "the lock has outlived its bound")
	})
}
