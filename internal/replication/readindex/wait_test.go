package readindex_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
	"tessel/internal/replication/readindex"
)

const (
	self quorum.MemberSet = 1 << iota
	leader
	follower
	fourth
)

const readTS = 100

// script is a follower in term 2 that has applied index 10, with one wait.
type script struct {
	state   readindex.State
	replica readindex.Replica
	wait    readindex.Wait
}

// startScript begins a data barrier if ownLastIndex is not 0, with a probe to each other member.
func startScript(ownLastIndex uint64, voterCount int) *script {
	region := &protocol.RegionDescriptor{}
	for range voterCount {
		region.Replicas = append(region.Replicas, &protocol.Replica{Role: protocol.ReplicaRole_REPLICA_ROLE_VOTER})
	}
	s := &script{replica: readindex.Replica{Term: 2, Epoch: 1, AppliedIndex: 10, CommitIndex: 10, Self: self, Voters: quorum.NewVoters(region), IsServing: true}}
	s.wait = readindex.NewWait(&s.replica)
	s.wait.AllowComparison(&s.replica, ownLastIndex)
	for range voterCount - 1 {
		s.wait.AddProbe()
	}
	return s
}

func (s *script) acceptAnswer(member quorum.MemberSet, answer readindex.Answer) readindex.Verdict {
	s.wait.AcceptAnswer(&s.replica, member, answer)
	return s.state.Advance(&s.wait, readTS, &s.replica)
}

func (s *script) applyThrough(index uint64) readindex.Verdict {
	s.replica.AppliedIndex, s.replica.CommitIndex = index, index
	return s.state.Advance(&s.wait, readTS, &s.replica)
}

func TestFullBarrierNeedsTheLeadersIndex(t *testing.T) {
	s := startScript(0, 3)
	require.Equal(t, readindex.NeedsAnswers, s.acceptAnswer(follower, readindex.Answer{IsConfirmed: true, LastIndex: 10}))
	require.Equal(t, readindex.NeedsApply, s.acceptAnswer(leader, readindex.Answer{IsConfirmed: true, Index: 12}))
	require.Equal(t, readindex.NeedsApply, s.applyThrough(11))
	require.Equal(t, readindex.Passed, s.applyThrough(12))
	require.True(t, s.state.HasPassed(readTS, readindex.Full))
	require.False(t, s.state.HasPassed(readTS+1, readindex.Data))
	require.False(t, s.state.HasPassed(readTS, readindex.Forced))
}

func TestWaitFailsAfterAChangeOfItsReplica(t *testing.T) {
	for _, change := range []func(*readindex.Replica){
		func(r *readindex.Replica) { r.Term++ }, func(r *readindex.Replica) { r.Epoch++ }, func(r *readindex.Replica) { r.IsServing = false },
	} {
		s := startScript(11, 3)
		change(&s.replica)
		answer := readindex.Answer{IsConfirmed: true, Index: 10, LastIndex: 11, IsSynced: true}
		require.Zero(t, s.wait.InferCommit(&s.replica, follower, answer, 11))
		require.Equal(t, readindex.Failed, s.acceptAnswer(leader, answer))
	}
}

func TestWaitFailsOnceNoAnswerCanHelp(t *testing.T) {
	s := startScript(10, 3)
	require.Equal(t, readindex.NeedsAnswers, s.acceptAnswer(leader, readindex.Answer{}))
	require.Equal(t, readindex.Failed, s.acceptAnswer(follower, readindex.Answer{IsConfirmed: true, LastIndex: 11}))
}

func TestComparisonCoversRowsUntilTheNextEpoch(t *testing.T) {
	s := startScript(10, 3)
	require.Equal(t, readindex.Passed, s.acceptAnswer(follower, readindex.Answer{LastIndex: 9}))
	require.True(t, s.state.HasPassed(readTS, readindex.Data))
	require.False(t, s.state.HasPassed(readTS, readindex.Full))
	s.state.EnterEpoch()
	require.False(t, s.state.HasPassed(readTS, readindex.Data))
}

func TestComparisonTakesTheShorterOfTwoLogs(t *testing.T) {
	s := startScript(10, 3)
	require.Equal(t, readindex.NeedsAnswers, s.acceptAnswer(leader, readindex.Answer{LastIndex: 15}))
	require.Equal(t, readindex.Passed, s.acceptAnswer(follower, readindex.Answer{LastIndex: 10}))
}

func TestFollowersCommitTheirCommonEntries(t *testing.T) {
	s, answer := startScript(12, 3), readindex.Answer{IsConfirmed: true, LastIndex: 12, IsSynced: true}
	require.Equal(t, readindex.NeedsAnswers, s.acceptAnswer(follower, answer))
	require.EqualValues(t, 11, s.wait.InferCommit(&s.replica, follower, answer, 11))
	require.EqualValues(t, 12, s.wait.InferCommit(&s.replica, follower, answer, 13))
	require.Zero(t, s.wait.InferCommit(&s.replica, follower, readindex.Answer{IsConfirmed: true, LastIndex: 12}, 12))
	s.wait.RecordCommit(12)
	require.Equal(t, readindex.NeedsApply, s.applyThrough(11))
	require.Equal(t, readindex.Passed, s.applyThrough(12))
}

func TestTwoOfFourVotersAreNoQuorum(t *testing.T) {
	s, answer := startScript(11, 4), readindex.Answer{IsConfirmed: true, LastIndex: 11, IsSynced: true}
	require.Zero(t, s.wait.InferCommit(&s.replica, follower, answer, 11))
	s.acceptAnswer(follower, answer)
	require.Equal(t, readindex.NeedsAnswers, s.applyThrough(11))
	require.Equal(t, readindex.Passed, s.acceptAnswer(fourth, answer))
}

func TestLowerBoundOfAnEarlierTermDoesNotCount(t *testing.T) {
	var state readindex.State
	generation, isNeeded := state.RequestLowerBound()
	require.True(t, isNeeded)
	state.EnterTerm()
	state.AcceptLowerBound(generation, 50)
	require.False(t, state.HasLowerBound())

	generation, _ = state.RequestLowerBound()
	state.AcceptLowerBound(generation, 60)
	require.True(t, state.HasLowerBound())
	require.EqualValues(t, 61, state.GetMinCommitTS())
	state.AddOrderedEntry(20)
	require.EqualValues(t, 20, state.TakeIndex(readTS, 10))
	require.EqualValues(t, readTS+1, state.GetMinCommitTS())
}
