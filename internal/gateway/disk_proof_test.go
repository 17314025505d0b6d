package gateway_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func (f fixture) requireWaitForSecondStore() {
	time.Sleep(10 * time.Second)
	var sum int
	err := f.first.QueryRow(f.first.t.Context(), "SELECT sum(id) FROM events").Scan(&sum)
	require.ErrorContains(f.first.t, err, "tessel node abandon", "sum is %d", sum)
}

func TestOldStoreDiskWaitsForVoterWhoseAddressWasTaken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.loseRowsOnOldDisk()
		for _, address := range []string{"store-2:7000", ""} {
			f.EditConfig("store-3", func(config *server.Config) { config.Advertise = address })
			f.Restart("store-3")
			time.Sleep(time.Second)
		}
		f.requireWaitForSecondStore()
		f.Restart("store-2")
		f.first.requireResult("SELECT sum(id) FROM events", "202")
	})
}

func TestCopyWithShutdownMarkerIsNoProofBesideOldMetaDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		time.Sleep(time.Second)
		f.Stop("store-1")
		oldStoreDisk, oldMetaDisk := f.CopyDisk("store-1"), f.CopyDisk("meta-1")
		f.Restart("store-1")
		time.Sleep(time.Second)
		f.Stop("store-3")
		f.first.run("INSERT INTO events VALUES (100)")
		for _, name := range []string{"store-1", "store-2", "meta-1"} {
			f.Crash(name)
		}
		f.ReplaceDisk("store-1", oldStoreDisk)
		f.ReplaceDisk("meta-1", oldMetaDisk)
		for _, name := range []string{"store-1", "store-3", "meta-1"} {
			f.Restart(name)
		}
		f.requireWaitForSecondStore()
		f.Restart("store-2")
		f.first.requireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestEmptyNodeWithNameOfStoppedStoreLosesNoRows(t *testing.T) {
	for name, loseRows := range map[string]func(fixture){
		"gateway knows the writes": func(f fixture) {
			f.loseRowsOnOldDisk()
		},
		"gateway and old store restart during the wait": func(f fixture) {
			f.loseRowsOnOldDisk()
			time.Sleep(5 * time.Second)
			f.cyclePower("gateway-1", "gateway-2", "store-1")
		},
		"gateway is cut off": func(f fixture) {
			f.loseRowsOnOldDisk()
			f.Isolate("gateway-1")
			time.AfterFunc(10*time.Second, f.Network.Heal)
		},
		"only meta knows the writes": func(f fixture) {
			f.loseRowsOnOldDiskAfter(func() {
				time.Sleep(time.Second)
				f.Crash("gateway-1")
				f.Crash("gateway-2")
			})
			f.cyclePower(append(f.ListNames("meta"), "gateway-1", "gateway-2")...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{})
				loseRows(f)
				require.Equal(t, "202", f.sumEventsAfterEmptyStart())
			})
		})
	}
}

// The copies are from the end of a run of store-1, so nothing shows them to be old.
func TestEmptyNodeLosesNoRowsOfLaterRunBesideOldMetaDisk(t *testing.T) {
	for name, test := range map[string]struct{ restartCount, insertCount int }{
		"one short run": {1, 1}, "one long run": {1, 100}, "two runs": {2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				f.first.run("CREATE TABLE events (id int PRIMARY KEY)")
				time.Sleep(time.Second)
				f.Stop("store-1")
				oldDisks := map[string]*vfs.MemFS{"store-1": f.CopyDisk("store-1"), "meta-1": f.CopyDisk("meta-1")}
				for range test.restartCount {
					f.Restart("store-1")
					time.Sleep(time.Second)
				}
				f.Stop("store-3")
				for range test.insertCount {
					f.first.run("INSERT INTO events SELECT count(*) + 1 FROM events")
				}
				for _, name := range []string{"store-1", "store-2", "meta-1"} {
					f.Crash(name)
				}
				for name, disk := range oldDisks {
					f.ReplaceDisk(name, disk)
					f.Restart(name)
				}
				f.Restart("store-3")
				time.Sleep(5 * time.Second)
				require.Equal(t, strconv.Itoa(test.insertCount*(test.insertCount+1)/2), f.sumEventsAfterEmptyStart())
			})
		})
	}
}

// sumEventsAfterEmptyStart starts store-2 on an empty disk, and then on its own.
func (f fixture) sumEventsAfterEmptyStart() string {
	for _, disk := range []*vfs.MemFS{nil, f.CopyDisk("store-2")} {
		f.ReplaceDisk("store-2", disk)
		f.Restart("store-2")
		time.Sleep(15 * time.Second)
	}
	return client{f.Connect("gateway-1"), f.first.t}.run("SELECT sum(id) FROM events")
}

func TestEmptyNodeLosesNoRowsAfterLossOfGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.loseRowsOnOldDiskAfter(func() { f.cyclePower("gateway-1") })
		require.Equal(t, "202", f.sumEventsAfterEmptyStart(), "the region has lost acknowledged rows")
	})
}

func (f fixture) cyclePower(names ...string) {
	for _, name := range names {
		f.Crash(name)
	}
	for _, name := range names {
		f.Restart(name)
	}
}

func TestPowerLossOfStoresBesideEmptyDiskWaitsForOperator(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		for _, name := range f.ListNames("store") {
			f.Crash(name)
		}
		f.ReplaceDisk("store-2", nil)
		for _, name := range f.ListNames("store") {
			f.Restart(name)
		}
		f.requireWaitForSecondStore()
		f.abandonStore("store-2")
		f.first.requireResult("SELECT sum(id) FROM events", "1")
		f.waitForVoterCount(3)
	})
}
