package recovery_test

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runWithOrphanLocks runs test after the follower store-2 has lost the resolution of an update of balances to 100,
// whose outcome is collected. Its row of notes differs too.
func runWithOrphanLocks(t *testing.T, test func(*testing.T, harness.Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, AllowsCommitFaults: true, Retention: 5 * time.Second})
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, 'original')")
		f.First.Run("CREATE TABLE balances (id int PRIMARY KEY, amount int, note text)")
		f.First.Run("CALL tessel.split_at('balances', '0')")
		f.First.Run("INSERT INTO balances VALUES (-1, 0), (1, 0)")
		f.First.Run("CALL tessel.start_drain('store-2')") // As a leader, it would resolve the lock by itself.
		time.Sleep(5 * time.Second)
		f.Second.Run("SET tessel.commit_fault = abandon_after_primary")
		f.Second.Run("UPDATE balances SET amount = 100, note = repeat('x', 10000)") // The note gives the lock a record of its own.
		time.Sleep(time.Second)
		f.Stop("store-2")
		restoreRecords := testcluster.SaveRecords(t, f.GetDisk("store-2"), "/data")
		f.Restart("store-2")
		time.Sleep(time.Minute)
		f.Stop("store-2")
		restoreRecords(f.GetDisk("store-2"))
		f.Restart("store-2")
		f.DamageRows("store-2", "diverged")
		test(t, f)
	})
}

func TestVerifyRepairsFollowerWithLockOfCollectedOutcome(t *testing.T) {
	runWithOrphanLocks(t, func(t *testing.T, f harness.Fixture) {
		notices := f.VerifyReplicas(false, sqlerror.DataCorrupted)
		f.First.Run("CALL tessel.resume_store('store-2')")
		for _, match := range regexp.MustCompile(`region (\d+): the replicas differ`).FindAllStringSubmatch(notices, -1) {
			f.RepairRegion(match[1], "store-1", sqlerror.SuccessfulCompletion)
		}
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		f.TransferTableLeader("balances", "store-2")
		f.First.Run("SET tessel.replica_read = leader")
		f.First.RequireResult("SELECT sum(amount) FROM balances", "200")
	})
}

// No majority shows that the lock is resolved, so its region goes on rejecting the checksums.
func TestVerifyReportsFindingsBesideRegionThatFails(t *testing.T) {
	runWithOrphanLocks(t, func(t *testing.T, f harness.Fixture) {
		f.TransferTableLeader("balances", "store-1") // After an election, store-2 could sweep its lock.
		f.Crash("store-3")
		time.Sleep(5 * time.Second)
		require.Contains(t, f.VerifyReplicas(true, sqlerror.SystemError), "the replicas differ")
	})
}
