package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// syncCounterState is the copy of a host's sync count outside its disk. A syncCount of 0 stands for none.
type syncCounterState struct{ runID, syncCount uint64 }

// startProof is what a starting node knows about the writes that its last run had synced.
type startProof struct {
	// isComplete means that the disk has all of them.
	isComplete bool
	// fencedNodeIDs are the nodes that took part in none of the missing ones.
	fencedNodeIDs []uint64
}

// findProof examines the stored state of a host. isCounterChecked tells whether meta has accepted the disk counter.
func findProof(stored *protocol.HostState, syncCounter syncCounterState, isCounterChecked bool) startProof {
	isNew := stored.Incarnation == 0
	// A run that has ended before its first write to the sync counter has promised nothing.
	hasEndedInStart := syncCounter.runID != 0 && syncCounter.runID == stored.SyncCounterRunId && stored.SyncCount == 1
	hasReachedSyncCounter := hasEndedInStart || stored.RunId != 0 && syncCounter.runID == stored.RunId && stored.SyncCount >= syncCounter.syncCount
	if !isCounterChecked {
		return startProof{isComplete: isNew || hasReachedSyncCounter}
	}
	return startProof{isComplete: isNew || hasReachedSyncCounter || stored.HasShutdownMarker, fencedNodeIDs: stored.FencedNodeIds}
}

// deriveRecoveryState returns the state with which a replica starts, or nil if it needs no recovery.
// unfinished is nil unless the replica's last run had not completed one.
func (p startProof) deriveRecoveryState(unfinished *protocol.RecoveryState) *protocol.RecoveryState {
	if p.isComplete {
		return unfinished
	}
	return &protocol.RecoveryState{ResumeEpoch: unfinished.GetResumeEpoch(), ExemptNodeIds: slices.DeleteFunc(slices.Clone(p.fencedNodeIDs), func(id uint64) bool {
		return unfinished != nil && !slices.Contains(unfinished.ExemptNodeIds, id)
	})}
}

// diskProof maintains the records from which the next start derives its startProof.
type diskProof struct {
	// state is written with every group commit. logWriter.mutex guards SyncCount, FencedNodeIds and MayHaveLostCommits.
	state *protocol.HostState
	// syncCounter is nil if the node has none.
	syncCounter vfs.File
	// isRegionIDLimitUnverified means that LostRegionIdLimit may come from a meta group that has lost state.
	isRegionIDLimitUnverified bool
	// reportedRegionIDLimit is the next value of ReportedRegionIdLimit. Its writers hold logWriter.mutex.
	reportedRegionIDLimit atomic.Uint64
}

const syncCounterSize = 16

func makeHostStateKey() []byte { return []byte{hostPrefix, hostStateTag} }

func generateRunID() uint64 { return 1 + rand.Uint64()>>1 }

// load reads the state of the last run, and derives that of the new one.
func (d *diskProof) load(config *Config) (startProof, error) {
	stored := &protocol.HostState{}
	if _, err := storage.ReadRecord(config.Engine, makeHostStateKey(), stored); err != nil {
		return startProof{}, err
	} else if stored.Incarnation > 0 && (stored.FormatVersion < minFormatVersion || stored.FormatVersion > formatVersion) {
		return startProof{}, fmt.Errorf("engine has format version %d, expected %d to %d", stored.FormatVersion, minFormatVersion, formatVersion)
	} else if stored.Incarnation > 0 && protocol.NodeID(stored.NodeId) != config.NodeID {
		return startProof{}, fmt.Errorf("engine belongs to node %d", stored.NodeId)
	}
	syncCounter, err := d.openSyncCounter(config)
	if err != nil {
		d.close()
		config.Logger.Warn("the node cannot copy its sync count to shared memory, so a crash of its process counts as a power loss", "error", err)
	}
	proof := findProof(stored, syncCounter, config.RecordDiskCounter != nil && !config.IsCounterUnverified)
	d.state = &protocol.HostState{
		FormatVersion: formatVersion, NodeId: uint64(config.NodeID), Incarnation: stored.Incarnation + 1, RunId: generateRunID(), SyncCounterRunId: syncCounter.runID,
		FencedNodeIds: proof.fencedNodeIDs, LostRegionIdLimit: max(stored.LostRegionIdLimit, stored.ReportedRegionIdLimit),
		MayHaveLostCommits: stored.MayHaveLostCommits,
	}
	if !proof.isComplete {
		d.state.MayHaveLostCommits = true
		d.state.LostRegionIdLimit = max(d.state.LostRegionIdLimit, cmp.Or(uint64(config.FirstNewRegionID), math.MaxUint64))
		config.Logger.Info("the node has no proof that its disk is current, so its replicas ask the other voters", "fenced_node_ids", proof.fencedNodeIDs)
	}
	return proof, nil
}

func (d *diskProof) openSyncCounter(config *Config) (syncCounter syncCounterState, err error) {
	if config.SyncCounter.FS == nil {
		return syncCounter, nil
	} else if d.syncCounter, err = config.SyncCounter.FS.OpenReadWrite(config.SyncCounter.getPath(config.NodeID), vfs.WriteCategoryUnspecified); err != nil {
		return syncCounter, err
	}
	var content [syncCounterSize]byte
	if _, err := d.syncCounter.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return syncCounter, err
	}
	if content == [syncCounterSize]byte{} {
		binary.BigEndian.PutUint64(content[:], generateRunID())
	}
	// This allocates the file's memory, so that no later write fails.
	_, err = d.syncCounter.WriteAt(content[:], 0)
	return syncCounterState{runID: binary.BigEndian.Uint64(content[:]), syncCount: binary.BigEndian.Uint64(content[8:])}, err
}

// countSync adds the state to a batch that is about to be synced, and returns the count for writeSyncCounter.
func (d *diskProof) countSync(batch *pebble.Batch) (syncCount uint64) {
	d.state.SyncCount++
	d.state.ReportedRegionIdLimit = d.reportedRegionIDLimit.Load()
	putRecord(batch, makeHostStateKey(), d.state)
	return d.state.SyncCount
}

// writeSyncCounter must follow the sync, and precede the messages that depend on it.
func (d *diskProof) writeSyncCounter(syncCount uint64) {
	if d.syncCounter != nil {
		content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, syncCounterSize), d.state.RunId), syncCount)
		_, err := d.syncCounter.WriteAt(content, 0)
		mustSucceed(err, "write the shared-memory sync counter")
	}
}

// commitState syncs batch together with the state, while the log writer does not run.
func (d *diskProof) commitState(batch *pebble.Batch) {
	syncCount := d.countSync(batch)
	commitBatch(batch, pebble.Sync)
	d.writeSyncCounter(syncCount)
}

// writeShutdownMarker records that the host, which has stopped all its tasks, promises nothing more.
func (d *diskProof) writeShutdownMarker(config *Config) {
	if config.RecordDiskCounter == nil {
		return
	}
	d.state.HasShutdownMarker = true
	d.commitState(config.Engine.NewBatch())
}

func (d *diskProof) close() {
	if d.syncCounter != nil {
		_ = d.syncCounter.Close() // The file is in memory.
		d.syncCounter = nil
	}
}

// mayHaveLostReplica reports whether the node may have had a replica of the region on a disk state that was lost.
func (d *diskProof) mayHaveLostReplica(regionID protocol.RegionID) bool {
	return uint64(regionID) < d.getLostRegionIDLimit()
}

func (d *diskProof) getLostRegionIDLimit() uint64 {
	return max(d.state.LostRegionIdLimit, d.reportedRegionIDLimit.Load())
}

// raiseReportedRegionIDLimit is durable with the next sync.
func (h *Host) raiseReportedRegionIDLimit(limit uint64) {
	h.logWriter.mutex.Lock()
	defer h.logWriter.mutex.Unlock()
	h.disk.reportedRegionIDLimit.Store(max(h.disk.reportedRegionIDLimit.Load(), limit))
}

// MayHaveLostCommits reports whether the node has started without a proof, or has seen a region enter a new timeline,
// since SetMayHaveLostCommits(false). The other voters then vouch for the entries only if one of them has a current disk.
func (h *Host) MayHaveLostCommits() bool {
	h.logWriter.mutex.Lock()
	defer h.logWriter.mutex.Unlock()
	return h.disk.state.MayHaveLostCommits
}

// SetMayHaveLostCommits is durable with the next sync.
func (h *Host) SetMayHaveLostCommits(mayHaveLost bool) {
	h.logWriter.mutex.Lock()
	defer h.logWriter.mutex.Unlock()
	h.disk.state.MayHaveLostCommits = mayHaveLost
}

// A sync counter shows only that the disk has all of one run. A later run may have used a copy of the disk on another
// machine. A store's disk counter reveals that. For a meta node, the voters that such a run had to ask remember it.

func makePeerIncarnationKey(nodeID protocol.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{hostPrefix, peerIncarnationTag}, uint64(nodeID))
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
	_, ownErr := storage.ReadRecord(engine, makeHostStateKey(), ownState)
	_, peerErr := storage.ReadRecord(engine, makePeerIncarnationKey(peerID), peerState)
	return ownState.Incarnation, peerState.Incarnation, errors.Join(ownErr, peerErr)
}
