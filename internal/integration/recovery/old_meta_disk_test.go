package recovery_test

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

// oldMetaDisks is a cluster whose meta nodes lose the state after copyDisks.
type oldMetaDisks struct {
	harness.Fixture
	clockOffset *atomic.Int64
	copies      map[string]*vfs.MemFS
}

func runOldMetaDiskTest(t *testing.T, metaCount int, test func(*testing.T, *oldMetaDisks)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		offset := new(atomic.Int64)
		options := testcluster.Options{MetaCount: metaCount, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
		f := &oldMetaDisks{Fixture: harness.StartFixture(t, options), clockOffset: offset, copies: map[string]*vfs.MemFS{}}
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1), (2), (3)")
		f.Second.RequireResult("SELECT count(*) FROM payments", "3")
		// The first commit after the table's split needs a timestamp at its store. Later ones do not.
		time.Sleep(3 * time.Second)
		f.First.Run("UPDATE payments SET id = id")
		test(t, f)
	})
}

// runWithAllMetaDisksOld runs test on groups of one and of three nodes.
func runWithAllMetaDisksOld(t *testing.T, test func(*testing.T, *oldMetaDisks)) {
	for _, metaCount := range []int{1, 3} {
		t.Run(fmt.Sprint(metaCount), func(t *testing.T) { runOldMetaDiskTest(t, metaCount, test) })
	}
}

func (f *oldMetaDisks) copyDisks(names ...string) {
	for _, name := range names {
		f.copies[name] = f.CopyDisk(name)
	}
}

// restoreDisks cuts the power of the nodes that were copied and of otherNames, and restarts them, the former on the copies.
func (f *oldMetaDisks) restoreDisks(otherNames ...string) {
	for _, name := range otherNames {
		f.Crash(name)
	}
	for name, disk := range f.copies {
		f.Crash(name)
		f.ReplaceDisk(name, disk)
		otherNames = append(otherNames, name)
	}
	for _, name := range otherNames {
		f.Restart(name)
	}
}

// healSecondGateway drops what was sent to gateway-2 while it was isolated, and connects to it again.
func (f *oldMetaDisks) healSecondGateway() {
	f.Network.Reset("gateway-2")
	f.Network.Heal()
	f.Second.Conn = f.Connect("gateway-2")
}

// jumpClock leaves the oracle an hour ahead of the wall clock.
func (f *oldMetaDisks) jumpClock(duration time.Duration) {
	f.clockOffset.Store(int64(time.Hour))
	time.Sleep(duration)
	f.clockOffset.Store(0)
}

// commitWithoutHeartbeats inserts a fourth row at a timestamp that is far above the limit of any store's heartbeat.
func (f *oldMetaDisks) commitWithoutHeartbeats() {
	f.copyDisks(f.ListNames("meta")...)
	f.Network.Partition(f.ListNames("store"), f.ListNames("meta"))
	f.jumpClock(time.Second)
	f.First.Run("INSERT INTO payments VALUES (4)")
	f.Crash("gateway-1")
}

func TestOldMetaDisksDoNotRestoreOldSchema(t *testing.T) {
	runWithAllMetaDisksOld(t, func(_ *testing.T, f *oldMetaDisks) {
		f.Isolate("gateway-2")
		f.copyDisks(f.ListNames("meta")...)
		f.First.Run("TRUNCATE payments")
		f.restoreDisks()
		f.healSecondGateway()
		f.Second.Run("INSERT INTO payments VALUES (10)")
		f.First.RequireResult("SELECT id FROM payments", "10")
		f.Second.RequireResult("SELECT id FROM payments", "10")
	})
}

func TestOldMetaDisksKeepNamedSnapshots(t *testing.T) {
	runWithAllMetaDisksOld(t, func(_ *testing.T, f *oldMetaDisks) {
		f.First.Run("CALL tessel.create_snapshot('dropped')")
		f.copyDisks(f.ListNames("meta")...)
		f.First.Run("CALL tessel.drop_snapshot('dropped')")
		f.First.Run("CALL tessel.create_snapshot('kept')")
		f.restoreDisks(f.ListNames("store")...)
		f.First.Run("DELETE FROM payments")
		f.First.RequireResult("SELECT name FROM tessel.snapshots", "kept")
		f.First.Run("SET tessel.read_timestamp = 'snapshot:kept'")
		f.First.RequireResult("SELECT count(*) FROM payments", "3")
	})
}

func TestTimeoutDuringTheWaitForASnapshotCopyIsNoError(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("SET statement_timeout = 200")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.Second.RequireResult("SELECT name FROM tessel.snapshots", "close")
		f.First.Run("CALL tessel.drop_snapshot('close')")
		f.Second.RequireResult("SELECT count(*) FROM tessel.snapshots", "0")
	})
}

func TestOldMetaDisksDoNotTakeTimestampsBack(t *testing.T) {
	for name, loseState := range map[string]func(*oldMetaDisks){
		"only the stores' disks know the time": func(f *oldMetaDisks) {
			f.copyDisks(f.ListNames("meta")...)
			f.jumpClock(2 * time.Second)
			f.First.Run("INSERT INTO payments VALUES (4)")
			f.Crash("gateway-1")
			f.restoreDisks(append(f.ListNames("store"), "gateway-2")...)
		},
		"no heartbeat is lost": func(f *oldMetaDisks) {
			f.jumpClock(2 * time.Second)
			f.Network.Partition(f.ListNames("store"), f.ListNames("meta"))
			f.copyDisks(f.ListNames("meta")...)
			time.Sleep(time.Second)
			f.First.Run("INSERT INTO payments VALUES (4)")
			f.Crash("gateway-1")
			f.restoreDisks("gateway-2")
			f.Network.Heal()
		},
		"only the stores' logs know the time": func(f *oldMetaDisks) {
			f.commitWithoutHeartbeats()
			f.restoreDisks(append(f.ListNames("store"), "gateway-2")...)
			f.Network.Heal()
		},
		"the stores were cut off from meta": func(f *oldMetaDisks) {
			f.commitWithoutHeartbeats()
			f.restoreDisks("gateway-2")
			f.Network.Heal()
		},
		"only a gateway knows the time": func(f *oldMetaDisks) {
			f.copyDisks(f.ListNames("meta")...)
			f.Network.Partition(f.ListNames("store"), f.ListNames("meta"))
			f.jumpClock(time.Second)
			f.Second.Run("INSERT INTO payments VALUES (4)")
			f.Crash("gateway-1")
			f.restoreDisks()
			f.Network.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithAllMetaDisksOld(t, func(t *testing.T, f *oldMetaDisks) {
				loseState(f)
				var rowCount int
				require.NoError(t, f.Connect("gateway-2").QueryRow(t.Context(), "SELECT count(*) FROM payments").Scan(&rowCount))
				require.Equal(t, 4, rowCount)
			})
		})
	}
}

func TestOldMetaDiskWaitsForVoterWithOnlyCopy(t *testing.T) {
	runOldMetaDiskTest(t, 3, func(t *testing.T, f *oldMetaDisks) {
		f.Crash("meta-3")
		f.copyDisks("meta-1")
		f.Isolate("gateway-2")
		f.jumpClock(3 * time.Second)
		f.First.Run("TRUNCATE payments")
		f.Crash("meta-2")
		f.restoreDisks("meta-3")
		f.healSecondGateway()
		time.Sleep(time.Minute)
		_, err := f.Second.Exec(t.Context(), "SELECT id FROM payments")
		require.ErrorContains(t, err, "tessel node abandon meta-2:7000")

		_, err = f.Abandon("meta-2:7000")
		require.NoError(t, err)
		f.Second.Run("INSERT INTO payments VALUES (10)")
		f.First.RequireResult("SELECT id FROM payments", "10")
	})
}

func TestMetaDiskFromBeforeFirstStoreIssuesNoOldTimestamp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		cluster := testcluster.StartMetaGroup(t, testcluster.Options{MetaCount: 1, StoreCount: 1, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		_, err := cluster.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		oldDisk, storeName := cluster.CopyDisk("meta-1"), cluster.AddStore()
		time.Sleep(time.Minute)
		previous, err := cluster.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		cluster.Crash(storeName)
		cluster.Crash("meta-1")
		offset.Store(int64(-time.Hour))
		cluster.ReplaceDisk("meta-1", oldDisk)
		cluster.Restart("meta-1")
		timestamps := make(chan protocol.Timestamp, 1)
		other := cluster.NewClient("other")
		go func() {
			timestamp, _ := other.Meta.GetTimestamp(t.Context()) // 0 fails the comparison.
			timestamps <- timestamp
		}()
		time.Sleep(3 * time.Second)
		cluster.Restart(storeName)
		require.Greater(t, <-timestamps, previous)
	})
}

func TestSecondFirstRegionReplacesNoData(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.StartMetaGroup(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
		_, err := cluster.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		oldDisks := []*vfs.MemFS{cluster.CopyDisk("meta-1"), cluster.CopyDisk("meta-1")}
		restoreMeta := func(disk *vfs.MemFS) {
			for _, name := range append(cluster.ListNames("store"), "meta-1", "gateway-1") {
				cluster.Stop(name)
			}
			cluster.ReplaceDisk("meta-1", disk)
			cluster.Restart("meta-1")
			cluster.Restart("gateway-1")
		}
		requireRefusal := func(storeName string) {
			result := cluster.RestartExpectingFailure(storeName)
			time.Sleep(10 * time.Second)
			cluster.Stop(storeName)
			require.ErrorContains(t, <-result, "have started an empty database")
		}
		original := cluster.AddStore()
		harness.Client{Conn: cluster.Connect(cluster.AddGateway()), T: t}.Run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (7)")
		currentDisk := cluster.CopyDisk("meta-1")

		restoreMeta(oldDisks[0])
		added := cluster.AddStore()
		second := harness.Client{Conn: cluster.Connect("gateway-1"), T: t}
		second.Run("CREATE TABLE logs (id int PRIMARY KEY)")
		for id := range 4 {
			second.Run(fmt.Sprintf("CALL tessel.split_at('logs', %d)", -id))
		}
		requireRefusal(original)

		for _, disk := range []*vfs.MemFS{currentDisk, oldDisks[1]} {
			restoreMeta(disk)
			cluster.Restart(original)
			reader := harness.Client{Conn: cluster.Connect("gateway-1"), T: t}
			reader.RequireResult("SELECT id FROM payments", "7")
			requireRefusal(added)
			reader.RequireResult("SELECT id FROM payments", "7")
		}
	})
}

func TestOldMetaDiskKeepsModesOfStores(t *testing.T) {
	runOldMetaDiskTest(t, 1, func(_ *testing.T, f *oldMetaDisks) {
		for _, step := range []struct{ procedure, state string }{{"start_drain", "drained"}, {"resume_store", "active"}} {
			f.copyDisks("meta-1")
			f.First.Run("CALL tessel." + step.procedure + "('store-2')")
			time.Sleep(time.Second)
			f.restoreDisks()
			time.Sleep(10 * time.Second)
			f.First.RequireResult("SELECT state FROM tessel.nodes WHERE name = 'store-2'", step.state)
		}
	})
}

func TestOldMetaDiskCollectsDroppedTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := oldMetaDisks{Fixture: harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: 8 * time.Second}), copies: map[string]*vfs.MemFS{}}
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY)")
		f.First.Run("CALL tessel.presplit('payments', 8, 0, 80)")
		f.copyDisks("meta-1")
		f.First.Run("DROP TABLE payments")
		time.Sleep(time.Second)
		f.restoreDisks()
		time.Sleep(90 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM tessel.regions", "1")
	})
}

// Only store-3 knows of the lost timestamps. The regions would have a majority without it.
func TestOldMetaDiskIssuesNoTimestampBeforeEachStoreHasReported(t *testing.T) {
	runOldMetaDiskTest(t, 1, func(t *testing.T, f *oldMetaDisks) {
		f.copyDisks("meta-1")
		f.Network.Partition([]string{"store-1", "store-2"}, append(f.ListNames("gateway"), "meta-1", "store-3"))
		f.jumpClock(2 * time.Second)
		lost, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		for _, name := range []string{"store-3", "gateway-1", "gateway-2"} {
			f.Crash(name)
		}
		f.restoreDisks()
		for _, name := range []string{"store-1", "store-2"} {
			f.Network.Reset(name)
		}
		f.Network.Heal()
		other := f.NewClient("other").Meta
		_, err = other.GetTimestamp(t.Context())
		require.ErrorContains(t, err, "tessel node abandon store-3:7000")
		f.Restart("store-3")
		now, err := other.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.Greater(t, now, lost)
	})
}

// The store joins before any heartbeat has shown the loss.
func TestRunningNodeLearnsOfStoreThatJoinsOldMetaDisk(t *testing.T) {
	runOldMetaDiskTest(t, 1, func(_ *testing.T, f *oldMetaDisks) {
		f.copyDisks("meta-1")
		f.First.Run("CALL tessel.presplit('payments', 20, '1', '100')")
		f.First.Run("CALL tessel.start_drain('store-1')")
		time.Sleep(time.Second)
		f.Network.Partition(f.ListNames("store"), []string{"meta-1"})
		f.restoreDisks()
		name := f.AddStore()
		time.Sleep(time.Second)
		require.True(f.First.T, slices.ContainsFunc(slices.Collect(maps.Values(*f.Meta.GetDirectory())), func(store *protocol.Node) bool { return store.Name == name }))
	})
}
