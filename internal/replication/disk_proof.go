package replication

import (
	"context"
	"encoding/binary"
	"errors"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/recovery"
	"tessel/internal/storage"
)

// openDisk reads what the last run has proven.
func (h *Host) openDisk() (proof recovery.Proof, err error) {
	config := &h.config
	h.disk, proof, err = recovery.OpenDisk(recovery.DiskConfig{
		NodeID: config.NodeID, Engine: config.Engine, SyncCounter: config.SyncCounter, FirstNewRegionID: config.FirstNewRegionID,
		IsCounterChecked: config.RecordDiskCounter != nil && !config.IsCounterUnverified, Logger: config.Logger,
	})
	return proof, err
}

// MayHaveLostCommits reports whether the node has started without a proof, or has seen a region enter a new timeline,
// since SetMayHaveLostCommits(false). The other voters then vouch for the entries only if one of them has a current disk.
func (h *Host) MayHaveLostCommits() bool { return h.disk.MayHaveLostCommits() }

// SetMayHaveLostCommits is durable with the next sync.
func (h *Host) SetMayHaveLostCommits(mayHaveLost bool) { h.disk.SetMayHaveLostCommits(mayHaveLost) }

// A sync counter shows only that the disk has all of one run. A later run may have used a copy of the disk on another
// machine. A store's disk counter reveals that. For a meta node, the voters that such a run had to ask remember it.

func makePeerIncarnationKey(nodeID protocol.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{layout.HostPrefix, layout.PeerIncarnationTag}, uint64(nodeID))
}

// recordPeerIncarnation durably records the incarnation of a node that has asked for reports.
func (h *Host) recordPeerIncarnation(ctx context.Context, nodeID protocol.NodeID, incarnation uint64) error {
	if h.config.RecordDiskCounter != nil {
		return nil
	}
	_, recorded, err := ReadIncarnations(h.config.Engine, nodeID)
	if err != nil || recorded >= incarnation {
		return err
	}
	h.logWriter.write(func(w *logWriter) {
		putRecord(w.batch, makePeerIncarnationKey(nodeID), &protocol.HostState{Incarnation: incarnation})
	}, logCompletion{})
	return h.logWriter.sync(ctx)
}

// ReadIncarnations returns the number of starts that engine has had, and the highest such number with which the
// node peerID has asked it for reports. A disk is old if a peer has recorded more starts than it has had.
func ReadIncarnations(engine *storage.Engine, peerID protocol.NodeID) (own, recorded uint64, err error) {
	ownState, peerState := &protocol.HostState{}, &protocol.HostState{}
	_, ownErr := storage.ReadRecord(engine, layout.MakeHostStateKey(), ownState)
	_, peerErr := storage.ReadRecord(engine, makePeerIncarnationKey(peerID), peerState)
	return ownState.Incarnation, peerState.Incarnation, errors.Join(ownErr, peerErr)
}

// GetHighestTimestamp returns a timestamp at or above that of each read of this run, and of each proposal that the node has
// acknowledged. A meta group that has lost its state continues above it.
func (h *Host) GetHighestTimestamp() protocol.Timestamp { return h.disk.GetHighestTimestamp() }

// ReadHighestTimestamp returns GetHighestTimestamp of the last host on engine, as of its last sync.
func ReadHighestTimestamp(engine *storage.Engine) (protocol.Timestamp, error) {
	state := &protocol.HostState{}
	_, err := storage.ReadRecord(engine, layout.MakeHostStateKey(), state)
	return protocol.Timestamp(state.HighestTimestamp), err
}
