package meta

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func newTestState() *state {
	created := newState(1<<20, new(sync.Map))
	created.writer = recordWriter{batch: new(pebble.Batch)}
	return created
}

func TestGatewaysOnClonedMachinesKeepTheirHolds(t *testing.T) {
	const heldTimestamp = 100
	s := newTestState()
	for range 2 {
		for id, held := range []uint64{heldTimestamp, 0} {
			node := &protocol.Node{NodeId: uint64(id + 1), Role: protocol.NodeRole_NODE_ROLE_GATEWAY, Name: "gateway", Address: "127.0.0.1:7432"}
			s.applyHeartbeat(&protocol.HeartbeatRequest{Node: node, HeldTimestamp: held})
			s.applySafePoint(2 * heldTimestamp)
			require.Less(t, s.gc.SafePoint, uint64(heldTimestamp))
		}
	}
	require.True(t, s.nodes[1].Node.IsLive && s.nodes[2].Node.IsLive)
}

func TestTwoStartsFromOneOldStateUseDifferentVersionsAndRegionIDs(t *testing.T) {
	const firstStartMicroseconds, minuteMicroseconds = 1e15, 60e6
	start := func(nowMicroseconds uint64) *protocol.ClusterRecord {
		s, store := newTestState(), &protocol.Node{NodeId: 1, Role: protocol.NodeRole_NODE_ROLE_STORE, Address: "store:1"}
		s.applyHeartbeat(&protocol.HeartbeatRequest{Node: store, DiskCounter: 10, ReceiveTimeMicroseconds: nowMicroseconds})
		return s.cluster
	}
	first, second := start(firstStartMicroseconds), start(firstStartMicroseconds+minuteMicroseconds)
	require.GreaterOrEqual(t, second.LastRegionId, first.LastRegionId+minuteMicroseconds)
	require.GreaterOrEqual(t, second.LastVersion, first.LastVersion+minuteMicroseconds)
}
