package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// restoreDisksFromBeforeMove replaces the stores movedNames by new ones, commits row 100 and a column, and stops and
// returns the new stores. meta-1, store-1 and store-3 then run on disks that do not know those, and store-2 is down.
// It restarts gatewayNames, which then cannot show that the disks are old.
func (f fixture) restoreDisksFromBeforeMove(movedNames, gatewayNames []string) (newNames []string) {
	f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	time.Sleep(time.Second)
	oldDisks := map[string]*vfs.MemFS{"meta-1": f.CopyDisk("meta-1"), "store-1": f.CopyDisk("store-1"), "store-3": f.CopyDisk("store-3")}
	for _, name := range movedNames {
		newNames = append(newNames, f.AddStore())
		f.waitForState(newNames[len(newNames)-1], "active")
		f.first.run("CALL tessel.start_decommission('" + name + "')")
		f.waitForState(name, "decommissioned")
	}
	f.first.run("CALL tessel.split_at('events', 50)")
	f.first.run("ALTER TABLE events ADD COLUMN amount int; INSERT INTO events VALUES (100, 7)")
	time.Sleep(time.Second)
	for _, name := range append(f.ListNames("store"), "meta-1") {
		f.Crash(name)
	}
	for name, disk := range oldDisks {
		f.ReplaceDisk(name, disk)
		f.Restart(name)
	}
	f.cyclePower(gatewayNames...)
	time.Sleep(7 * time.Second)
	return newNames
}

func (f fixture) abandonStore(name string) {
	_, err := membership.AbandonNode(f.first.t.Context(), f.Transport, []string{"meta-1:7000"}, name)
	require.NoError(f.first.t, err)
}

// requireMovedHistory checks that all replicas have what restoreDisksFromBeforeMove has committed. It crashes movedName.
func (f fixture) requireMovedHistory(movedName string) {
	time.Sleep(15 * time.Second)
	f.first.requireResult("SELECT sum(id) FROM events", "101")
	f.first.requireResult("SELECT sum(amount) FROM events", "7")
	f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
	f.Crash(movedName)
	f.first.run("INSERT INTO events VALUES (2), (200)")
	f.first.requireResult("SELECT sum(id) FROM events", "303")
}

func TestOldDisksDoNotSupersedeMovedRegion(t *testing.T) {
	for name, test := range map[string]struct {
		movedNames    []string
		isAbandoned   bool
		startInterval time.Duration
	}{
		"all moved":               {movedNames: []string{"store-1", "store-2", "store-3"}},
		"stores start one by one": {movedNames: []string{"store-1", "store-2", "store-3"}, startInterval: 15 * time.Second},
		"old store is a member":   {movedNames: []string{"store-1", "store-2"}},
		"empty store is a member": {movedNames: []string{"store-1", "store-3"}},
		"abandoned store returns": {movedNames: []string{"store-1", "store-3"}, isAbandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				downNames := f.restoreDisksFromBeforeMove(test.movedNames, f.ListNames("gateway"))
				if test.isAbandoned {
					downNames = append(downNames, "store-2")
					f.abandonStore("store-2")
				} else {
					f.ReplaceDisk("store-2", nil)
					f.Restart("store-2")
				}
				f.first = client{f.Connect("gateway-1"), t}
				f.first.run("SELECT FROM events")
				time.Sleep(7 * time.Second)
				for _, name := range downNames {
					f.Restart(name)
					time.Sleep(test.startInterval)
				}
				f.requireMovedHistory(downNames[0])
			})
		})
	}
}

// store-2 is a member of both groups, and hears of the resumed one long before a snapshot replaces its replicas.
func TestCommonStorePassesNoTermToMovedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, SnapshotChunkSize: 1})
		downNames := f.restoreDisksFromBeforeMove([]string{"store-1", "store-3"}, f.ListNames("gateway"))
		f.abandonStore("store-2")
		f.first = client{f.Connect("gateway-1"), t}
		f.first.run("INSERT INTO events SELECT generate_series(1000, 1099)")
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if destination == "store-2" && (source == "store-1" || source == "store-3") {
				return 50 * time.Millisecond
			}
			return 0
		})
		f.Restart("store-2")
		time.Sleep(700 * time.Millisecond)
		f.Network.Partition([]string{"store-2"}, []string{"store-1", "store-3"})
		f.cyclePower(downNames...)
		time.Sleep(5 * time.Second)
		f.Network.Heal()
		f.requireMovedHistory(downNames[0])
	})
}

// store-3 is a member of both groups, and meets the moved one while the resumed one is still electing its leader.
func TestResumingStorePassesNoTermToMovedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove([]string{"store-1", "store-2"}, f.ListNames("gateway"))
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == "store-3" && destination == "store-1" || source == "store-1" && destination == "store-3" {
				return 40 * time.Millisecond
			}
			return 0
		})
		f.abandonStore("store-2")
		time.Sleep(450 * time.Millisecond)
		f.cyclePower(downNames...)
		f.first = client{f.Connect("gateway-1"), t}
		f.requireMovedHistory(downNames[0])
	})
}

func TestOldDisksThatResumeTwiceDoNotSupersedeMovedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove(f.ListNames("store"), f.ListNames("gateway"))
		for range 2 {
			f.cyclePower("meta-1", "store-1", "store-3")
			time.Sleep(7 * time.Second)
			f.abandonStore("store-2")
			f.first = client{f.Connect("gateway-1"), t}
			f.first.run("SELECT FROM events")
		}
		f.cyclePower(downNames...)
		f.requireMovedHistory(downNames[0])
	})
}

func TestUnmovedPartOfResumedRegionStaysAvailable(t *testing.T) {
	for name, test := range map[string]struct{ aggregate, expectedSum string }{
		"left part moved":  {"min", "103"},
		"right part moved": {"max", "301"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1), (100)")
				time.Sleep(time.Second)
				downNames := f.abandonStoresWithChange(t, func() {
					f.first.run("CALL tessel.split_at('events', 50)")
					f.first.run("INSERT INTO events VALUES (2), (200)")
					f.moveToNewStores(f.first.run("SELECT " + test.aggregate + "(region_id) FROM tessel.regions WHERE table_name = 'events'"))
				})
				f.first.requireResult("SELECT sum(id) FROM events", "101")
				f.cyclePower(downNames...)
				time.Sleep(15 * time.Second)
				f.first.requireResult("SELECT sum(id) FROM events", test.expectedSum)
				f.first.run("INSERT INTO events VALUES (3), (300)")
			})
		})
	}
}

// moveToNewStores moves a region from store-1 and store-3 to two new stores. It crashes meta-1, which would move others too.
func (f fixture) moveToNewStores(regionID string) {
	f.first.run("CALL tessel.transfer_leader(" + regionID + ", 'store-2')")
	regions, targets := f.ListRegions(), map[string]string{"store-1": f.AddStore(), "store-3": f.AddStore()}
	region := regions[slices.IndexFunc(regions, func(region *routing.Region) bool { return fmt.Sprint(region.ID) == regionID })].Route.Region
	time.Sleep(200 * time.Millisecond)
	f.Crash("meta-1")
	storeIDs := map[string]uint64{}
	for _, store := range *f.Meta.GetDirectory() {
		storeIDs[store.Name] = store.NodeId
	}
	for source, target := range targets {
		response, err := protocol.ExecuteStep.Call(f.first.t.Context(), f.Transport, "store-2:7000", &protocol.ExecuteStepRequest{
			Kind: protocol.RegionStepKind_REGION_STEP_KIND_MOVE, RegionId: region.RegionId, Epoch: region.Epoch,
			SourceNodeId: storeIDs[source], TargetNodeId: storeIDs[target],
		})
		require.NoError(f.first.t, err)
		require.Empty(f.first.t, response.Failure)
		region = response.Regions[0].Route.Region
	}
}

func TestOldDisksDoNotSupersedeMovedRegionBesideRunningGateways(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove(f.ListNames("store"), nil)
		f.ReplaceDisk("store-2", nil)
		f.Restart("store-2")
		time.Sleep(7 * time.Second)
		f.cyclePower(downNames...)
		time.Sleep(15 * time.Second)
		f.first.requireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestGatewaysForgetSchemaChangeOfAbandonedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.first.run("CALL tessel.transfer_leader(1, 'store-2')")
		f.loseRowsOnOldDiskAfter(func() {
			f.first.run("ALTER TABLE events ADD COLUMN amount int")
			f.first.run("SELECT amount FROM events")
		})
		time.Sleep(7 * time.Second)
		_, err := membership.AbandonNode(t.Context(), f.Transport, testcluster.ListMetaAddresses(3), "store-2")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		f.first.requireError("INSERT INTO events (id, amount) VALUES (2, 7)", sqlerror.UndefinedColumn)
	})
}

func TestTruncationOnOldDisksDeletesNoRowOfMovedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: 20 * time.Second})
		downNames := f.restoreDisksFromBeforeMove(f.ListNames("store"), f.ListNames("gateway"))
		f.first = f.resumeBesideEmptyStore()
		f.first.run("TRUNCATE events")
		time.Sleep(time.Second)
		f.cyclePower(downNames...)
		time.Sleep(time.Minute)
		f.first.requireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestOldDisksDoNotSupersedeSingleMovedReplica(t *testing.T) {
	if knownbug.ExpectFailure(t, "K155", "the moved region has lost a row") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove([]string{"store-2"}, f.ListNames("gateway"))
		f.resumeBesideEmptyStore().run("SELECT FROM events")
		f.cyclePower(downNames...)
		time.Sleep(15 * time.Second)
		require.Equal(t, "101", client{f.Connect("gateway-1"), t}.run("SELECT sum(id) FROM events"), "the moved region has lost a row")
	})
}

func (f fixture) resumeBesideEmptyStore() client {
	f.ReplaceDisk("store-2", nil)
	f.Restart("store-2")
	return client{f.Connect("gateway-1"), f.first.t}
}
