package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func newSpan(start, end byte) keys.Span { return keys.Span{Start: keys.Key{start}, End: keys.Key{end}} }

func newRoute(id, epoch uint64, span keys.Span, nodeIDs ...uint64) *protocol.RegionRoute {
	descriptor := &protocol.RegionDescriptor{RegionId: id, Epoch: epoch, StartKey: span.Start, EndKey: span.End}
	for _, nodeID := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{ReplicaId: nodeID, NodeId: nodeID})
	}
	return &protocol.RegionRoute{Region: descriptor}
}

func withLeader(route *protocol.RegionRoute, leader, term uint64) *protocol.RegionRoute {
	return &protocol.RegionRoute{Region: route.Region, LeaderNodeId: leader, LeaderTerm: term}
}

// listOwners returns the region ID of each piece of span, with 0 for a gap.
func listOwners(table *routing.Table, span keys.Span) []protocol.RegionID {
	var ids []protocol.RegionID
	for _, region := range table.Cut(span) {
		if ids = append(ids, 0); region != nil {
			ids[len(ids)-1] = region.ID
		}
	}
	return ids
}

func TestDelayedDescriptorDoesNotReplaceNewerOnes(t *testing.T) {
	var table routing.Table
	parent, left, right := newRoute(1, 1, newSpan(0, 9)), newRoute(1, 2, newSpan(0, 5)), newRoute(2, 2, newSpan(5, 9))
	for _, route := range []*protocol.RegionRoute{left, right, parent, withLeader(parent, 7, 9)} {
		table.Insert(route)
	}
	require.Equal(t, []protocol.RegionID{1, 2}, listOwners(&table, newSpan(0, 9)))

	_, removed := table.Insert(newRoute(1, 3, newSpan(0, 9)))
	require.Len(t, removed, 2)
	inserted, _ := table.Insert(right)
	require.Nil(t, inserted)
	require.Equal(t, []protocol.RegionID{1}, listOwners(&table, newSpan(0, 9)))
}

func TestCutReportsUnreportedChildAsGap(t *testing.T) {
	var table routing.Table
	table.Insert(newRoute(1, 1, keys.FullSpan()))
	table.Insert(newRoute(1, 2, keys.Span{Start: keys.Min, End: keys.Key{5}}))
	require.Equal(t, []protocol.RegionID{1, 0}, listOwners(&table, keys.FullSpan()))
	require.Nil(t, table.Find(keys.Key{5}))
}

func TestLeaderHintFollowsHighestTerm(t *testing.T) {
	var table routing.Table
	route := newRoute(1, 1, newSpan(0, 9), 1, 2, 3)
	for _, step := range []struct {
		route    *protocol.RegionRoute
		expected protocol.NodeID
	}{
		{withLeader(route, 1, 5), 1},
		{withLeader(route, 2, 4), 1},
		{withLeader(route, 0, 6), 1},
		{withLeader(route, 2, 6), 2},
		{newRoute(1, 2, newSpan(0, 9), 2, 3, 4), 2},
		{withLeader(route, 3, 7), 3},
		{newRoute(1, 3, newSpan(0, 9), 2, 4, 5), 0},
	} {
		table.Insert(step.route)
		require.Equal(t, step.expected, table.Find(keys.Key{1}).Leader)
	}
}

func TestCutAndFindMatchArray(t *testing.T) {
	const keyCount = 24
	drawSpan := func(t *rapid.T) keys.Span {
		start := rapid.ByteRange(0, keyCount-1).Draw(t, "start")
		return newSpan(start, rapid.ByteRange(start+1, keyCount).Draw(t, "end"))
	}
	rapid.Check(t, func(t *rapid.T) {
		var table routing.Table
		var owners [keyCount]*routing.Region
		for i := range rapid.Uint64Range(0, 12).Draw(t, "count") {
			span := drawSpan(t)
			inserted, removed := table.Insert(newRoute(i+1, i+1, span))
			for _, region := range removed {
				clear(owners[region.Span.Start[0]:region.Span.End[0]])
			}
			for key := span.Start[0]; key < span.End[0]; key++ {
				owners[key] = inserted
			}
		}
		span := drawSpan(t)
		next := span.Start[0]
		for piece, region := range table.Cut(span) {
			require.Equal(t, next, piece.Start[0])
			require.False(t, piece.IsEmpty())
			for ; next < piece.End[0]; next++ {
				require.Same(t, owners[next], region)
				require.Same(t, owners[next], table.Find(keys.Key{next}))
			}
		}
		require.Equal(t, span.End[0], next)
	})
}
