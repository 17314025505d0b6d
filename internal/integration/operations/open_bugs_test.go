package operations_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

// runOpenBugTest runs test as an expected failure whose output has failurePattern.
func runOpenBugTest(t *testing.T, bugID, failurePattern string, test func(*testing.T, harness.Fixture)) {
	if !knownbug.ExpectFailure(t, bugID, failurePattern) {
		synctest.Test(t, func(t *testing.T) {
			f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
			f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, state text); INSERT INTO entries VALUES (3000, 'open')")
			test(t, f)
		})
	}
}

func TestImportHonorsLockTimeout(t *testing.T) {
	runOpenBugTest(t, "K1049", `actual\s*: "error 57014"`, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; DELETE FROM entries")
		f.Second.Run("SET tessel.staging_threshold = '1kB'; SET lock_timeout = '300ms'; SET statement_timeout = '5s'")
		require.Equal(t, "error 55P03", <-f.Second.Send("INSERT INTO entries SELECT generate_series(1, 6000)"))
	})
}

func TestDeadlockOfAdvisoryUpgradeAndRowLockEnds(t *testing.T) {
	runOpenBugTest(t, "K1049", "no deadlock was reported", func(t *testing.T, f harness.Fixture) {
		const update = "UPDATE entries SET state = 'closed' WHERE id = 3000"
		f.First.Run("SET statement_timeout = '15s'; BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
		f.First.Run(update)
		f.Second.Run("SET statement_timeout = '15s'; BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
		second := f.Second.Send(update)
		time.Sleep(time.Second)
		first := f.First.Send("SELECT pg_advisory_xact_lock(1)")
		require.Contains(t, []string{<-first, <-second}, "error 40P01", "no deadlock was reported")
	})
}

func TestBlockingPIDsNameTheHolderOfAnAdvisoryLock(t *testing.T) {
	runOpenBugTest(t, "K1063", `actual\s*: "\{\}"`, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SELECT pg_advisory_lock(777)")
		waiterID := f.Second.PgConn().PID()
		pending := f.Second.Send("SELECT pg_advisory_lock(777)")
		time.Sleep(time.Second)
		blockingIDs := f.First.Run(fmt.Sprintf("SELECT pg_blocking_pids(%d)", waiterID))
		f.First.Run("SELECT pg_advisory_unlock(777)")
		<-pending
		require.Equal(t, fmt.Sprintf("{%d}", f.First.PgConn().PID()), blockingIDs)
	})
}

func TestViewDependsOnThePrimaryKeyThatItGroupsBy(t *testing.T) {
	runOpenBugTest(t, "K1055", `actual\s*: "0"`, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE VIEW states AS SELECT id, state FROM entries GROUP BY id")
		f.First.RequireResult("SELECT count(*) FROM pg_depend JOIN pg_constraint c ON c.oid = refobjid WHERE conname = 'entries_pkey' AND deptype = 'n'", "1")
	})
}

func TestDecommissionPassesAStoreThatItsPeersCannotReach(t *testing.T) {
	if knownbug.AllowFailure(t, "K1054", "the decommission has made no progress") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY)")
		time.Sleep(3 * time.Second)
		for _, region := range f.ListRegions() {
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-2')", region.ID))
		}
		f.Network.Partition([]string{"store-1"}, []string{"store-2", "store-3", "store-4"})
		time.Sleep(2 * time.Second)
		f.AddStore()
		f.WaitForState("store-4", "active")
		f.First.Run("CALL tessel.start_decommission('store-2')")
		time.Sleep(45 * time.Second)
		require.Equal(t, "0", f.First.Run("SELECT region_count FROM tessel.nodes WHERE name = 'store-2'"), "the decommission has made no progress")
	})
}
