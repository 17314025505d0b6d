package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	countByIndex = "SELECT count(*) FROM payments WHERE reference = 'a'"
	countByTable = "SELECT count(*) FROM payments WHERE concat(reference, left(note, 0)) = 'a'"
)

// runIndexRepairTest removes from store-2 each record of payments whose value has one of lostValues: "row-text" for the row,
// and "entry-text" for its index entry. The snapshot "empty" precedes that row, and "filled" follows it.
func runIndexRepairTest(t *testing.T, lostValues []string, test func(f harness.Fixture, filledTS string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.First.Run("CREATE TABLE payments (id text PRIMARY KEY, reference text, note text)")
		f.First.Run("CREATE UNIQUE INDEX by_reference ON payments (reference)")
		f.First.Run("CALL tessel.split_at('payments', 'a')")
		f.First.Run("CALL tessel.split_at('payments', 'z')")
		f.First.Run("CALL tessel.create_snapshot('empty')")
		f.First.Run("INSERT INTO payments VALUES ('entry-text', 'a', 'row-text')")
		filledTS := f.First.Run("SHOW tessel.last_commit_timestamp")
		f.First.Run("CALL tessel.create_snapshot('filled')")
		time.Sleep(time.Second)
		f.Stop("store-2")
		for _, value := range lostValues {
			testcluster.DamageRows(t, f.GetDisk("store-2"), "/data", value, "")
		}
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		test(f, filledTS)
	})
}

func requireCounts(c harness.Client, expected string) {
	c.T.Helper()
	c.RequireResult(countByIndex, expected)
	c.RequireResult(countByTable, expected)
}

func TestRepairDisablesIndexesThatDiffer(t *testing.T) {
	for lostValue, expectedCount := range map[string]string{"row-text": "0", "entry-text": "1"} {
		t.Run(lostValue, func(t *testing.T) {
			runIndexRepairTest(t, []string{lostValue}, func(f harness.Fixture, filledTS string) {
				require.Contains(f.First.T, f.Second.Run("EXPLAIN "+countByIndex), "by_reference")
				f.RepairRegion(f.FindDisputedRegion(), "store-2", sqlerror.IndexCorrupted)
				requireCounts(f.Second, expectedCount)
				f.Second.RequireError("INSERT INTO payments VALUES ('other', 'a') ON CONFLICT DO NOTHING", sqlerror.IndexCorrupted)
				f.Second.RequireError("UPDATE payments SET reference = 'b'", sqlerror.IndexCorrupted)

				f.Second.Run("SET tessel.read_timestamp = '" + filledTS + "'")
				f.Second.RequireError(countByIndex, sqlerror.SnapshotTooOld)
				if lostValue == "row-text" {
					f.Second.RequireError(countByTable, sqlerror.SnapshotTooOld)
				}
				f.Second.Run("SET tessel.read_timestamp = 'snapshot:filled'")
				f.Second.RequireError(countByIndex, sqlerror.SnapshotTooOld)
				f.Second.RequireResult(countByTable, expectedCount)
				f.Second.Run("RESET tessel.read_timestamp")

				f.First.Run("ALTER TABLE payments SET (accept_data_loss)")
				require.Contains(f.First.T, f.Second.Run("EXPLAIN "+countByIndex), "by_reference")
				f.Second.Run("INSERT INTO payments VALUES ('other', 'a') ON CONFLICT DO NOTHING")
				requireCounts(f.Second, "1")
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			})
		})
	}
}

// The table and its index agree again after the deletion, but not in the snapshot "filled".
func TestRepairedRegionRefusesNamedSnapshotWhoseIndexDiffers(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text"}, func(f harness.Fixture, _ string) {
		f.First.Run("CALL tessel.start_drain('store-2')")
		time.Sleep(5 * time.Second)
		f.First.RequireResult("SET tessel.replica_read = leader; DELETE FROM payments", "DELETE 1")
		f.First.Run("CALL tessel.resume_store('store-2')")
		time.Sleep(5 * time.Second)
		f.RepairRegion(f.FindDisputedRegion(), "store-2", sqlerror.SuccessfulCompletion)
		f.Second.Run("SET tessel.read_timestamp = 'snapshot:filled'")
		f.Second.RequireError(countByTable, sqlerror.SnapshotTooOld)
		f.Second.Run("SET tessel.read_timestamp = 'snapshot:empty'")
		requireCounts(f.Second, "0")
	})
}

func TestDisabledIndexAnswersAtNoEarlierSnapshot(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text"}, func(f harness.Fixture, _ string) {
		for _, name := range []string{"store-1", "store-3"} {
			f.Stop(name)
			testcluster.DamageRows(f.First.T, f.GetDisk(name), "/data", "row-text", "")
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
		f.Second.Run("SET tessel.use_segments = off") // A segment may still have the row.
		f.Second.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+countByTable, "0")
		f.VerifyReplicas(true, sqlerror.IndexCorrupted)
		f.Second.RequireError(countByIndex, sqlerror.SnapshotTooOld)
		f.Second.Run("ROLLBACK")
		requireCounts(f.Second, "0")

		f.First.Run("DROP TABLE payments")
		f.Second.Run("SET tessel.read_timestamp = 'snapshot:filled'")
		f.Second.RequireError(countByIndex, sqlerror.SnapshotTooOld)
		f.Second.RequireResult(countByTable, "0")
	})
}

func TestRegionsOfAnIndexedTableServeAfterTheLastRepair(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text", "entry-text"}, func(f harness.Fixture, _ string) {
		matches := harness.DifferingRegionPattern.FindAllStringSubmatch(f.VerifyReplicas(false, sqlerror.DataCorrupted), -1)
		require.Len(f.First.T, matches, 2)
		require.Contains(f.First.T, f.RepairRegion(matches[0][1], "store-1", sqlerror.SuccessfulCompletion), "once region "+matches[1][1]+" is repaired")
		f.Second.RequireError(countByIndex, sqlerror.DataCorrupted)
		f.Second.RequireError(countByTable, sqlerror.DataCorrupted)
		f.RepairRegion(matches[1][1], "store-3", sqlerror.SuccessfulCompletion)
		requireCounts(f.Second, "1")
		f.Second.RequireResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
		f.Second.Run("SET tessel.read_timestamp = 'snapshot:filled'")
		requireCounts(f.Second, "1")
	})
}

// The gateway crashes a little later in each attempt, until one completes.
func TestInterruptedRepairShowsNoDifferenceBetweenTableAndIndex(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text"}, func(f harness.Fixture, _ string) {
		t, regionID := f.First.T, f.FindDisputedRegion()
		for delay := time.Millisecond; ; delay += delay / 4 {
			require.Less(t, delay, time.Minute)
			wait := harness.Client{Conn: f.Connect("gateway-1"), T: t}.SendAndSleep("CALL tessel.repair_region("+regionID+", 'store-2')", delay)
			f.Crash("gateway-1")
			f.Restart("gateway-1")
			_ = wait() // The connection may have failed.
			time.Sleep(time.Second)
			if err := f.Second.SendPipeline(countByTable); harness.GetCode(err) != sqlerror.DataCorrupted {
				break
			}
		}
		requireCounts(f.Second, "0")
		require.NotContains(t, f.Second.Run("EXPLAIN "+countByIndex), "by_reference")
	})
}
