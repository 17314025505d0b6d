package election

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/replication/ticks"
	"tessel/internal/timeouts"
)

const start ticks.Tick = 100

// listCampaigns returns the ticks, counted from start, of the first count campaigns of a replica that gets no answer.
func listCampaigns(state *State, rank int, syncTicks ticks.Tick, count int) (campaigns []ticks.Tick) {
	for turn := (Turn{start, rank}); len(campaigns) < count; turn.Now++ {
		if state.IsCampaignDue(turn, syncTicks) {
			state.BeginCampaign(turn, true)
			campaigns = append(campaigns, turn.Now-start)
		}
	}
	return campaigns
}

func TestVotersTakeTurnsAndBackOff(t *testing.T) {
	require.Equal(t, []ticks.Tick{0, 2, 7, 15}, listCampaigns(&State{}, 0, 0, 4))
	require.Equal(t, []ticks.Tick{1, 4, 10, 19}, listCampaigns(&State{}, 1, 0, 4))
	campaigns := listCampaigns(&State{}, 0, 0, 20)
	require.EqualValues(t, timeouts.PreVoteTicks+maxBackoffTicks, campaigns[19]-campaigns[18])
}

func TestLeaderResetsBackoff(t *testing.T) {
	var state State
	listCampaigns(&state, 0, 0, 1)
	require.False(t, state.HasFailedCampaign())
	listCampaigns(&state, 0, 0, 1)
	require.True(t, state.HasFailedCampaign())
	state.Reset()
	require.Equal(t, []ticks.Tick{0, 2}, listCampaigns(&state, 0, 0, 2))
}

func TestElectionGetsTimeForItsSyncs(t *testing.T) {
	for syncTicks, expected := range map[ticks.Tick]ticks.Tick{0: timeouts.ElectionTicks, 8: 8 * electionSyncCount} {
		var state State
		state.RecordVote(Turn{Now: start})
		require.Equal(t, []ticks.Tick{expected}, listCampaigns(&state, 0, syncTicks, 1))
	}
}

func TestExactlyOneOfTwoRivalsYields(t *testing.T) {
	for regionID, expected := range map[uint64][2]Answer{2: {Ignore, Forward}, 3: {Forward, Ignore}} {
		var answers [2]Answer
		for id := range uint64(2) {
			var state State
			state.BeginCampaign(Turn{Now: start}, true)
			answers[id] = state.Decide(Contest{Now: start, IsRival: true, RegionID: regionID, ReplicaID: id, CandidateID: 1 - id})
		}
		require.Equal(t, expected, answers)
	}
}

func TestReplicaYieldsUnlessCandidateIsBehind(t *testing.T) {
	var state State
	require.Equal(t, Forward, state.Decide(Contest{Now: start}))
	require.Equal(t, []ticks.Tick{timeouts.PreVoteTicks}, listCampaigns(&state, 0, 0, 1))
	require.Equal(t, Forward, state.Decide(Contest{Now: start + timeouts.PreVoteTicks, IsCandidateBehind: true}), "its own campaign is running")
	require.Equal(t, ForwardAndCampaign, state.Decide(Contest{Now: start + 2*timeouts.PreVoteTicks, IsCandidateBehind: true}))
}
