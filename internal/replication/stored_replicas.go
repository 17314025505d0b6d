package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
)

// ReadDescriptor returns the descriptor that the replica in engine has applied, or nil if there is no replica. It needs no Host.
func ReadDescriptor(engine *storage.Engine, regionID protocol.RegionID) (*protocol.RegionDescriptor, error) {
	state := &protocol.RegionState{}
	_, err := storage.ReadRecord(engine, layout.MakeRecordKey(regionID, layout.RegionStateSuffix), state)
	return state.Region, err
}

// ReplayStoredReplicas loads the replicas that isNeeded selects, of a disk that will never rejoin its cluster, into config.StateMachine, and
// passes each descriptor to visit. It applies their logs up to the first change of a region, committed or not: the last acknowledged
// writes are often only there. A failure in one region does not affect the others. Of config, it uses only NodeID, Engine, StateMachine and Logger.
func ReplayStoredReplicas(config Config, isNeeded func(*protocol.RegionDescriptor) bool, visit func(*protocol.RegionDescriptor) error) error {
	h := &Host{config: config, ctx: context.Background(), metrics: newMetrics(nil)}
	storedReplicas, _, err := h.readStoredReplicas()
	if err != nil {
		return err
	}
	h.peers.initialize(h)
	h.changes.initialize()
	for _, stored := range storedReplicas {
		if !isNeeded(stored.state.Region) {
			continue
		}
		replayErr := syncutil.RunRecovering(func() error {
			machine, err := config.StateMachine.Load(stored.state.Region, stored.applied.MachineState)
			if err != nil {
				return err
			}
			r := h.newReplica(stored, machine)
			entries := r.readUnappliedEntriesLocked(r.log.GetLastIndex())
			if i := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return decodeAdminEntry(entry) != nil }); i >= 0 {
				entries = entries[:i]
			}
			new(applier).applyEntries(r, entries, nil)
			return visit(r.Region())
		})
		if replayErr != nil {
			err = errors.Join(err, fmt.Errorf("region %d: %w", stored.state.Region.ID(), replayErr))
		}
	}
	return err
}
