package recovery_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func requireWaitForSecondStore(f harness.Fixture) {
	time.Sleep(10 * time.Second)
	var sum int
	err := f.First.QueryRow(f.First.T.Context(), "SELECT sum(id) FROM events").Scan(&sum)
	require.ErrorContains(f.First.T, err, "tessel node abandon", "sum is %d", sum)
}

func TestOldStoreDiskWaitsForVoterWhoseAddressWasTaken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		loseRowsOnOldDisk(f)
		for _, address := range []string{"store-2:7000", ""} {
			f.EditConfig("store-3", func(config *server.Config) { config.Advertise = address })
			f.Restart("store-3")
			time.Sleep(time.Second)
		}
		requireWaitForSecondStore(f)
		f.Restart("store-2")
		f.First.RequireResult("SELECT sum(id) FROM events", "202")
	})
}

func TestCopyWithShutdownMarkerIsNoProofBesideOldMetaDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		time.Sleep(time.Second)
		f.Stop("store-1")
		oldStoreDisk, oldMetaDisk := f.CopyDisk("store-1"), f.CopyDisk("meta-1")
		f.Restart("store-1")
		time.Sleep(time.Second)
		f.Stop("store-3")
		f.First.Run("INSERT INTO events VALUES (100)")
		for _, name := range []string{"store-1", "store-2", "meta-1"} {
			f.Crash(name)
		}
		f.ReplaceDisk("store-1", oldStoreDisk)
		f.ReplaceDisk("meta-1", oldMetaDisk)
		for _, name := range []string{"store-1", "store-3", "meta-1"} {
			f.Restart(name)
		}
		requireWaitForSecondStore(f)
		f.Restart("store-2")
		f.First.RequireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestEmptyNodeWithNameOfStoppedStoreLosesNoRows(t *testing.T) {
	for name, loseRows := range map[string]func(harness.Fixture){
		"gateway knows the writes": func(f harness.Fixture) {
			loseRowsOnOldDisk(f)
		},
		"gateway and old store restart during the wait": func(f harness.Fixture) {
			loseRowsOnOldDisk(f)
			time.Sleep(5 * time.Second)
			f.CyclePower("gateway-1", "gateway-2", "store-1")
		},
		"gateway is cut off": func(f harness.Fixture) {
			loseRowsOnOldDisk(f)
			f.Isolate("gateway-1")
			time.AfterFunc(10*time.Second, f.Network.Heal)
		},
		"only meta knows the writes": func(f harness.Fixture) {
			f.LoseRowsOnOldDiskAfter(func() {
				time.Sleep(time.Second)
				f.Crash("gateway-1")
				f.Crash("gateway-2")
			})
			f.CyclePower(append(f.ListNames("meta"), "gateway-1", "gateway-2")...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{})
				loseRows(f)
				require.Equal(t, "202", sumEventsAfterEmptyStart(f))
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
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
				f.First.Run("CREATE TABLE events (id int PRIMARY KEY)")
				time.Sleep(time.Second)
				f.Stop("store-1")
				oldDisks := map[string]*vfs.MemFS{"store-1": f.CopyDisk("store-1"), "meta-1": f.CopyDisk("meta-1")}
				for range test.restartCount {
					f.Restart("store-1")
					time.Sleep(time.Second)
				}
				f.Stop("store-3")
				for range test.insertCount {
					f.First.Run("INSERT INTO events SELECT count(*) + 1 FROM events")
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
				require.Equal(t, strconv.Itoa(test.insertCount*(test.insertCount+1)/2), sumEventsAfterEmptyStart(f))
			})
		})
	}
}

// sumEventsAfterEmptyStart starts store-2 on an empty disk, and then on its own.
func sumEventsAfterEmptyStart(f harness.Fixture) string {
	for _, disk := range []*vfs.MemFS{nil, f.CopyDisk("store-2")} {
		f.ReplaceDisk("store-2", disk)
		f.Restart("store-2")
		time.Sleep(15 * time.Second)
	}
	return harness.Client{Conn: f.Connect("gateway-1"), T: f.First.T}.Run("SELECT sum(id) FROM events")
}

func TestEmptyNodeLosesNoRowsAfterLossOfGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		f.LoseRowsOnOldDiskAfter(func() { f.CyclePower("gateway-1") })
		require.Equal(t, "202", sumEventsAfterEmptyStart(f), "the region has lost acknowledged rows")
	})
}

func TestPowerLossOfStoresBesideEmptyDiskWaitsForOperator(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		for _, name := range f.ListNames("store") {
			f.Crash(name)
		}
		f.ReplaceDisk("store-2", nil)
		for _, name := range f.ListNames("store") {
			f.Restart(name)
		}
		requireWaitForSecondStore(f)
		f.AbandonStore("store-2")
		f.First.RequireResult("SELECT sum(id) FROM events", "1")
		waitForVoterCount(f, 3)
	})
}
