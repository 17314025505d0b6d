package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// The local replica is on node 1. Each replica has the ID of its node.
const localNode, nodeB, nodeC, nodeD protocol.NodeID = 1, 2, 3, 4

func newVoterRegion(epoch uint64, voters ...protocol.NodeID) *protocol.RegionDescriptor {
	region := &protocol.RegionDescriptor{Epoch: epoch}
	for _, node := range voters {
		region.Replicas = append(region.Replicas, &protocol.Replica{ReplicaId: uint64(node), NodeId: uint64(node)})
	}
	return region
}

// recoveryScript drives a recovery whose replica is in term 5, with a log that ends at index 10.
type recoveryScript struct {
	*recovery
	input    recoveryInput
	isSilent map[protocol.NodeID]bool
}

func newRecoveryScript(exemptNodeIDs ...uint64) *recoveryScript {
	s := &recoveryScript{recovery: newRecovery(localNode, &protocol.RecoveryState{ExemptNodeIds: exemptNodeIDs}), isSilent: map[protocol.NodeID]bool{}}
	s.input = recoveryInput{region: newVoterRegion(1, localNode, nodeB, nodeC), term: 5, last: logPosition{5, 10}, isLive: func(node protocol.NodeID) bool { return !s.isSilent[node] }}
	return s
}

// addLog adds the report of a node whose log ends at lastIndex in term 5, and returns it for changes.
func (s *recoveryScript) addLog(node protocol.NodeID, lastIndex uint64, region *protocol.RegionDescriptor) *protocol.LogPositionReport {
	report := &protocol.LogPositionReport{Term: 5, LastTerm: 5, LastIndex: lastIndex, Region: region}
	s.addReport(node, report)
	return report
}

func (s *recoveryScript) evaluate() adoptedTerm { return s.advance(s.input) }

func TestWaitsForEveryVoterAndAdoptsHighestTerm(t *testing.T) {
	s := newRecoveryScript()
	s.isSilent[nodeB] = true
	s.addLog(nodeC, 10, nil)
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeB}, s.listAwaited())
	require.Equal(t, []protocol.NodeID{nodeB}, s.listNodesToAsk(s.input))
	require.False(t, s.mayVoteFor(logPosition{9, 99}))

	s.isSilent[nodeB] = false
	report := s.addLog(nodeB, 12, s.input.region)
	report.Term, report.IsLeader = 7, true
	require.Equal(t, adoptedTerm{term: 7, leader: s.input.region.FindReplica(nodeB)}, s.evaluate())
	require.Zero(t, s.evaluate())
	require.Empty(t, s.listAwaited())
	require.False(t, s.mayVoteFor(logPosition{5, 11}))
	require.True(t, s.mayVoteFor(logPosition{5, 12}))
	require.True(t, s.mayVoteFor(logPosition{6, 11}))
	require.True(t, s.mayHaveApplied(logPosition{5, 12}))
	require.False(t, s.mayHaveApplied(logPosition{5, 13}))
}

func TestNeedsNeitherExemptVoterNorLearner(t *testing.T) {
	s := newRecoveryScript(uint64(nodeB))
	s.input.region = newVoterRegion(1, localNode, nodeB, nodeC, nodeD)
	s.input.region.FindReplica(nodeD).Role = protocol.ReplicaRole_REPLICA_ROLE_LEARNER
	s.addLog(nodeC, 10, nil)
	s.addLog(nodeD, 20, nil)
	require.Equal(t, adoptedTerm{term: 5}, s.evaluate())
	require.True(t, s.mayVoteFor(s.input.last))
}

func TestAsksVotersOfNewestDescriptor(t *testing.T) {
	s := newRecoveryScript()
	s.addLog(nodeB, 10, nil)
	s.addReport(nodeC, &protocol.LogPositionReport{MinReplicaId: uint64(nodeC) + 1})
	require.Zero(t, s.evaluate(), "the removal of a voter shows that a newer descriptor exists")
	require.Equal(t, []protocol.NodeID{nodeB, nodeC}, s.listNodesToAsk(s.input))

	s.addLog(nodeB, 14, newVoterRegion(5, localNode, nodeB, nodeD))
	require.Zero(t, s.evaluate())
	s.addReport(nodeD, &protocol.LogPositionReport{IsProvisional: true})
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeD}, s.listNodesToAsk(s.input))
	s.addLog(nodeD, 15, nil)
	require.NotZero(t, s.evaluate())
	require.False(t, s.mayVoteFor(logPosition{5, 14}))
}

func TestOnlyLaterReportLowersLogEnd(t *testing.T) {
	for name, addLaterReport := range map[string]func(*recoveryScript){
		"the entry was overwritten": func(s *recoveryScript) { s.addLog(nodeB, 10, nil) },
		"the holder was demoted":    func(s *recoveryScript) { s.addLog(nodeB, 12, newVoterRegion(5, localNode, nodeC, nodeD)) },
	} {
		s := newRecoveryScript()
		s.addLog(nodeB, 12, nil)
		s.addLog(nodeC, 10, nil)
		s.evaluate()
		s.isSilent[nodeB] = true
		s.evaluate()
		require.False(t, s.mayVoteFor(s.input.last), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.listAwaited(), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.listNodesToAsk(s.input), name)
		addLaterReport(s)
		require.Zero(t, s.evaluate(), name)
		require.True(t, s.mayVoteFor(s.input.last), name)
	}
}

func TestHaltedReplicaWaitsForResumeEpoch(t *testing.T) {
	s := newRecoveryScript()
	s.state.ResumeEpoch = 100
	s.addLog(nodeB, 10, nil)
	s.addLog(nodeC, 10, newVoterRegion(99, localNode, nodeC))
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeC}, s.listNodesToAsk(s.input))
	s.addLog(nodeC, 11, newVoterRegion(100, localNode, nodeC))
	require.NotZero(t, s.evaluate())
	require.False(t, s.mayVoteFor(s.input.last))
}

func TestSilentVoterWhoseLogSurvivesIsNotAwaited(t *testing.T) {
	s := newRecoveryScript()
	s.isSilent[nodeB] = true
	s.addLog(nodeB, 12, nil)
	s.addLog(nodeC, 12, nil)
	require.Equal(t, adoptedTerm{term: 5}, s.evaluate())
	require.Empty(t, s.listAwaited())
}

func TestFindProof(t *testing.T) {
	fenced := []uint64{2, 3}
	newState := func(hasShutdownMarker bool) *protocol.HostState {
		return &protocol.HostState{Incarnation: 1, RunId: 7, SyncCount: 100, HasShutdownMarker: hasShutdownMarker, FencedNodeIds: fenced}
	}
	for name, c := range map[string]struct {
		stored           *protocol.HostState
		syncCounter      syncCounterState
		isCounterChecked bool
		expected         startProof
	}{
		"new disk":                         {&protocol.HostState{}, syncCounterState{}, true, startProof{isComplete: true}},
		"disk of release 0.1.0":            {&protocol.HostState{Incarnation: 1}, syncCounterState{}, true, startProof{}},
		"process crash":                    {newState(false), syncCounterState{7, 100}, false, startProof{isComplete: true}},
		"crash before the write":           {newState(false), syncCounterState{7, 99}, false, startProof{isComplete: true}},
		"old disk":                         {newState(false), syncCounterState{7, 101}, true, startProof{fencedNodeIDs: fenced}},
		"disk of another run":              {newState(false), syncCounterState{8, 1}, false, startProof{}},
		"store with a shutdown marker":     {newState(true), syncCounterState{}, true, startProof{isComplete: true, fencedNodeIDs: fenced}},
		"meta node with a shutdown marker": {newState(true), syncCounterState{}, false, startProof{}},
	} {
		require.Equal(t, c.expected, findProof(c.stored, c.syncCounter, c.isCounterChecked), name)
	}
}

func TestUnfinishedRecoveryKeepsOnlyCommonExemptions(t *testing.T) {
	unfinished, proof := &protocol.RecoveryState{ExemptNodeIds: []uint64{3, 4}}, startProof{fencedNodeIDs: []uint64{2, 3}}
	require.Equal(t, []uint64{2, 3}, proof.deriveRecoveryState(nil).ExemptNodeIds)
	require.Equal(t, []uint64{3}, proof.deriveRecoveryState(unfinished).ExemptNodeIds)
	proof.isComplete = true
	require.Nil(t, proof.deriveRecoveryState(nil))
	require.Same(t, unfinished, proof.deriveRecoveryState(unfinished))
}
