package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/replication/ticks"
	"tessel/internal/timeouts"
)

// pair is a node with one peer, with which it shares a region.
type pair struct {
	node   Node
	peer   Peer
	sample Sample
}

// advance runs count ticks, and returns the verdict of the last.
func (p *pair) advance(count int) (verdict Verdict) {
	for range count {
		p.sample.Now++
		p.sample.Due = time.Unix(0, int64(p.sample.Now)*int64(ticks.Interval))
		round := p.node.Advance(p.sample)
		verdict = p.peer.Check(&round, true)
	}
	return verdict
}

func (p *pair) receive(incarnation uint64, isUsable bool) {
	p.peer.RecordHeartbeat(&protocol.PeerHeartbeat{Incarnation: incarnation, IsUsable: isUsable}, p.sample.Now, 0)
}

func TestTimeoutsAreOrdered(t *testing.T) {
	require.Less(t, slowSyncTicks+successorTicks, DiskStallTicks, "busy regions leave before the whole node fails")
}

func TestSilentPeerIsSuspectedAndToldSo(t *testing.T) {
	var p pair
	p.advance(timeouts.SuspicionTicks)
	require.False(t, p.peer.IsSuspected())
	verdict := p.advance(1)
	require.True(t, verdict.HasChanged && p.peer.IsSuspected())
	require.False(t, verdict.Heartbeat.IsUsable, "the heartbeat leaves at once")

	p.receive(1, false)
	p.advance(1)
	require.True(t, p.peer.IsSuspected(), "the peer does not hear this node")
	p.receive(2, true)
	verdict = p.advance(1)
	require.True(t, verdict.HasChanged && verdict.HasRestarted && verdict.Heartbeat.IsUsable)
}

func TestFencedPeerStaysSuspectedUntilHostEndsFence(t *testing.T) {
	var p pair
	p.advance(timeouts.FenceTicks)
	require.False(t, p.peer.NeedsFence())
	p.advance(1)
	require.True(t, p.peer.NeedsFence())
	p.peer.IsFenced.Store(true)
	p.receive(1, true)
	p.advance(1)
	require.False(t, p.peer.NeedsFence())
	require.True(t, p.peer.IsSuspected())
	p.peer.IsFenced.Store(false)
	require.True(t, p.advance(1).HasChanged)
}

func TestPeerWithoutSharedRegionIsMonitoredOnlyOnRequest(t *testing.T) {
	var peer Peer
	check := func(now ticks.Tick) Verdict {
		return peer.Check(&Round{now: now, timeout: timeouts.SuspicionTicks, SendsHeartbeats: true}, false)
	}
	require.Nil(t, check(1).Heartbeat)
	peer.RecordHeartbeat(&protocol.PeerHeartbeat{ExpectsHeartbeats: true, IsUsable: true}, 1, 0)
	require.False(t, check(2).Heartbeat.ExpectsHeartbeats)
	require.Nil(t, check(1+ReplyTicks).Heartbeat)
	peer.Watch(100)
	require.True(t, check(101).Heartbeat.ExpectsHeartbeats)
}

func TestSuspicionTimeoutGrowsWithSaturationButNotAfterPause(t *testing.T) {
	var node Node
	require.EqualValues(t, timeouts.SuspicionTicks, node.updateTimeout(time.Minute))
	require.EqualValues(t, timeouts.SuspicionTicks, node.updateTimeout(0))
	node.updateTimeout(ticks.Interval)
	require.EqualValues(t, timeouts.SuspicionTicks+8, node.updateTimeout(ticks.Interval))
	for range 100 {
		node.updateTimeout(0)
	}
	require.EqualValues(t, timeouts.SuspicionTicks, node.updateTimeout(0))
}

func TestSlowDiskIsAnnouncedAtOnceAndStalledOneIsUnusable(t *testing.T) {
	p := pair{sample: Sample{SyncTicks: slowSyncTicks + 1}}
	heartbeat := p.advance(1).Heartbeat
	require.True(t, heartbeat.IsDiskSlow && heartbeat.IsUsable)
	require.False(t, p.node.IsSuccessorDue(p.sample.Now+successorTicks-1))
	require.True(t, p.node.IsSuccessorDue(p.sample.Now+successorTicks))
	p.sample.SyncTicks = DiskStallTicks + 1
	require.False(t, p.advance(1).Heartbeat.IsUsable)
}

func TestLinkIsSlowOnlyFarAboveLatencyOfPeers(t *testing.T) {
	for peerLatency, expected := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: false} {
		link := Link{roundTrip: 150 * time.Millisecond, peerLatency: peerLatency}
		p := pair{sample: Sample{Links: []Link{link, link}}}
		p.advance(slowLatencyTicks)
		require.Equal(t, expected, p.node.IsLinkSlow())
		p.sample.Links = nil
		p.advance(SlowLatencyHoldTicks - 1)
		require.Equal(t, expected, p.node.IsLinkSlow())
		p.advance(1)
		require.False(t, p.node.IsLinkSlow())
	}
}
