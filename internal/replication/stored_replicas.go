package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

// ReadDescriptor returns the descriptor that the replica in engine has applied, or nil if there is no replica. It needs no Host.
func ReadDescriptor(engine *storage.Engine, regionID protocol.RegionID) (*protocol.RegionDescriptor, error) {
	state := &protocol.RegionState{}
	_, err := storage.ReadRecord(engine, layout.MakeRecordKey(regionID, layout.RegionStateSuffix), state)
	return state.Region, err
}

// ReplayStoredReplicas loads each replica of a disk that will never rejoin its cluster into config.StateMachine, and
// returns their descriptors. It applies their logs up to the first change of a region, committed or not: the last
// acknowledged writes are often only there. Of config, it uses only NodeID, Engine, StateMachine and Logger.
func ReplayStoredReplicas(config Config) (regions []*protocol.RegionDescriptor, err error) {
	h := &Host{config: config, ctx: context.Background(), metrics: newMetrics(nil)}
	storedReplicas, _, err := h.readStoredReplicas()
	if err != nil {
		return nil, err
	}
	h.peers.initialize(h)
	h.changes.initialize()
	for _, stored := range storedReplicas {
		machine, err := config.StateMachine.Load(stored.state.Region, stored.applied.MachineState)
		if err != nil {
			return nil, err
		}
		r := h.newReplica(stored, machine)
		entries := r.readUnappliedEntriesLocked(r.log.GetLastIndex())
		if i := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return decodeAdminEntry(entry) != nil }); i >= 0 {
			entries = entries[:i]
		}
		new(applier).applyEntries(r, entries, nil)
		regions = append(regions, r.Region())
	}
	return regions, nil
}
