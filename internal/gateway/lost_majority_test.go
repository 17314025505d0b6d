package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func (f fixture) waitForVoterCount(voterCount int) {
	f.WaitUntil(fmt.Sprintf("each region has %d voters", voterCount), func() bool {
		regions, err := f.Meta.ListRegions(f.first.t.Context(), keys.FullSpan())
		return err == nil && !slices.ContainsFunc(regions, func(status *protocol.RegionStatus) bool {
			return len(status.Route.Region.Replicas) != voterCount || status.Route.Region.HasUnfinishedChange()
		})
	})
}

func TestSurvivorOfTwoStoresServesOnceTheOtherIsAbandoned(t *testing.T) {
	for name, test := range map[string]struct{ losesPower, losesDisk bool }{
		"store returns": {}, "disk is lost": {losesDisk: true}, "survivor restarts": {losesPower: true}, "survivor restarts and disk is lost": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
				f.first.run("CREATE TABLE payments (id int PRIMARY KEY)")
				f.first.run("CALL tessel.presplit('payments', 6, '1', '100')")
				f.waitForVoterCount(2)
				time.Sleep(5 * time.Second)
				f.first.run("INSERT INTO payments SELECT generate_series(1, 100)")
				f.Crash("store-2")
				if test.losesPower {
					f.Crash("store-1")
					f.Restart("store-1")
				}
				if test.losesDisk {
					f.ReplaceDisk("store-2", vfs.NewCrashableMem())
					f.Restart("store-2")
				}
				f.first.requireError("SELECT sum(id) FROM payments", sqlerror.SystemError)

				replicaCount, err := f.Abandon("store-2")
				require.NoError(t, err)
				if test.losesPower {
					f.acceptDataLoss()
				}
				f.first.requireResult("SELECT sum(id) FROM payments", "5050")
				require.Greater(t, replicaCount, 6)
				f.first.run("INSERT INTO payments VALUES (1000)")
				f.Crash("store-1")
				f.Restart("store-1")
				f.second.requireResult("SELECT sum(id) FROM payments", "6050")

				if !test.losesDisk {
					f.rejoinAsNewNode("store-2")
				}
				f.AddStore()
				f.waitForVoterCount(3)
				f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
				f.Crash("store-1")
				f.second.requireResult("SELECT sum(id) FROM payments", "6050")
			})
		})
	}
}

func TestSurvivorOfThreeStoresServesOnlyOnceBothOthersAreAbandoned(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		expected := f.first.run("SELECT count(*) FROM accounts")
		f.Crash("store-2")
		f.Crash("store-3")
		time.Sleep(5 * time.Second)
		_, err := f.Abandon("store-2")
		require.ErrorContains(t, err, "node store-3 is down too")
		f.first.requireError("SELECT count(*) FROM accounts", sqlerror.SystemError)
		_, err = f.Abandon("store-2", "store-3")
		require.NoError(t, err)
		f.acceptDataLoss()
		f.first.requireResult("SELECT count(*) FROM accounts", expected)
	})
}

func TestSurvivorThatIsAbandonedInTurnSavesItsRows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
		f.waitForVoterCount(2)
		time.Sleep(time.Second)
		oldDisk := f.CopyDisk("meta-1")
		f.Stop("store-2")
		time.Sleep(7 * time.Second)
		f.abandonStore("store-2")
		f.first.run("INSERT INTO payments VALUES (20)")
		f.Stop("store-1")
		f.Crash("meta-1")
		f.ReplaceDisk("meta-1", oldDisk)
		f.cyclePower(f.ListNames("gateway")...)
		f.Restart("meta-1")
		f.Restart("store-2")
		time.Sleep(7 * time.Second)
		f.abandonStore("store-1")
		f.first = client{f.Connect("gateway-1"), t}
		f.first.run("INSERT INTO payments VALUES (300)")
		f.requireRefusal("store-1")
		f.first.requireResult("SELECT sum(id) FROM payments", "301")
		names, err := f.GetDisk("store-1").List("/data/replaced")
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(names), "region-"+f.first.run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'payments'")+"-")
	})
}

func TestSurvivorOfTwoStoresServesRegionThatWasGainingVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
		f.waitForVoterCount(2)
		f.Network.SetDelay(func(_, _ string) time.Duration { return 10 * time.Millisecond })
		f.AddStore()
		f.WaitUntil("a region is gaining a voter", func() bool {
			return slices.ContainsFunc(f.ListRegions(), func(region *routing.Region) bool { return region.Route.Region.HasUnfinishedChange() })
		})
		f.Crash("store-2")
		time.Sleep(7 * time.Second)
		_, err := f.Abandon("store-2")
		require.NoError(t, err)
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY)")
	})
}
