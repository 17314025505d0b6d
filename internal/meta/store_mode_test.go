package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/protocol"
)

func TestDecommissionComparesMachinesWithinTheirZone(t *testing.T) {
	// A name starts with the zone and the machine of its store.
	decommissionFirst := func(names ...string) error {
		s := newTestState()
		for i, name := range names {
			s.applyHeartbeat(&protocol.HeartbeatRequest{Node: &protocol.Node{
				NodeId: uint64(i + 1), Role: protocol.NodeRole_NODE_ROLE_STORE, Name: name, Address: name + ":1", Zone: name[:1], Machine: name[1:2],
			}})
		}
		return s.applyStoreMode(&protocol.SetStoreModeRequest{Name: names[0], Mode: protocol.StoreMode_STORE_MODE_DECOMMISSION})
	}
	require.ErrorContains(t, decommissionFirst("a1", "a2x", "a2y", "b1"), "share a machine")
	require.NoError(t, decommissionFirst("a2", "a1", "b1", "c1"))
}

func TestStoreOfALostZoneCanBeDecommissioned(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1294", "last active store of the zone") {
		return
	}
	s := newTestState()
	for i, name := range []string{"a1", "b1", "b2", "c1", "c2"} {
		s.applyHeartbeat(&protocol.HeartbeatRequest{Node: &protocol.Node{
			NodeId: uint64(i + 1), Role: protocol.NodeRole_NODE_ROLE_STORE, Name: name, Address: name + ":1", Zone: name[:1], Machine: name,
		}})
	}
	s.fingerprints[1] = 1 // The store has replicas.
	s.applyNodeUpdates(&protocol.UpdateNodesCommand{SilentNodeIds: []uint64{1}, DownNodeIds: []uint64{1}})
	require.NoError(t, s.applyStoreMode(&protocol.SetStoreModeRequest{Name: "a1", Mode: protocol.StoreMode_STORE_MODE_DECOMMISSION}))
}
