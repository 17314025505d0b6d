package recovery_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// loadSavedRows copies all rows that a store has saved into the new table saved.
func loadSavedRows(f harness.Fixture, storeName string) {
	t, disk := f.First.T, f.GetDisk(storeName)
	f.First.Run("CREATE TABLE saved (key bytea, value bytea, lock_start_ts numeric)")
	names, err := disk.List("/data/replaced")
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.Open("/data/replaced/" + name)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		f.First.CopyInto("COPY saved FROM STDIN (FORMAT csv, HEADER)", data)
	}
}

func TestVerifyFindsNothingUnderLoadAndChurn(t *testing.T) {
	harness.RunVerifyTest(t, 4, func(t *testing.T, f harness.Fixture) {
		defer f.KeepRunning(harness.FormatTransfer)()
		defer f.KeepRunning(f.FormatRegionChange)()
		defer f.KeepRunning(func(int) string { return "SELECT sum(balance), max(note) FROM accounts" })()
		defer f.KeepRunning(func(i int) string {
			return []string{"CREATE TABLE t AS SELECT 1.5 AS a", "SELECT * FROM t", "ALTER TABLE t ADD b int DEFAULT 1", "DROP TABLE t"}[i%4]
		})()
		var notices string
		for range 20 {
			time.Sleep(300 * time.Millisecond)
			notices += f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		}
		require.Regexp(t, `verified \d+ regions and [1-9]\d* segments: all copies agree`, notices)
	})
}

func TestRegionWithDivergentLeaderAnswersNothingUntilItsRepair(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.First.Run("DELETE FROM accounts WHERE id = 8")
		f.DamageRows("store-2", "diverged")
		regionID := f.First.Run("SELECT region_id FROM tessel.regions WHERE table_name = 'accounts' AND end_key LIKE '%100%' ORDER BY start_key LIMIT 1")
		readOn := func(storeName string) string {
			f.First.Run("CALL tessel.transfer_leader(" + regionID + ", '" + storeName + "')")
			time.Sleep(time.Second)
			return f.First.Run("SELECT note FROM accounts WHERE id = 7")
		}
		require.Equal(t, "diverged", readOn("store-2"))
		notices := f.VerifyReplicas(false, sqlerror.DataCorrupted)
		require.Contains(t, notices, "region "+regionID+": the replicas differ")
		require.Contains(t, notices, "the replica on store-2 are saved there in /data/replaced/region-"+regionID)
		f.CyclePower("store-1", "store-2", "store-3")
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		for _, replicaRead := range []string{"leader", "follower", "any"} {
			f.Second.Run("SET tessel.replica_read = '" + replicaRead + "'")
			for _, sql := range []string{
				"SELECT note FROM accounts WHERE id = 7", "SELECT max(note) FROM accounts", "UPDATE accounts SET balance = balance + 1 WHERE id = 7",
				"INSERT INTO accounts (id, balance) VALUES (8, 0)", "SELECT note FROM accounts WHERE id = 7 FOR UPDATE", "DELETE FROM accounts WHERE id = 7",
			} {
				f.Second.RequireError(sql, sqlerror.DataCorrupted)
			}
		}
		require.Less(t, time.Since(startTime), 2*time.Second)
		f.Second.RequireResult("UPDATE accounts SET balance = balance WHERE id = 1000", "UPDATE 1")
		for _, change := range []string{"split_region", "merge_region", "move_region"} {
			f.First.RequireError("CALL tessel."+change+"("+regionID+")", sqlerror.ObjectNotInPrerequisiteState)
		}
		require.NotContains(t, f.VerifyReplicas(true, sqlerror.DataCorrupted), "removed")
		f.RepairRegion(regionID, "store-9", sqlerror.InvalidParameterValue)
		f.RepairRegion("99999", "store-1", sqlerror.UndefinedObject)

		f.RepairRegion(regionID, "store-1", sqlerror.SuccessfulCompletion)
		f.RepairRegion(regionID, "store-1", sqlerror.ObjectNotInPrerequisiteState)
		f.First.Run("INSERT INTO accounts (id, balance) VALUES (8, 100)")
		defer f.KeepRunning(harness.FormatTransfer)()
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		for _, name := range f.ListNames("store") {
			require.Equal(t, "original", readOn(name))
		}
		loadSavedRows(f, "store-2")
		f.First.RequireResult(`SELECT DISTINCT r->'row'->>'note' FROM (SELECT tessel_decode_row(key, value) r FROM saved) s WHERE r->'row'->>'id' = '7'`, "diverged")
	})
}

func TestVerifyRepairsReplicaWithoutOlderVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, note text)")
		f.First.Run("INSERT INTO notes VALUES (1, 'original')")
		insertTS := f.First.Run("SHOW tessel.last_commit_timestamp")
		f.First.Run("UPDATE notes SET note = 'updated'")
		time.Sleep(time.Second)
		f.DamageRows("store-2", "")
		f.RepairDisputedRegion("store-1")
		f.TransferTableLeader("notes", "store-2")
		f.First.Run("SET tessel.replica_read = leader; SET tessel.read_timestamp = '" + insertTS + "'")
		f.First.RequireResult("SELECT note FROM notes WHERE id = 1", "original")
	})
}

func TestVerifyResolvesLockThatOnlyFollowerHas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, AllowsCommitFaults: true})
		f.First.Run("CREATE TABLE balances (id int PRIMARY KEY, amount int, note text)")
		f.First.Run("CALL tessel.split_at('balances', '0')")
		f.First.Run("INSERT INTO balances VALUES (-1, 0), (1, 0)")
		f.First.Run("CALL tessel.start_drain('store-2')") // As a leader, it would resolve the lock by itself.
		time.Sleep(5 * time.Second)
		f.Second.Run("SET tessel.commit_fault = abandon_after_primary")
		f.Second.Run("UPDATE balances SET amount = 100 * id, note = repeat('x', 10000)") // The note gives the lock a record of its own.
		time.Sleep(time.Second)
		f.Stop("store-2")
		restoreRecords := testcluster.SaveRecords(t, f.GetDisk("store-2"), "/data")
		f.Restart("store-2")
		time.Sleep(10 * time.Second)
		f.Stop("store-2")
		restoreRecords(f.GetDisk("store-2"))
		f.Restart("store-2")
		time.Sleep(5 * time.Second)

		f.VerifyReplicas(true, sqlerror.SuccessfulCompletion)
		expectedSweepCount := f.SumCounters()["tessel_store_swept_commits_total"]
		time.Sleep(time.Second) // A new leader sweeps at once, even a lock whose resolution it has yet to apply.
		f.First.Run("CALL tessel.resume_store('store-2')")
		time.Sleep(5 * time.Second)
		f.TransferTableLeader("balances", "store-2")
		f.First.Run("SET tessel.replica_read = leader")
		f.First.RequireResult("SELECT amount FROM balances WHERE id = 1", "100")
		time.Sleep(5 * time.Second)
		require.InDelta(t, expectedSweepCount, f.SumCounters()["tessel_store_swept_commits_total"], 0, "store-2 has kept the lock until it became the leader")
	})
}

func TestVerifyKeepsRowThatTwoReplicasHaveLost(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.DamageRows("store-1", "")
		f.DamageRows("store-2", "")
		f.VerifyReplicas(true, sqlerror.DataCorrupted)
		f.First.RequireError("SELECT note FROM accounts WHERE id = 7", sqlerror.DataCorrupted)
		f.RepairDisputedRegion("store-3")
		require.Equal(t, "original", f.First.Run("SELECT note FROM accounts WHERE id = 7"), "the repair has removed the only copy")
	})
}

// Only the damaged replica accepts the increment of the deleted row, so it has a version that the others lack.
func TestVerifyReplacesDamagedReplicaWithAdditionalVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: 5 * time.Second})
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, amount int, note text); INSERT INTO notes VALUES (1, 0, repeat('x', 600))")
		time.Sleep(time.Second)
		f.Stop("store-2")
		restoreRecords := testcluster.SaveRecords(t, f.GetDisk("store-2"), "/data")
		f.Restart("store-2")
		f.First.Run("DELETE FROM notes; INSERT INTO notes VALUES (2)")
		time.Sleep(20 * time.Second)
		f.Stop("store-2")
		restoreRecords(f.GetDisk("store-2"))
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		f.TransferTableLeader("notes", "store-2")
		f.First.Run("SET tessel.replica_read = leader")
		f.First.RequireResult("UPDATE notes SET amount = amount + 1 WHERE id = 1", "UPDATE 1")
		f.RepairDisputedRegion("store-1")
		f.First.RequireResult("SELECT id FROM notes", "2")
	})
}

func TestVerifyReportsRegionsWithTwoReplicas(t *testing.T) {
	harness.RunVerifyTest(t, 2, func(t *testing.T, f harness.Fixture) {
		require.Contains(t, f.VerifyReplicas(false, sqlerror.SuccessfulCompletion), "regions have fewer than 3 replicas")
	})
}

func TestRepairNeedsAllReplicasAndNoMajority(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.DamageRows("store-1", "diverged")
		f.Crash("store-3")
		time.Sleep(5 * time.Second)
		require.Contains(t, f.VerifyReplicas(true, sqlerror.DataCorrupted), "the replica on store-3 was not verified")
		require.NotContains(t, f.RepairRegion(f.FindDisputedRegion(), "store-2", sqlerror.ObjectNotInPrerequisiteState), "remove")
		f.DamageRows("store-3", "modified")
		f.First.RequireError("SELECT note FROM accounts WHERE id = 7", sqlerror.DataCorrupted)
		f.RepairDisputedRegion("store-2")
		f.First.RequireResult("SELECT note FROM accounts WHERE id = 7", "original")
	})
}

func TestVerifyComparesIndexesWithTheirTables(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE payments (id int PRIMARY KEY, reference text, amount numeric, code bpchar, note text);
			CREATE UNIQUE INDEX by_reference ON payments (reference); CREATE INDEX by_amount ON payments (amount, code);
			INSERT INTO payments VALUES (1, 'a', 1.50, 'x ', 'payment1'), (2, NULL, 1.5, NULL, ''), (3, NULL, NULL, 'x', '');
			ALTER TABLE payments ADD fee int DEFAULT 5; CREATE INDEX by_fee ON payments (fee)`)
		require.Contains(t, f.VerifyReplicas(false, sqlerror.SuccessfulCompletion), "4 indexes match their tables")
		time.Sleep(time.Second)
		for _, name := range f.ListNames("store") {
			f.Stop(name)
			testcluster.DamageRows(t, f.GetDisk(name), "/data", "payment1", "")
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
		require.Contains(t, f.VerifyReplicas(true, sqlerror.IndexCorrupted), `index "by_amount" differs from table "payments" (3 entries, 2 rows)`)
		f.Second.RequireResult("SELECT count(*) FROM payments WHERE reference = 'a'", "0")
		f.Second.RequireResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "3")
		f.First.Run("DROP INDEX by_reference, by_amount, by_fee; CREATE UNIQUE INDEX by_reference ON payments (reference)")
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}

func TestVerifyDropsSegmentThatDiffersFromTheRows(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		const scanNotes = "SELECT min(note) FROM accounts"
		f.First.RequireResult(scanNotes, "original")
		f.First.Run("SET tessel.replica_read = 'follower';" + scanNotes + "; RESET tessel.replica_read")
		time.Sleep(time.Minute)
		for _, name := range f.ListNames("store") {
			f.DamageRows(name, "modified")
		}
		f.First.RequireResult(scanNotes, "original")
		require.Regexp(t, `1 segments on store-\d differed from its rows`, f.VerifyReplicas(false, sqlerror.DataCorrupted))
		for _, replicaRead := range []string{"leader", "follower"} {
			f.First.Run("SET tessel.replica_read = '" + replicaRead + "'")
			f.First.RequireResult(scanNotes, "modified")
		}
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}
