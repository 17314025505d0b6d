package recovery_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runRestartTest runs test for stores and for meta nodes. names are the three nodes of the role.
func runRestartTest(t *testing.T, test func(t *testing.T, f harness.Fixture, names []string)) {
	for _, role := range []string{"store", "meta"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{})
				f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
				time.Sleep(time.Second)
				test(t, f, f.ListNames(role))
			})
		})
	}
}

func requireInsertWithin(f harness.Fixture, t *testing.T, bound time.Duration) {
	start := time.Now()
	f.First.Run("INSERT INTO events VALUES (2)")
	require.Less(t, time.Since(start), bound)
	f.Second.RequireResult("SELECT count(*) FROM events", "2")
}

func TestProcessCrashBesideLostNodeProceedsAtOnce(t *testing.T) {
	runRestartTest(t, func(t *testing.T, f harness.Fixture, names []string) {
		f.Crash(names[0])
		f.Kill(names[1], vfs.CrashCloneCfg{})
		f.Restart(names[1])
		requireInsertWithin(f, t, 2*time.Second)
	})
}

func TestPowerLossOfTwoNodesWaitsForOperator(t *testing.T) {
	runRestartTest(t, func(t *testing.T, f harness.Fixture, names []string) {
		_, err := f.Abandon(names[0])
		require.ErrorContains(t, err, "cannot be abandoned")
		_, err = f.Abandon("missing")
		require.ErrorContains(t, err, `has the name, address or ID "missing"`)

		f.Crash(names[0])
		f.Crash(names[1])
		f.Restart(names[1])
		time.Sleep(time.Minute)
		_, err = f.First.Exec(t.Context(), "SELECT count(*) FROM events")
		require.ErrorContains(t, err, "tessel node abandon "+names[0]+":7000")
		_, err = f.Second.Exec(t.Context(), "INSERT INTO events VALUES (3)")
		require.ErrorContains(t, err, "tessel node abandon "+names[0]+":7000")
		replicaCount, err := f.Abandon(names[0] + ":7000")
		require.NoError(t, err)
		require.Positive(t, replicaCount)
		f.AcceptDataLoss()
		requireInsertWithin(f, t, 3*time.Second)
		rejoinAsNewNode(f, names[0])
		time.Sleep(10 * time.Second)
		f.Crash(names[2])
		f.Second.RequireResult("SELECT count(*) FROM events", "2")
	})
}

// The former leader is the lost node, the restarted one or the third. Each statement's last attempt may reach any of them.
func TestEachErrorOfWaitingMetaGroupNamesAwaitedNode(t *testing.T) {
	for leaderIndex, role := range []string{"lost", "restarted", "intact"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{})
				f.First.Run("CREATE TABLE events (id int PRIMARY KEY)")
				leader := f.GetMetaLeaderName()
				names := slices.Insert(slices.DeleteFunc(f.ListNames("meta"), func(name string) bool { return name == leader }), leaderIndex, leader)
				f.Crash(names[0])
				f.Crash(names[1])
				f.Restart(names[1])
				time.Sleep(time.Minute)
				for i := range 6 {
					time.Sleep(time.Duration(i) * 70 * time.Millisecond)
					_, err := f.First.Exec(t.Context(), "SELECT count(*) FROM events")
					require.ErrorContains(t, err, "node "+names[1]+":7000 has restarted")
					require.ErrorContains(t, err, "tessel node abandon "+names[0]+":7000")
				}
			})
		})
	}
}

func TestStoreRebootBesideLostStoreProceedsAtOnce(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		f.Crash("store-1")
		time.Sleep(10 * time.Second)
		f.Crash("store-2")
		f.Restart("store-2")
		requireInsertWithin(f, t, 2*time.Second)
	})
}

// The abandoned store returns with the only copy of some rows: at once, or after its replicas were rebuilt elsewhere.
func TestAbandonedStoreAnswersNothingAndKeepsLostRows(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
			f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
			time.Sleep(time.Second)
			f.Kill("store-3", vfs.CrashCloneCfg{})
			f.First.Run("CALL tessel.transfer_leader(" + f.First.Run("SELECT max(region_id) FROM tessel.regions") + ", 'store-2')")
			f.Network.Partition([]string{"store-1"}, []string{"meta-1"})
			time.Sleep(time.Second)
			oldDisk := f.CopyDisk("store-1")
			f.First.Run("INSERT INTO events VALUES (100); INSERT INTO events VALUES (101)")
			f.First.Run("INSERT INTO events VALUES (102)")
			f.Crash("store-1")
			f.Crash("store-2")
			f.ReplaceDisk("store-1", oldDisk)
			f.Network.Heal()
			f.Restart("store-1")
			f.Restart("store-3")
			_, err := f.First.Exec(t.Context(), "SELECT count(*) FROM events")
			require.ErrorContains(t, err, "tessel node abandon store-2:7000")

			_, err = f.Abandon("store-2")
			require.NoError(t, err)
			f.AcceptDataLoss()
			f.First.Run("INSERT INTO events VALUES (2)")
			if isRebuilt {
				f.AddStore()
				time.Sleep(time.Minute)
			}
			f.RequireRefusal("store-2")
			for i := range 200 {
				f.First.Run("SET tessel.replica_read = " + []string{"leader", "follower"}[i%2])
				f.First.RequireResult("SELECT sum(id) FROM events", "3")
				time.Sleep(50 * time.Millisecond)
			}
			f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			loadSavedRows(f, "store-2")
			f.First.RequireResult(`SELECT DISTINCT r->'row'->>'id' FROM (SELECT tessel_decode_row(key, value) r FROM saved) s
				WHERE r->>'table' = 'events' ORDER BY 1`, "1\n100\n101\n102")
		})
	}
}
