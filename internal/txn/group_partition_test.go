package txn

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const testRegionCount = 1000

var defaultLimits = GroupLimits{}.applyDefaults()

func encodeRegionKey(regionIndex int) keys.Key {
	return binary.BigEndian.AppendUint32([]byte{1}, uint32(regionIndex))
}

// newTestRoutes returns regions whose leaders take turns among storeCount stores.
func newTestRoutes(storeCount int) *routing.Table {
	routes := &routing.Table{}
	for i := range testRegionCount {
		leader := uint64(i%storeCount + 1)
		routes.Insert(&protocol.RegionRoute{LeaderNodeId: leader, Region: &protocol.RegionDescriptor{
			RegionId: uint64(i + 1), Epoch: 1, StartKey: encodeRegionKey(i), EndKey: encodeRegionKey(i + 1),
			Replicas: []*protocol.Replica{{ReplicaId: 1, NodeId: leader}},
		}})
	}
	return routes
}

// newTestMembers returns members that each insert into four regions of their own.
func newTestMembers(count int) (members []*groupMember) {
	for i := range count {
		member := &groupMember{}
		for regionIndex := 4 * i; regionIndex < 4*(i+1); regionIndex++ {
			member.mutations = append(member.mutations, mvcc.Mutation{Key: encodeRegionKey(regionIndex), MustNotExist: true})
		}
		members = append(members, member)
	}
	return members
}

func TestBatchOnFewStoresStaysOneGroup(t *testing.T) {
	for _, storeCount := range []int{6, 30} {
		require.Len(t, partitionMembers(newTestRoutes(storeCount), newTestMembers(100), defaultLimits.TargetStoreCount), 1, "%d stores", storeCount)
	}
}

func TestBatchOnManyStoresIsCutExceptAtSharedRegions(t *testing.T) {
	members := newTestMembers(100)
	hotMembers := []*groupMember{members[3], members[20], members[41], members[77], members[99]}
	for _, member := range hotMembers {
		member.mutations = append(member.mutations, mvcc.Mutation{Key: encodeRegionKey(testRegionCount - 1), Kind: mvcc.KindIncrement})
	}
	groups := partitionMembers(newTestRoutes(testRegionCount), members, defaultLimits.TargetStoreCount)
	require.ElementsMatch(t, members, slices.Concat(groups...))
	for _, group := range groups {
		if slices.Contains(group, hotMembers[0]) {
			require.ElementsMatch(t, hotMembers, group)
		} else {
			require.LessOrEqual(t, 4*len(group), defaultLimits.TargetStoreCount)
		}
	}
}

func TestPrimaryKeysSpreadAndAvoidTheHotRegion(t *testing.T) {
	const hotKeyCount, drawCount = 30, 1000
	var mutations []mvcc.Mutation
	for i := range hotKeyCount {
		mutations = append(mutations, mvcc.Mutation{Key: append(encodeRegionKey(0), byte(i)), MustNotExist: true})
	}
	for _, member := range newTestMembers(19)[1:] {
		mutations = append(mutations, member.mutations...)
	}
	routes, counts := newTestRoutes(6), map[protocol.RegionID]int{}
	for range drawCount {
		counts[routes.Find(choosePrimaryKey(routes, mutations)).ID]++
	}
	require.Greater(t, len(counts), 60)
	require.Less(t, counts[1], drawCount/20)
}
