package gateway_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

// abandonOnStore makes only the replicas of storeName resume without store-2.
func (f fixture) abandonOnStore(storeName string) {
	_, err := protocol.AbandonPeer.Call(f.first.t.Context(), f.Transport, storeName+":7000", &protocol.AbandonPeerRequest{Peer: "store-2:7000"})
	require.NoError(f.first.t, err)
}

// getCatalogTimeline returns the timeline of a store's replica of the first region.
func (f fixture) getCatalogTimeline(storeName string) uint64 {
	request := &protocol.FindKeyOwnerRequest{Key: keys.Min}
	for _, store := range *f.Meta.GetDirectory() {
		if store.Name == storeName {
			request.ToNodeId = store.NodeId
		}
	}
	response, err := protocol.FindKeyOwner.Call(f.first.t.Context(), f.Transport, storeName+":7000", request)
	require.NoError(f.first.t, err)
	return response.Region.GetEpoch() >> protocol.TimelineBits
}

// The moved region learns only of the timeline that store-3 has started, and store-1 then starts a later one.
func TestMovedRegionSharesNoTimelineWithAdvancingFork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove([]string{"store-1", "store-2"}, f.ListNames("gateway"))
		oldNames := []string{"store-1", "store-3"}
		f.Network.Partition(oldNames, []string{"meta-1"})
		f.Network.Partition([]string{"store-1"}, downNames)
		f.abandonOnStore("store-3")
		time.Sleep(200 * time.Millisecond)
		f.cyclePower(downNames...)
		time.Sleep(time.Second)
		f.Network.Partition(oldNames, downNames)
		f.abandonOnStore("store-1")
		time.Sleep(10 * time.Second)
		require.NotZero(t, f.getCatalogTimeline(downNames[0]))
		require.NotEqual(t, f.getCatalogTimeline("store-1"), f.getCatalogTimeline(downNames[0]))
		f.Network.Heal()
		f.first = client{f.Connect("gateway-1"), t}
		f.requireMovedHistory(downNames[0])
	})
}

// Only the leader of the resumed catalog applies its first entry. The moved region then returns to the follower's store.
func TestMovedRegionSupersedesForkBeforeItReturnsToOldStore(t *testing.T) {
	for name, isolationDuration := range map[string]time.Duration{"follower exists": 0, "follower is removed": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				oldNames := []string{"store-1", "store-3"}
				downNames := f.restoreDisksFromBeforeMove(oldNames, f.ListNames("gateway"))
				f.Network.Partition(oldNames, []string{"meta-1"})
				f.Network.SetDelay(func(source, destination string) time.Duration {
					if slices.Contains(oldNames, source) && slices.Contains(oldNames, destination) {
						return 40 * time.Millisecond
					}
					return 0
				})
				for _, name := range oldNames {
					f.abandonOnStore(name)
				}
				leaderIndex := -1
				for deadline := time.Now().Add(time.Minute); leaderIndex < 0; time.Sleep(5 * time.Millisecond) {
					require.True(t, time.Now().Before(deadline), "the catalog has not resumed")
					leaderIndex = slices.IndexFunc(oldNames, func(name string) bool { return f.getCatalogTimeline(name) != 0 })
				}
				leaderName, followerName := oldNames[leaderIndex], oldNames[1-leaderIndex]
				f.Crash(leaderName)
				f.Network.Heal()
				require.Zero(t, f.getCatalogTimeline(followerName))

				f.Network.Partition([]string{followerName}, append(downNames, "store-2"))
				f.cyclePower(append(downNames, "store-2")...)
				time.Sleep(isolationDuration)
				f.Network.Heal()
				f.first = client{f.Connect("gateway-1"), t}
				f.first.run("CALL tessel.start_decommission('" + downNames[0] + "')")
				f.waitForState(downNames[0], "decommissioned")
				f.Restart(leaderName)
				f.requireMovedHistory(downNames[1])
			})
		})
	}
}
