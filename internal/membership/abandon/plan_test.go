package abandon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Node 9 is abandoned. Each replica has the ID of its node.
const lostNode = 9

func newDescriptor(regionID, epoch uint64, start, end keys.Key, nodeIDs ...uint64) *protocol.RegionDescriptor {
	descriptor := &protocol.RegionDescriptor{RegionId: regionID, Epoch: epoch, StartKey: start, EndKey: end}
	for _, id := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{ReplicaId: id, NodeId: id})
	}
	return descriptor
}

func newResponse(nodeID uint64, replicas ...*protocol.ReplicaSummary) *protocol.ListReplicasResponse {
	return &protocol.ListReplicasResponse{NodeId: nodeID, Replicas: replicas}
}

func newTestInventory(responses ...*protocol.ListReplicasResponse) *inventory {
	return newInventory(responses, func(id protocol.NodeID) bool { return id == lostNode })
}

func TestPlanOfOneRegion(t *testing.T) {
	three, two := newDescriptor(5, 1, keys.Min, keys.Max, 1, 2, lostNode), newDescriptor(5, 1, keys.Min, keys.Max, 1, lostNode)
	running := &protocol.ReplicaSummary{Region: three}
	waiting := &protocol.ReplicaSummary{Region: three, IsRecovering: true, AwaitedNodeIds: []uint64{lostNode}}
	for name, test := range map[string]struct {
		first                                         *protocol.ReplicaSummary
		second                                        *protocol.ListReplicasResponse
		resumes, mayLoseWrites, mayLoseOnCurrentDisks bool
	}{
		"majority runs":          {first: running, second: newResponse(2, running)},
		"one has restarted":      {running, newResponse(2, waiting), true, true, false},
		"one is quarantined":     {running, newResponse(2, &protocol.ReplicaSummary{Region: three, IsStopped: true}), true, true, true},
		"one has missed a split": {running, newResponse(2), true, false, false},
		"one may have lost it":   {running, &protocol.ListReplicasResponse{NodeId: 2, LostRegionIdLimit: 6}, true, true, false},
		"one was removed":        {running, &protocol.ListReplicasResponse{NodeId: 2, MinReplicaIds: map[uint64]uint64{5: 3}}, true, true, true},
		"survivor of two":        {&protocol.ReplicaSummary{Region: two}, newResponse(2), true, false, false},
		"survivor gains a voter": {&protocol.ReplicaSummary{Region: two, PendingRegions: []*protocol.RegionDescriptor{three}}, newResponse(7), true, true, true},
		"halted beside a quorum": {running, newResponse(2, &protocol.ReplicaSummary{Region: three, ResumeEpoch: 100}), true, false, false},
	} {
		current := newTestInventory(newResponse(1, test.first), test.second)
		r := current.regions[0]
		require.Equal(t, test.resumes, current.needsResumption(r), name)
		require.Equal(t, test.mayLoseWrites, current.mayLoseWrites(r, false), name)
		require.Equal(t, test.mayLoseOnCurrentDisks, current.mayLoseWrites(r, true), name)
	}
}

// The region has moved on to abandoned nodes since the disk of node 1 was copied.
func TestRegionWithoutAbandonedVoterResumesIfItIsOutdated(t *testing.T) {
	old := &protocol.ReplicaSummary{Region: newDescriptor(5, 1, keys.Min, keys.Max, 1, 2, 3), IsRecovering: true}
	removed := &protocol.ListReplicasResponse{NodeId: 3, MinReplicaIds: map[uint64]uint64{5: 4}}
	current := newTestInventory(newResponse(1, old), newResponse(2, old), removed)
	require.True(t, current.needsResumption(current.regions[0]))
	current = newTestInventory(newResponse(1, old), newResponse(2, old), newResponse(3))
	require.False(t, current.needsResumption(current.regions[0]))
}

func TestMostRecentLogIsTheSource(t *testing.T) {
	descriptor := newDescriptor(5, 1, keys.Min, keys.Max, 1, 2, lostNode)
	current := newTestInventory(
		newResponse(1, &protocol.ReplicaSummary{Region: descriptor, LastTerm: 7, LastIndex: 20}),
		newResponse(2, &protocol.ReplicaSummary{Region: descriptor, LastTerm: 6, LastIndex: 30}))
	source, resumption := current.regions[0].planResumption()
	require.EqualValues(t, 1, source)
	require.EqualValues(t, 20, resumption.LastIndex)
	require.ElementsMatch(t, []uint64{1, 2}, resumption.ReplicaIds)
}

func TestRegionThatNewerOneOverlapsDoesNotResume(t *testing.T) {
	middle := keys.TablePrefix(100)
	current := newTestInventory(
		newResponse(1, &protocol.ReplicaSummary{Region: newDescriptor(1, 1, keys.Min, keys.Max, 1, lostNode)}),
		newResponse(2, &protocol.ReplicaSummary{Region: newDescriptor(2, 6, middle, keys.Max, 2, 3)}))
	require.Len(t, current.regions, 1)
	require.EqualValues(t, 2, current.regions[0].descriptor.RegionId)
	require.Equal(t, []keys.Span{{Start: keys.Min, End: middle}}, current.findUncoveredSpans())
}

func TestRightRegionWaitsForUndecidedMerge(t *testing.T) {
	middle := keys.TablePrefix(100)
	current := newTestInventory(newResponse(1,
		&protocol.ReplicaSummary{Region: newDescriptor(1, 1, keys.Min, middle, 1, lostNode), MergingRegionId: 2},
		&protocol.ReplicaSummary{Region: newDescriptor(2, 1, middle, keys.Max, 1, lostNode)}))
	require.False(t, current.regions[0].isMergeUndecided)
	require.True(t, current.regions[1].isMergeUndecided)
}

func TestLostSpansCoverWholeTables(t *testing.T) {
	spans := []keys.Span{{Start: append(keys.TablePrefix(100), 7), End: append(keys.TablePrefix(101), 1)}, keys.TableSpan(105)}
	require.Equal(t, []keys.Span{{Start: keys.TablePrefix(100), End: keys.TablePrefix(102)}, keys.TableSpan(105)}, widenToTables(spans))
}
