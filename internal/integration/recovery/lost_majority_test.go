package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func waitForVoterCount(f harness.Fixture, voterCount int) {
	f.WaitUntil(fmt.Sprintf("each region has %d voters", voterCount), func() bool {
		regions, err := f.Meta.ListRegions(f.First.T.Context(), keys.FullSpan())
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
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
				f.First.Run("CREATE TABLE payments (id int PRIMARY KEY)")
				f.First.Run("CALL tessel.presplit('payments', 6, '1', '100')")
				waitForVoterCount(f, 2)
				time.Sleep(5 * time.Second)
				f.First.Run("INSERT INTO payments SELECT generate_series(1, 100)")
				f.Crash("store-2")
				if test.losesPower {
					f.Crash("store-1")
					f.Restart("store-1")
				}
				if test.losesDisk {
					f.ReplaceDisk("store-2", vfs.NewCrashableMem())
					f.Restart("store-2")
				}
				f.First.RequireError("SELECT sum(id) FROM payments", sqlerror.SystemError)

				replicaCount, err := f.Abandon("store-2")
				require.NoError(t, err)
				if test.losesPower {
					f.AcceptDataLoss()
				}
				f.First.RequireResult("SELECT sum(id) FROM payments", "5050")
				require.Greater(t, replicaCount, 6)
				f.First.Run("INSERT INTO payments VALUES (1000)")
				f.Crash("store-1")
				f.Restart("store-1")
				f.Second.RequireResult("SELECT sum(id) FROM payments", "6050")

				if !test.losesDisk {
					rejoinAsNewNode(f, "store-2")
				}
				f.AddStore()
				waitForVoterCount(f, 3)
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
				f.Crash("store-1")
				f.Second.RequireResult("SELECT sum(id) FROM payments", "6050")
			})
		})
	}
}

func TestSurvivorOfThreeStoresServesOnlyOnceBothOthersAreAbandoned(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		expected := f.First.Run("SELECT count(*) FROM accounts")
		f.Crash("store-2")
		f.Crash("store-3")
		time.Sleep(5 * time.Second)
		_, err := f.Abandon("store-2")
		require.ErrorContains(t, err, "node store-3 is down too")
		f.First.RequireError("SELECT count(*) FROM accounts", sqlerror.SystemError)
		_, err = f.Abandon("store-2", "store-3")
		require.NoError(t, err)
		f.AcceptDataLoss()
		f.First.RequireResult("SELECT count(*) FROM accounts", expected)
	})
}

func TestSurvivorThatIsAbandonedInTurnSavesItsRows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
		waitForVoterCount(f, 2)
		time.Sleep(time.Second)
		oldDisk := f.CopyDisk("meta-1")
		f.Stop("store-2")
		time.Sleep(7 * time.Second)
		f.AbandonStore("store-2")
		f.First.Run("INSERT INTO payments VALUES (20)")
		f.Stop("store-1")
		f.Crash("meta-1")
		f.ReplaceDisk("meta-1", oldDisk)
		f.CyclePower(f.ListNames("gateway")...)
		f.Restart("meta-1")
		f.Restart("store-2")
		time.Sleep(7 * time.Second)
		f.AbandonStore("store-1")
		f.First = harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("INSERT INTO payments VALUES (300)")
		f.RequireRefusal("store-1")
		f.First.RequireResult("SELECT sum(id) FROM payments", "301")
		names, err := f.GetDisk("store-1").List("/data/replaced")
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(names), "region-"+f.First.Run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'payments'")+"-")
	})
}

func TestSurvivorOfTwoStoresServesRegionThatWasGainingVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 2})
		waitForVoterCount(f, 2)
		f.Network.SetDelay(func(_, _ string) time.Duration { return 10 * time.Millisecond })
		f.AddStore()
		f.WaitUntil("a region is gaining a voter", func() bool {
			return slices.ContainsFunc(f.ListRegions(), func(region *routing.Region) bool { return region.Route.Region.HasUnfinishedChange() })
		})
		f.Crash("store-2")
		time.Sleep(7 * time.Second)
		_, err := f.Abandon("store-2")
		require.NoError(t, err)
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY)")
	})
}
