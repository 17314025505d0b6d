package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// The local replica is on node 1. Each replica has the ID of its node.
const self, nodeB, nodeC, nodeD protocol.NodeID = 1, 2, 3, 4

func newRegion(epoch uint64, voters ...protocol.NodeID) *protocol.RegionDescriptor {
	region := &protocol.RegionDescriptor{Epoch: epoch}
	for _, node := range voters {
		region.Replicas = append(region.Replicas, &protocol.Replica{ReplicaId: uint64(node), NodeId: uint64(node)})
	}
	return region
}

// script drives a recovery whose replica is in term 5, with a log that ends at index 10.
type script struct {
	*Recovery
	input  Input
	states map[protocol.NodeID]PeerState
}

func newScript(exemptNodeIDs ...uint64) *script {
	s := &script{Recovery: New(self, &protocol.RecoveryState{ExemptNodeIds: exemptNodeIDs}), states: map[protocol.NodeID]PeerState{}}
	s.input = Input{Region: newRegion(1, self, nodeB, nodeC), Term: 5, Last: Position{5, 10}, GetPeerState: func(node protocol.NodeID) PeerState { return s.states[node] }}
	return s
}

// addLog adds the report of a node whose log ends at lastIndex in term 5, and returns it for changes.
func (s *script) addLog(node protocol.NodeID, lastIndex uint64, region *protocol.RegionDescriptor) *protocol.LogPositionReport {
	report := &protocol.LogPositionReport{Term: 5, LastTerm: 5, LastIndex: lastIndex, CommitTerm: 5, CommitIndex: 10, Region: region}
	s.AddReport(node, report)
	return report
}

func (s *script) advance() Adoption { return s.Advance(s.input) }

func TestWaitsForEveryVoterAndAdoptsHighestTerm(t *testing.T) {
	s := newScript()
	s.states[nodeB] = Silent
	s.addLog(nodeC, 10, nil)
	require.Zero(t, s.advance())
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited())
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListNodesToAsk(s.input))
	require.False(t, s.MayVoteFor(Position{9, 99}))

	s.states[nodeB] = Live
	report := s.addLog(nodeB, 12, s.input.Region)
	report.Term, report.IsLeader = 7, true
	require.Equal(t, Adoption{Term: 7, Leader: s.input.Region.FindReplica(nodeB)}, s.advance())
	require.Zero(t, s.advance())
	require.Empty(t, s.ListAwaited())
	require.False(t, s.MayVoteFor(Position{5, 11}))
	require.True(t, s.MayVoteFor(Position{5, 12}))
	require.True(t, s.HasRegained(Position{6, 11}))
	require.True(t, s.MayHaveApplied(Position{5, 12}))
	require.False(t, s.MayHaveApplied(Position{5, 13}))
}

func TestNeedsNeitherExemptVoterNorLearner(t *testing.T) {
	s := newScript(uint64(nodeB))
	s.input.Region = newRegion(1, self, nodeB, nodeC, nodeD)
	s.input.Region.FindReplica(nodeD).Role = protocol.ReplicaRole_REPLICA_ROLE_LEARNER
	s.addLog(nodeC, 10, nil)
	s.addLog(nodeD, 20, nil)
	require.Equal(t, Adoption{Term: 5}, s.advance())
	require.True(t, s.HasRegained(s.input.Last))
}

func TestAsksVotersOfNewestDescriptor(t *testing.T) {
	s := newScript()
	s.addLog(nodeB, 10, nil)
	s.AddReport(nodeC, &protocol.LogPositionReport{MinReplicaId: uint64(nodeC) + 1})
	require.Zero(t, s.advance(), "the removal of a voter shows that a newer descriptor exists")
	require.Equal(t, []protocol.NodeID{nodeB, nodeC}, s.ListNodesToAsk(s.input))

	s.addLog(nodeB, 14, newRegion(5, self, nodeB, nodeD))
	require.Zero(t, s.advance())
	s.AddReport(nodeD, &protocol.LogPositionReport{IsProvisional: true})
	require.Zero(t, s.advance())
	require.Equal(t, []protocol.NodeID{nodeD}, s.ListNodesToAsk(s.input))
	s.addLog(nodeD, 15, nil)
	require.NotZero(t, s.advance())
	require.False(t, s.MayVoteFor(Position{5, 14}))
}

func TestOnlyLaterReportLowersLogEnd(t *testing.T) {
	for name, addLaterReport := range map[string]func(*script){
		"the entry was overwritten": func(s *script) { s.addLog(nodeB, 10, nil) },
		"the holder was demoted":    func(s *script) { s.addLog(nodeB, 12, newRegion(5, self, nodeC, nodeD)) },
	} {
		s := newScript()
		s.addLog(nodeB, 12, nil)
		s.addLog(nodeC, 10, nil)
		s.advance()
		s.states[nodeB] = Silent
		s.advance()
		require.False(t, s.MayVoteFor(s.input.Last), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited(), name)
		require.Equal(t, []protocol.NodeID{nodeB}, s.ListNodesToAsk(s.input), name)
		addLaterReport(s)
		require.Zero(t, s.advance(), name)
		require.True(t, s.MayVoteFor(s.input.Last), name)
	}
}

func TestSkippedVoterStartsOneNewTimeline(t *testing.T) {
	for _, state := range []PeerState{Replaced, Abandoned} {
		s := newScript()
		s.states[nodeB] = state
		require.Zero(t, s.advance())
		s.addLog(nodeC, 10, nil)
		term := s.advance().Term
		require.EqualValues(t, 1, GetTimeline(term))
		require.Zero(t, s.advance())
		require.True(t, s.MayVoteFor(s.input.Last))
		require.False(t, s.HasRegained(s.input.Last))
		require.True(t, s.HasRegained(Position{term + 1, 11}))
	}
}

func TestOnlyOperatorDropsReportedCommit(t *testing.T) {
	s := newScript()
	s.addLog(nodeB, 13, nil).CommitIndex = 12
	s.addLog(nodeC, 10, nil)
	s.advance()
	s.states[nodeB] = Replaced
	require.EqualValues(t, 1, GetTimeline(s.advance().Term))
	require.True(t, s.MayVoteFor(Position{5, 12}))
	require.False(t, s.MayVoteFor(s.input.Last))
	require.Equal(t, []protocol.NodeID{nodeB}, s.ListAwaited())
	s.states[nodeB] = Abandoned
	s.advance()
	require.True(t, s.MayVoteFor(s.input.Last))
}

func TestLostVoterWhoseLogSurvivesStartsNoTimeline(t *testing.T) {
	s := newScript()
	s.states[nodeB] = Replaced
	s.addLog(nodeB, 12, nil)
	s.addLog(nodeC, 12, nil)
	require.Equal(t, Adoption{Term: 5}, s.advance())
}

func TestFindProof(t *testing.T) {
	fenced := []uint64{2, 3}
	newState := func(isSealed bool) *protocol.HostState {
		return &protocol.HostState{Incarnation: 1, RunId: 7, SyncCount: 100, IsSealed: isSealed, FencedNodeIds: fenced}
	}
	for name, c := range map[string]struct {
		stored           *protocol.HostState
		mirror           Mirror
		isCounterChecked bool
		expected         Proof
	}{
		"new disk":               {&protocol.HostState{}, Mirror{}, true, Proof{IsComplete: true}},
		"disk of release 0.1.0":  {&protocol.HostState{Incarnation: 1}, Mirror{}, true, Proof{}},
		"process crash":          {newState(false), Mirror{7, 100}, false, Proof{IsComplete: true}},
		"crash before the write": {newState(false), Mirror{7, 99}, false, Proof{IsComplete: true}},
		"old disk":               {newState(false), Mirror{7, 101}, true, Proof{FencedNodeIDs: fenced}},
		"disk of another run":    {newState(false), Mirror{8, 1}, false, Proof{}},
		"sealed store":           {newState(true), Mirror{}, true, Proof{IsComplete: true, FencedNodeIDs: fenced}},
		"sealed meta node":       {newState(true), Mirror{}, false, Proof{}},
	} {
		require.Equal(t, c.expected, FindProof(c.stored, c.mirror, c.isCounterChecked), name)
	}
}

func TestUnfinishedRecoveryKeepsOnlyCommonExemptions(t *testing.T) {
	unfinished, proof := &protocol.RecoveryState{ExemptNodeIds: []uint64{3, 4}}, Proof{FencedNodeIDs: []uint64{2, 3}}
	require.Equal(t, []uint64{2, 3}, proof.DeriveState(nil).ExemptNodeIds)
	require.Equal(t, []uint64{3}, proof.DeriveState(unfinished).ExemptNodeIds)
	proof.IsComplete = true
	require.Nil(t, proof.DeriveState(nil))
	require.Same(t, unfinished, proof.DeriveState(unfinished))
}
