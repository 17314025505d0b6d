package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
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
	*Machine
	input    Input
	isSilent map[protocol.NodeID]bool
}

func newRecoveryScript(exemptNodeIDs ...uint64) *recoveryScript {
	s := &recoveryScript{Machine: New(localNode, &protocol.RecoveryState{ExemptNodeIds: exemptNodeIDs}), isSilent: map[protocol.NodeID]bool{}}
	s.input = Input{Region: newVoterRegion(1, localNode, nodeB, nodeC), Term: 5, Last: raftlog.Position{Term: 5, Index: 10}, IsLive: func(node protocol.NodeID) bool { return !s.isSilent[node] }}
	s.input.ListPendingRegions = func() []*protocol.RegionDescriptor { return nil }
	return s
}

// addLog adds the report of a node whose log ends at lastIndex in term 5, and returns it for changes.
func (s *recoveryScript) addLog(node protocol.NodeID, lastIndex uint64, region *protocol.RegionDescriptor) *protocol.LogPositionReport {
	report := &protocol.LogPositionReport{Term: 5, LastTerm: 5, LastIndex: lastIndex, Region: region}
	s.AddReport(node, report)
	return report
}

func (s *recoveryScript) evaluate() AdoptedTerm { return s.Advance(s.input) }

func TestWaitsForEveryVoterAndAdoptsHighestTerm(t *testing.T) {
	s := newRecoveryScript()
	s.isSilent[nodeB] = true
	s.addLog(nodeC, 10, nil)
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited())
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListNodesToAsk(s.input))
	require.False(t, s.MayVoteFor(raftlog.Position{Term: 9, Index: 99}))

	s.isSilent[nodeB] = false
	report := s.addLog(nodeB, 12, s.input.Region)
	report.Term, report.IsLeader = 7, true
	require.Equal(t, AdoptedTerm{Term: 7, Leader: s.input.Region.FindReplica(nodeB)}, s.evaluate())
	require.Zero(t, s.evaluate())
	require.Empty(t, s.ListAwaited())
	require.False(t, s.MayVoteFor(raftlog.Position{Term: 5, Index: 11}))
	require.True(t, s.MayVoteFor(raftlog.Position{Term: 5, Index: 12}))
	require.True(t, s.MayVoteFor(raftlog.Position{Term: 6, Index: 11}))
	require.True(t, s.mayHaveApplied(raftlog.Position{Term: 5, Index: 12}))
	require.False(t, s.mayHaveApplied(raftlog.Position{Term: 5, Index: 13}))
}

func TestNeedsNeitherExemptVoterNorLearner(t *testing.T) {
	s := newRecoveryScript(uint64(nodeB))
	s.input.Region = newVoterRegion(1, localNode, nodeB, nodeC, nodeD)
	s.input.Region.FindReplica(nodeD).Role = protocol.ReplicaRole_REPLICA_ROLE_LEARNER
	s.addLog(nodeC, 10, nil)
	s.addLog(nodeD, 20, nil)
	require.Equal(t, AdoptedTerm{Term: 5}, s.evaluate())
	require.True(t, s.MayVoteFor(s.input.Last))
}

func TestExemptMajorityMustReport(t *testing.T) {
	s := newRecoveryScript(uint64(nodeB), uint64(nodeC))
	s.isSilent[nodeB], s.isSilent[nodeC], s.isSilent[nodeD] = true, true, true
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeB, nodeC}, s.ListAwaited())
	s.addLog(nodeC, 14, newVoterRegion(5, localNode, nodeC, nodeD))
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeD}, s.ListAwaited())
	s.addLog(nodeD, 15, nil)
	require.NotZero(t, s.evaluate())
}

// The learner on node D may have been promoted, and have led with the votes of the local replica and of the fenced node B.
func TestExemptionNeedsReportOfLearnerWithPendingPromotion(t *testing.T) {
	joint := newVoterRegion(2, localNode, nodeB, nodeC, nodeD)
	joint.FindReplica(nodeD).Role = protocol.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	pending := []*protocol.RegionDescriptor{joint}
	for name, addPromotion := range map[string]func(*recoveryScript){
		"in a report": func(s *recoveryScript) { s.reports[nodeC].PendingRegions = pending },
		"in the local log": func(s *recoveryScript) {
			s.input.ListPendingRegions = func() []*protocol.RegionDescriptor { return pending }
		},
	} {
		s := newRecoveryScript(uint64(nodeB))
		s.isSilent[nodeB] = true
		s.input.Region = newVoterRegion(1, localNode, nodeB, nodeC, nodeD)
		s.input.Region.FindReplica(nodeD).Role = protocol.ReplicaRole_REPLICA_ROLE_LEARNER
		s.addLog(nodeC, 10, nil)
		addPromotion(s)
		require.Zero(t, s.evaluate(), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited(), name)
		s.AddReport(nodeD, &protocol.LogPositionReport{MinReplicaId: uint64(nodeD) + 1})
		require.Zero(t, s.evaluate(), name)
		s.addLog(nodeD, 10, nil)
		require.NotZero(t, s.evaluate(), name)
	}
}

func TestAsksVotersOfNewestDescriptor(t *testing.T) {
	s := newRecoveryScript()
	s.addLog(nodeB, 10, nil)
	s.AddReport(nodeC, &protocol.LogPositionReport{MinReplicaId: uint64(nodeC) + 1})
	require.Zero(t, s.evaluate(), "the removal of a voter shows that a newer descriptor exists")
	require.Equal(t, []protocol.NodeID{nodeB, nodeC}, s.ListNodesToAsk(s.input))

	s.addLog(nodeB, 14, newVoterRegion(5, localNode, nodeB, nodeD))
	require.Zero(t, s.evaluate())
	s.AddReport(nodeD, &protocol.LogPositionReport{IsProvisional: true})
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeD}, s.ListNodesToAsk(s.input))
	s.addLog(nodeD, 15, nil)
	require.NotZero(t, s.evaluate())
	require.False(t, s.MayVoteFor(raftlog.Position{Term: 5, Index: 14}))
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
		require.False(t, s.MayVoteFor(s.input.Last), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited(), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.ListNodesToAsk(s.input), name)
		addLaterReport(s)
		require.Zero(t, s.evaluate(), name)
		require.True(t, s.MayVoteFor(s.input.Last), name)
	}
}

func TestHaltedReplicaWaitsForResumeEpoch(t *testing.T) {
	s := newRecoveryScript()
	s.state.ResumeEpoch = 100
	s.addLog(nodeB, 10, nil)
	s.addLog(nodeC, 10, newVoterRegion(99, localNode, nodeC))
	require.Zero(t, s.evaluate())
	require.Equal(t, []protocol.NodeID{nodeC}, s.ListNodesToAsk(s.input))
	s.addLog(nodeC, 11, newVoterRegion(100, localNode, nodeC))
	require.NotZero(t, s.evaluate())
	require.False(t, s.MayVoteFor(s.input.Last))
}

func TestSilentVoterWhoseLogSurvivesIsNotAwaited(t *testing.T) {
	s := newRecoveryScript()
	s.isSilent[nodeB] = true
	s.addLog(nodeB, 12, nil)
	s.addLog(nodeC, 12, nil)
	require.Equal(t, AdoptedTerm{Term: 5}, s.evaluate())
	require.Empty(t, s.ListAwaited())
}

func TestAsksAgainAfterMessageFromLaterEpoch(t *testing.T) {
	s := newRecoveryScript()
	s.addLog(nodeC, 10, s.input.Region)
	s.NoteEpoch(1)
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListNodesToAsk(s.input))
	s.NoteEpoch(2)
	require.Equal(t, []protocol.NodeID{nodeB, nodeC}, s.ListNodesToAsk(s.input))
	s.addLog(nodeC, 11, newVoterRegion(2, localNode, nodeC))
	require.NotZero(t, s.evaluate())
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
		expected         Proof
	}{
		"new disk":                         {&protocol.HostState{}, syncCounterState{}, true, Proof{isComplete: true}},
		"disk of release 0.1.0":            {&protocol.HostState{Incarnation: 1}, syncCounterState{}, true, Proof{}},
		"process crash":                    {newState(false), syncCounterState{7, 100}, false, Proof{isComplete: true}},
		"crash before the write":           {newState(false), syncCounterState{7, 99}, false, Proof{isComplete: true}},
		"old disk":                         {newState(false), syncCounterState{7, 101}, true, Proof{fencedNodeIDs: fenced}},
		"disk of another run":              {newState(false), syncCounterState{8, 1}, false, Proof{}},
		"store with a shutdown marker":     {newState(true), syncCounterState{}, true, Proof{isComplete: true, fencedNodeIDs: fenced}},
		"meta node with a shutdown marker": {newState(true), syncCounterState{}, false, Proof{}},
	} {
		require.Equal(t, c.expected, findProof(c.stored, c.syncCounter, c.isCounterChecked), name)
	}
}

func TestUnfinishedRecoveryKeepsOnlyCommonExemptions(t *testing.T) {
	unfinished, proof := &protocol.RecoveryState{ExemptNodeIds: []uint64{3, 4}}, Proof{fencedNodeIDs: []uint64{2, 3}}
	require.Equal(t, []uint64{2, 3}, proof.DeriveState(nil).ExemptNodeIds)
	require.Equal(t, []uint64{3}, proof.DeriveState(unfinished).ExemptNodeIds)
	proof.isComplete = true
	require.Nil(t, proof.DeriveState(nil))
	require.Same(t, unfinished, proof.DeriveState(unfinished))
}
