package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// abandonStoresWithChange runs change, restores the earlier disks of meta-1, store-1 and store-3, and abandons
// store-2. It returns the stores that are down with the change.
func abandonStoresWithChange(f harness.Fixture, change func()) (downNames []string) {
	oldDisks := map[string]*vfs.MemFS{}
	for _, name := range []string{"meta-1", "store-1", "store-3"} {
		oldDisks[name] = f.CopyDisk(name)
	}
	change()
	time.Sleep(5 * time.Second)
	for _, name := range append(f.ListNames("store"), "meta-1") {
		if f.Crash(name); oldDisks[name] == nil {
			downNames = append(downNames, name)
		}
	}
	for name, disk := range oldDisks {
		f.ReplaceDisk(name, disk)
		f.Restart(name)
	}
	time.Sleep(7 * time.Second)
	f.AbandonStore("store-2")
	return downNames
}

// rejoinAsNewNode starts nodes on empty disks, after their own have been refused.
func rejoinAsNewNode(f harness.Fixture, names ...string) {
	for _, name := range names {
		f.RequireRefusal(name)
		f.ReplaceDisk(name, nil)
		f.Restart(name)
	}
}

func TestLostRegionChangeOfAbandonedStoreDeletesNoLaterWrite(t *testing.T) {
	const findLeft = "SELECT min(region_id) FROM tessel.regions WHERE table_name = 'payments'"
	moveAway := func(name string) func(harness.Fixture) {
		return func(f harness.Fixture) {
			f.AddStore()
			time.Sleep(2 * time.Second)
			f.First.Run("CALL tessel.start_decommission('" + name + "')")
			time.Sleep(10 * time.Second)
		}
	}
	for name, change := range map[string]func(harness.Fixture){
		"merge":                     func(f harness.Fixture) { f.First.Run("CALL tessel.merge_region(" + f.First.Run(findLeft) + ")") },
		"split":                     func(f harness.Fixture) { f.First.Run("CALL tessel.split_at('payments', 50)") },
		"move from restored store":  moveAway("store-1"),
		"move from abandoned store": moveAway("store-2"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
				f.First.Run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1), (10)")
				f.First.Run("CALL tessel.split_at('payments', 6)")
				time.Sleep(2 * time.Second)
				downNames := abandonStoresWithChange(f, func() {
					change(f)
					f.First.Run("INSERT INTO payments VALUES (2), (60)")
				})
				f.First.Run("INSERT INTO payments VALUES (3), (100)")
				rejoinAsNewNode(f, downNames...)
				for i := range 100 {
					f.First.Run("SET tessel.replica_read = " + []string{"leader", "follower"}[i%2])
					f.First.RequireResult("SELECT sum(id) FROM payments", "114")
					time.Sleep(150 * time.Millisecond)
				}
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
				f.Crash("store-3")
				f.First.Run("INSERT INTO payments VALUES (4), (1000)")
				f.Second.RequireResult("SELECT sum(id) FROM payments", "1118")
			})
		})
	}
}

// A new meta leader lists each node as it was, until that node has had the time for a heartbeat.
func TestZoneIsAbandonedRightAfterMetaElection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		for _, name := range []string{"meta-3", "store-3", "meta-1", "meta-2"} {
			f.Crash(name)
		}
		f.Restart("meta-1")
		f.Restart("meta-2")
		time.Sleep(6 * time.Second)
		abandon := func(target string) error {
			_, err := f.Abandon(target)
			return err
		}
		require.NoError(t, abandon("meta-3:7000"))
		require.NoError(t, abandon("store-3"))
		require.ErrorContains(t, abandon("store-1"), "cannot be abandoned")
		f.AcceptDataLoss()
		requireInsertWithin(f, t, 3*time.Second)
	})
}
