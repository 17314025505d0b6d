package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// abandonStoresWithChange runs change, restores the earlier disks of meta-1, store-1 and store-3, and abandons
// store-2. It returns the stores that are down with the change.
func (f fixture) abandonStoresWithChange(change func()) (downNames []string) {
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
	f.abandonStore("store-2")
	return downNames
}

// abandonStore also accepts the loss.
func (f fixture) abandonStore(name string) {
	_, err := f.Abandon(name)
	require.NoError(f.first.t, err)
	f.acceptDataLoss()
}

// acceptDataLoss accepts that of each table, and of no sequence.
func (f fixture) acceptDataLoss() {
	operator := client{f.Connect("gateway-1"), f.first.t}
	operator.run(operator.run(`SELECT coalesce(string_agg(format('ALTER TABLE %I SET (accept_data_loss)', name), ';'), ';')
		FROM tessel.data_loss WHERE kind = 'table'`))
}

// requireRefusal starts nodes on disks that can never rejoin.
func (f fixture) requireRefusal(names ...string) {
	for _, name := range names {
		result := f.RestartExpectingFailure(name)
		time.Sleep(5 * time.Second)
		f.Stop(name)
		require.ErrorContains(f.first.t, <-result, "its data cannot rejoin the cluster", name)
	}
}

// rejoinAsNewNode starts nodes on empty disks, after their own have been refused.
func (f fixture) rejoinAsNewNode(names ...string) {
	for _, name := range names {
		f.requireRefusal(name)
		f.ReplaceDisk(name, nil)
		f.Restart(name)
	}
}

func TestLostRegionChangeOfAbandonedStoreDeletesNoLaterWrite(t *testing.T) {
	const findLeft = "SELECT min(region_id) FROM tessel.regions WHERE table_name = 'payments'"
	moveAway := func(name string) func(fixture) {
		return func(f fixture) {
			f.AddStore()
			time.Sleep(2 * time.Second)
			f.first.run("CALL tessel.start_decommission('" + name + "')")
			time.Sleep(10 * time.Second)
		}
	}
	for name, change := range map[string]func(fixture){
		"merge":                     func(f fixture) { f.first.run("CALL tessel.merge_region(" + f.first.run(findLeft) + ")") },
		"split":                     func(f fixture) { f.first.run("CALL tessel.split_at('payments', 50)") },
		"move from restored store":  moveAway("store-1"),
		"move from abandoned store": moveAway("store-2"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				f.first.run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1), (10)")
				f.first.run("CALL tessel.split_at('payments', 6)")
				time.Sleep(2 * time.Second)
				downNames := f.abandonStoresWithChange(func() {
					change(f)
					f.first.run("INSERT INTO payments VALUES (2), (60)")
				})
				f.first.run("INSERT INTO payments VALUES (3), (100)")
				f.rejoinAsNewNode(downNames...)
				for i := range 100 {
					f.first.run("SET tessel.replica_read = " + []string{"leader", "follower"}[i%2])
					f.first.requireResult("SELECT sum(id) FROM payments", "114")
					time.Sleep(150 * time.Millisecond)
				}
				f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
				f.Crash("store-3")
				f.first.run("INSERT INTO payments VALUES (4), (1000)")
				f.second.requireResult("SELECT sum(id) FROM payments", "1118")
			})
		})
	}
}

// A new meta leader lists each node as it was, until that node has had the time for a heartbeat.
func TestZoneIsAbandonedRightAfterMetaElection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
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
		f.acceptDataLoss()
		f.requireInsertWithin(t, 3*time.Second)
	})
}
