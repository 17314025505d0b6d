package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	countByIndex = "SELECT count(*) FROM payments WHERE reference = 'a'"
	countByTable = "SELECT count(*) FROM payments WHERE reference || '' = 'a'"
)

// runIndexRepairTest removes from store-2 each record of payments whose value has one of lostValues: "row-text" for the row,
// and "entry-text" for its index entry. The snapshot "empty" precedes that row, and "filled" follows it.
func runIndexRepairTest(t *testing.T, lostValues []string, test func(f fixture, filledTS string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.first.run("CREATE TABLE payments (id text PRIMARY KEY, reference text, note text)")
		f.first.run("CREATE UNIQUE INDEX by_reference ON payments (reference)")
		f.first.run("CALL tessel.split_at('payments', 'a')")
		f.first.run("CALL tessel.split_at('payments', 'z')")
		f.first.run("CALL tessel.create_snapshot('empty')")
		f.first.run("INSERT INTO payments VALUES ('entry-text', 'a', 'row-text')")
		filledTS := f.first.run("SHOW tessel.last_commit_timestamp")
		f.first.run("CALL tessel.create_snapshot('filled')")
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

func (c client) requireCounts(expected string) {
	c.t.Helper()
	c.requireResult(countByIndex, expected)
	c.requireResult(countByTable, expected)
}

func TestRepairDisablesIndexesThatDiffer(t *testing.T) {
	for lostValue, expectedCount := range map[string]string{"row-text": "0", "entry-text": "1"} {
		t.Run(lostValue, func(t *testing.T) {
			runIndexRepairTest(t, []string{lostValue}, func(f fixture, filledTS string) {
				require.Contains(f.first.t, f.second.run("EXPLAIN "+countByIndex), "by_reference")
				f.repairRegion(f.findDisputedRegion(), "store-2", sqlerror.IndexCorrupted)
				f.second.requireCounts(expectedCount)
				f.second.requireError("INSERT INTO payments VALUES ('other', 'a') ON CONFLICT DO NOTHING", sqlerror.IndexCorrupted)
				f.second.requireError("UPDATE payments SET reference = 'b'", sqlerror.IndexCorrupted)

				damagedQuery := map[string]string{"row-text": countByTable, "entry-text": countByIndex}[lostValue]
				for _, past := range []string{filledTS, "snapshot:filled"} {
					f.second.run("SET tessel.read_timestamp = '" + past + "'")
					f.second.requireError(damagedQuery, sqlerror.SnapshotTooOld)
				}
				f.second.run("SET tessel.read_timestamp = 'snapshot:empty'")
				f.second.requireCounts("0")
				f.second.run("RESET tessel.read_timestamp")

				f.first.run("ALTER TABLE payments SET (accept_data_loss)")
				require.Contains(f.first.t, f.second.run("EXPLAIN "+countByIndex), "by_reference")
				f.second.run("INSERT INTO payments VALUES ('other', 'a') ON CONFLICT DO NOTHING")
				f.second.requireCounts("1")
				f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
			})
		})
	}
}

func TestRegionsOfAnIndexedTableServeAfterTheLastRepair(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text", "entry-text"}, func(f fixture, _ string) {
		matches := differingRegionPattern.FindAllStringSubmatch(f.verifyReplicas(false, sqlerror.DataCorrupted), -1)
		require.Len(f.first.t, matches, 2)
		require.Contains(f.first.t, f.repairRegion(matches[0][1], "store-1", sqlerror.SuccessfulCompletion), "once region "+matches[1][1]+" is repaired")
		f.second.requireError(countByIndex, sqlerror.DataCorrupted)
		f.second.requireError(countByTable, sqlerror.DataCorrupted)
		f.repairRegion(matches[1][1], "store-3", sqlerror.SuccessfulCompletion)
		f.second.requireCounts("1")
		f.second.requireResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
		f.second.run("SET tessel.read_timestamp = 'snapshot:filled'")
		f.second.requireCounts("1")
	})
}

// The gateway crashes a little later in each attempt, until one completes.
func TestInterruptedRepairShowsNoDifferenceBetweenTableAndIndex(t *testing.T) {
	runIndexRepairTest(t, []string{"row-text"}, func(f fixture, _ string) {
		t, regionID := f.first.t, f.findDisputedRegion()
		for delay := time.Millisecond; ; delay += delay / 4 {
			require.Less(t, delay, time.Minute)
			wait := client{f.Connect("gateway-1"), t}.sendAndSleep("CALL tessel.repair_region("+regionID+", 'store-2')", delay)
			f.Crash("gateway-1")
			f.Restart("gateway-1")
			_ = wait() // The connection may have failed.
			time.Sleep(time.Second)
			if err := f.second.sendPipeline(countByTable); getCode(err) != sqlerror.DataCorrupted {
				break
			}
		}
		f.second.requireCounts("0")
		require.NotContains(t, f.second.run("EXPLAIN "+countByIndex), "by_reference")
	})
}
