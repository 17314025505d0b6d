package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func (f fixture) verifyReplicas(repairs bool, expected sqlerror.Code) (notices string) {
	f.first.t.Helper()
	return f.collectNotices(fmt.Sprintf("CALL tessel.verify_replicas(%t)", repairs), expected)
}

var differingRegionPattern = regexp.MustCompile(`region (\d+): the replicas differ`)

// findDisputedRegion verifies the replicas, and returns the ID of the first region in which they differ.
func (f fixture) findDisputedRegion() (regionID string) {
	f.first.t.Helper()
	notices := f.verifyReplicas(false, sqlerror.DataCorrupted)
	match := differingRegionPattern.FindStringSubmatch(notices)
	require.NotNil(f.first.t, match, notices)
	return match[1]
}

func (f fixture) repairRegion(regionID, sourceName string, expected sqlerror.Code) (notices string) {
	f.first.t.Helper()
	return f.collectNotices(fmt.Sprintf("CALL tessel.repair_region(%s, '%s')", regionID, sourceName), expected)
}

// repairDisputedRegion repairs the only region whose replicas differ.
func (f fixture) repairDisputedRegion(sourceName string) {
	f.first.t.Helper()
	f.repairRegion(f.findDisputedRegion(), sourceName, sqlerror.SuccessfulCompletion)
	f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
}

// collectNotices returns the notices of a statement, which must end with the expected code.
func (f fixture) collectNotices(sql string, expected sqlerror.Code) string {
	t := f.first.t
	t.Helper()
	var notices strings.Builder
	config := f.NewConnConfig("gateway-1")
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices.WriteString(notice.Message + "\n") }
	connection, err := pgx.ConnectConfig(context.Background(), config)
	require.NoError(t, err)
	_, err = connection.Exec(context.Background(), sql)
	require.Equal(t, expected, getCode(err), "%v\n%s", err, &notices)
	require.NoError(t, connection.Close(context.Background()))
	return notices.String()
}

// damageRows replaces the note of account 7 on the disk of a store.
func (f fixture) damageRows(storeName, replacement string) {
	f.Stop(storeName)
	testcluster.DamageRows(f.first.t, f.GetDisk(storeName), "/data", "original", replacement)
	f.Restart(storeName)
	time.Sleep(5 * time.Second)
}

// loadSavedRows copies all rows that a store has saved into the new table saved.
func (f fixture) loadSavedRows(storeName string) {
	t, disk := f.first.t, f.GetDisk(storeName)
	f.first.run("CREATE TABLE saved (key bytea, value bytea, lock_start_ts numeric)")
	names, err := disk.List("/data/replaced")
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.Open("/data/replaced/" + name)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		f.first.copyFrom("COPY saved FROM STDIN (FORMAT csv, HEADER)", data)
	}
}

func runVerifyTest(t *testing.T, storeCount int, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: storeCount, Retention: 2 * time.Second})
		f.first.run(wideAccounts)
		time.Sleep(30 * time.Second) // A later sample for the statistics would copy the note into the catalog.
		f.first.run("UPDATE accounts SET note = 'original' WHERE id = 7")
		time.Sleep(10 * time.Second)
		test(t, f)
	})
}

func TestVerifyFindsNothingUnderLoadAndChurn(t *testing.T) {
	runVerifyTest(t, 4, func(t *testing.T, f fixture) {
		defer f.keepRunning(formatTransfer)()
		defer f.keepRunning(f.formatRegionChange)()
		defer f.keepRunning(func(int) string { return "SELECT sum(balance), max(note) FROM accounts" })()
		defer f.keepRunning(func(i int) string {
			return []string{"CREATE TABLE t AS SELECT 1.5 AS a", "SELECT * FROM t", "ALTER TABLE t ADD b int DEFAULT 1", "DROP TABLE t"}[i%4]
		})()
		var notices string
		for range 20 {
			time.Sleep(300 * time.Millisecond)
			notices += f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
		}
		require.Regexp(t, `verified \d+ regions and [1-9]\d* segments: all copies agree`, notices)
	})
}

func TestRegionWithDivergentLeaderAnswersNothingUntilItsRepair(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.first.run("DELETE FROM accounts WHERE id = 8")
		f.damageRows("store-2", "diverged")
		regionID := f.first.run("SELECT region_id FROM tessel.regions WHERE table_name = 'accounts' AND end_key LIKE '%100%' ORDER BY start_key LIMIT 1")
		readOn := func(storeName string) string {
			f.first.run("CALL tessel.transfer_leader(" + regionID + ", '" + storeName + "')")
			time.Sleep(time.Second)
			return f.first.run("SELECT note FROM accounts WHERE id = 7")
		}
		require.Equal(t, "diverged", readOn("store-2"))
		notices := f.verifyReplicas(false, sqlerror.DataCorrupted)
		require.Contains(t, notices, "region "+regionID+": the replicas differ")
		require.Contains(t, notices, "the replica on store-2 are saved there in /data/replaced/region-"+regionID)
		f.cyclePower("store-1", "store-2", "store-3")
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		for _, replicaRead := range []string{"leader", "follower", "any"} {
			f.second.run("SET tessel.replica_read = '" + replicaRead + "'")
			for _, sql := range []string{
				"SELECT note FROM accounts WHERE id = 7", "SELECT max(note) FROM accounts", "UPDATE accounts SET balance = balance + 1 WHERE id = 7",
				"INSERT INTO accounts (id, balance) VALUES (8, 0)", "SELECT note FROM accounts WHERE id = 7 FOR UPDATE", "DELETE FROM accounts WHERE id = 7",
			} {
				f.second.requireError(sql, sqlerror.DataCorrupted)
			}
		}
		require.Less(t, time.Since(startTime), 2*time.Second)
		f.second.requireResult("UPDATE accounts SET balance = balance WHERE id = 1000", "UPDATE 1")
		for _, change := range []string{"split_region", "merge_region", "move_region"} {
			f.first.requireError("CALL tessel."+change+"("+regionID+")", sqlerror.ObjectNotInPrerequisiteState)
		}
		require.NotContains(t, f.verifyReplicas(true, sqlerror.DataCorrupted), "removed")
		f.repairRegion(regionID, "store-9", sqlerror.InvalidParameterValue)
		f.repairRegion("99999", "store-1", sqlerror.UndefinedObject)

		f.repairRegion(regionID, "store-1", sqlerror.SuccessfulCompletion)
		f.repairRegion(regionID, "store-1", sqlerror.ObjectNotInPrerequisiteState)
		f.first.run("INSERT INTO accounts (id, balance) VALUES (8, 100)")
		defer f.keepRunning(formatTransfer)()
		f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
		for _, name := range f.ListNames("store") {
			require.Equal(t, "original", readOn(name))
		}
		f.loadSavedRows("store-2")
		f.first.requireResult(`SELECT DISTINCT r->'row'->>'note' FROM (SELECT tessel_decode_row(key, value) r FROM saved) s WHERE r->'row'->>'id' = '7'`, "diverged")
	})
}

func TestVerifyRepairsReplicaWithoutOlderVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.first.run("CREATE TABLE notes (id int PRIMARY KEY, note text)")
		f.first.run("INSERT INTO notes VALUES (1, 'original')")
		insertTS := f.first.run("SHOW tessel.last_commit_timestamp")
		f.first.run("UPDATE notes SET note = 'updated'")
		time.Sleep(time.Second)
		f.damageRows("store-2", "")
		f.repairDisputedRegion("store-1")
		f.transferTableLeader("notes", "store-2")
		f.first.run("SET tessel.replica_read = leader; SET tessel.read_timestamp = '" + insertTS + "'")
		f.first.requireResult("SELECT note FROM notes WHERE id = 1", "original")
	})
}

// transferTableLeader makes a store lead the last region of a table.
func (f fixture) transferTableLeader(table, storeName string) {
	regionID := f.first.run("SELECT max(region_id) FROM tessel.regions WHERE table_name = '" + table + "'")
	f.first.run("CALL tessel.transfer_leader(" + regionID + ", '" + storeName + "')")
	time.Sleep(time.Second)
}

func TestVerifyResolvesLockThatOnlyFollowerHas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, AllowsCommitFaults: true})
		f.first.run("CREATE TABLE balances (id int PRIMARY KEY, amount int, note text)")
		f.first.run("CALL tessel.split_at('balances', '0')")
		f.first.run("INSERT INTO balances VALUES (-1, 0), (1, 0)")
		f.first.run("CALL tessel.start_drain('store-2')") // As a leader, it would resolve the lock by itself.
		time.Sleep(5 * time.Second)
		f.second.run("SET tessel.commit_fault = abandon_after_primary")
		f.second.run("UPDATE balances SET amount = 100 * id, note = repeat('x', 10000)") // The note gives the lock a record of its own.
		time.Sleep(time.Second)
		f.Stop("store-2")
		restoreRecords := testcluster.SaveRecords(t, f.GetDisk("store-2"), "/data")
		f.Restart("store-2")
		time.Sleep(10 * time.Second)
		f.Stop("store-2")
		restoreRecords(f.GetDisk("store-2"))
		f.Restart("store-2")
		time.Sleep(5 * time.Second)

		f.verifyReplicas(true, sqlerror.SuccessfulCompletion)
		expectedSweepCount := f.SumCounters()["tessel_store_swept_commits_total"]
		time.Sleep(time.Second) // A new leader sweeps at once, even a lock whose resolution it has yet to apply.
		f.first.run("CALL tessel.resume_store('store-2')")
		time.Sleep(5 * time.Second)
		f.transferTableLeader("balances", "store-2")
		f.first.run("SET tessel.replica_read = leader")
		f.first.requireResult("SELECT amount FROM balances WHERE id = 1", "100")
		time.Sleep(5 * time.Second)
		require.InDelta(t, expectedSweepCount, f.SumCounters()["tessel_store_swept_commits_total"], 0, "store-2 has kept the lock until it became the leader")
	})
}

func TestVerifyKeepsRowThatTwoReplicasHaveLost(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.damageRows("store-1", "")
		f.damageRows("store-2", "")
		f.verifyReplicas(true, sqlerror.DataCorrupted)
		f.first.requireError("SELECT note FROM accounts WHERE id = 7", sqlerror.DataCorrupted)
		f.repairDisputedRegion("store-3")
		require.Equal(t, "original", f.first.run("SELECT note FROM accounts WHERE id = 7"), "the repair has removed the only copy")
	})
}

// Only the damaged replica accepts the increment of the deleted row, so it has a version that the others lack.
func TestVerifyReplacesDamagedReplicaWithAdditionalVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: 5 * time.Second})
		f.first.run("CREATE TABLE notes (id int PRIMARY KEY, amount int, note text); INSERT INTO notes VALUES (1, 0, repeat('x', 600))")
		time.Sleep(time.Second)
		f.Stop("store-2")
		restoreRecords := testcluster.SaveRecords(t, f.GetDisk("store-2"), "/data")
		f.Restart("store-2")
		f.first.run("DELETE FROM notes; INSERT INTO notes VALUES (2)")
		time.Sleep(20 * time.Second)
		f.Stop("store-2")
		restoreRecords(f.GetDisk("store-2"))
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		f.transferTableLeader("notes", "store-2")
		f.first.run("SET tessel.replica_read = leader")
		f.first.requireResult("UPDATE notes SET amount = amount + 1 WHERE id = 1", "UPDATE 1")
		f.repairDisputedRegion("store-1")
		f.first.requireResult("SELECT id FROM notes", "2")
	})
}

func TestVerifyReportsRegionsWithTwoReplicas(t *testing.T) {
	runVerifyTest(t, 2, func(t *testing.T, f fixture) {
		require.Contains(t, f.verifyReplicas(false, sqlerror.SuccessfulCompletion), "regions have fewer than 3 replicas")
	})
}

func TestRepairNeedsAllReplicasAndNoMajority(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.damageRows("store-1", "diverged")
		f.Crash("store-3")
		time.Sleep(5 * time.Second)
		require.Contains(t, f.verifyReplicas(true, sqlerror.DataCorrupted), "the replica on store-3 was not verified")
		require.NotContains(t, f.repairRegion(f.findDisputedRegion(), "store-2", sqlerror.ObjectNotInPrerequisiteState), "remove")
		f.damageRows("store-3", "modified")
		f.first.requireError("SELECT note FROM accounts WHERE id = 7", sqlerror.DataCorrupted)
		f.repairDisputedRegion("store-2")
		f.first.requireResult("SELECT note FROM accounts WHERE id = 7", "original")
	})
}

func TestVerifyComparesIndexesWithTheirTables(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.first.run(`CREATE TABLE payments (id int PRIMARY KEY, reference text, amount numeric, code bpchar, note text);
			CREATE UNIQUE INDEX by_reference ON payments (reference); CREATE INDEX by_amount ON payments (amount, code);
			INSERT INTO payments VALUES (1, 'a', 1.50, 'x ', 'payment1'), (2, NULL, 1.5, NULL, ''), (3, NULL, NULL, 'x', '');
			ALTER TABLE payments ADD fee int DEFAULT 5; CREATE INDEX by_fee ON payments (fee)`)
		require.Contains(t, f.verifyReplicas(false, sqlerror.SuccessfulCompletion), "4 indexes match their tables")
		time.Sleep(time.Second)
		for _, name := range f.ListNames("store") {
			f.Stop(name)
			testcluster.DamageRows(t, f.GetDisk(name), "/data", "payment1", "")
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
		require.Contains(t, f.verifyReplicas(true, sqlerror.IndexCorrupted), `index "by_amount" differs from table "payments" (3 entries, 2 rows)`)
		f.second.requireResult("SELECT count(*) FROM payments WHERE reference = 'a'", "0")
		f.second.requireResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "3")
		f.first.run("DROP INDEX by_reference, by_amount, by_fee; CREATE UNIQUE INDEX by_reference ON payments (reference)")
		f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}

func TestVerifyDropsSegmentThatDiffersFromTheRows(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		const scanNotes = "SELECT min(note) FROM accounts"
		f.first.requireResult(scanNotes, "original")
		f.first.run("SET tessel.replica_read = 'follower';" + scanNotes + "; RESET tessel.replica_read")
		time.Sleep(time.Minute)
		for _, name := range f.ListNames("store") {
			f.damageRows(name, "modified")
		}
		f.first.requireResult(scanNotes, "original")
		require.Regexp(t, `1 segments on store-\d differ from its rows`, f.verifyReplicas(false, sqlerror.DataCorrupted))
		f.verifyReplicas(true, sqlerror.SuccessfulCompletion)
		f.first.requireResult(scanNotes, "modified")
	})
}
