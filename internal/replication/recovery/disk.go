package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

// DiskConfig configures OpenDisk. Config in package replication documents the fields.
type DiskConfig struct {
	NodeID           protocol.NodeID
	Engine           *storage.Engine
	SyncCounter      SyncCounterDirectory
	FirstNewRegionID protocol.RegionID
	// IsCounterChecked means that meta, with all its state, has accepted the node's disk counter.
	IsCounterChecked bool
	Logger           *slog.Logger
}

// Disk maintains the records from which the node's next start derives its Proof. It is safe for concurrent use.
// Each change is durable with the next batch that CountSync gets.
type Disk struct {
	config      DiskConfig
	syncCounter *syncCounterFile
	// isRestoreFailing belongs to RestoreSyncCounter.
	isRestoreFailing bool
	// highestTimestamp is copied to state with each sync.
	highestTimestamp atomic.Uint64

	// mutex guards the fields of state that change after OpenDisk.
	mutex sync.Mutex
	state *protocol.HostState
}

func generateRunID() uint64 { return 1 + rand.Uint64()>>1 }

// OpenDisk reads the state of the last run, and derives that of the new one.
func OpenDisk(config DiskConfig) (*Disk, Proof, error) {
	stored := &protocol.HostState{}
	if _, err := storage.ReadRecord(config.Engine, layout.MakeHostStateKey(), stored); err != nil {
		return nil, Proof{}, err
	} else if stored.Incarnation > 0 && (stored.FormatVersion < layout.MinFormatVersion || stored.FormatVersion > layout.FormatVersion) {
		return nil, Proof{}, fmt.Errorf("engine has format version %d, expected %d to %d", stored.FormatVersion, layout.MinFormatVersion, layout.FormatVersion)
	} else if stored.Incarnation > 0 && protocol.NodeID(stored.NodeId) != config.NodeID {
		return nil, Proof{}, fmt.Errorf("engine belongs to node %d", stored.NodeId)
	}
	file, syncCounter, err := openSyncCounterFile(config.SyncCounter, config.NodeID)
	if err != nil {
		config.Logger.Warn("the node cannot copy its sync count to shared memory, so a crash of its process counts as a power loss", "error", err)
	}
	proof := findProof(stored, syncCounter, config.IsCounterChecked)
	state := &protocol.HostState{
		FormatVersion: layout.FormatVersion, NodeId: uint64(config.NodeID), Incarnation: stored.Incarnation + 1, RunId: generateRunID(), SyncCounterRunId: syncCounter.runID,
		FencedNodeIds: proof.fencedNodeIDs, LostRegionIdLimit: max(stored.LostRegionIdLimit, stored.ReportedRegionIdLimit),
		MayHaveLostCommits: stored.MayHaveLostCommits,
	}
	if !proof.isComplete {
		state.MayHaveLostCommits = true
		state.LostRegionIdLimit = max(state.LostRegionIdLimit, cmp.Or(uint64(config.FirstNewRegionID), math.MaxUint64))
		config.Logger.Info("the node has no proof that its disk is current, so its replicas ask the other voters", "fenced_node_ids", proof.fencedNodeIDs)
	}
	disk := &Disk{config: config, syncCounter: file, state: state}
	disk.highestTimestamp.Store(stored.HighestTimestamp)
	return disk, proof, nil
}

// Close releases the sync counter. It accepts nil.
func (d *Disk) Close() {
	if d != nil {
		d.syncCounter.close()
		d.syncCounter = nil
	}
}

// GetIncarnation returns the number of the node's starts.
func (d *Disk) GetIncarnation() uint64 { return d.state.Incarnation }

// CountSync adds the state to a batch that is about to be synced, and returns the count for WriteSyncCounter.
func (d *Disk) CountSync(batch *pebble.Batch) (syncCount uint64, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.SyncCount++
	d.state.HighestTimestamp = d.highestTimestamp.Load()
	return d.state.SyncCount, layout.PutRecord(batch, layout.MakeHostStateKey(), d.state)
}

// WriteSyncCounter must follow the sync, and precede the messages that depend on it.
func (d *Disk) WriteSyncCounter(syncCount uint64) error {
	return d.syncCounter.write(syncCounterState{runID: d.state.RunId, syncCount: syncCount})
}

// RestoreSyncCounter creates the sync counter again if it was deleted. Calls must not overlap.
func (d *Disk) RestoreSyncCounter() {
	isDeleted, err := d.syncCounter.restore()
	if err != nil && !d.isRestoreFailing {
		d.config.Logger.Warn("the node's file in shared memory was deleted, so a crash of its process counts as a power loss", "error", err)
	} else if err == nil && isDeleted {
		d.config.Logger.Warn("the node's file in shared memory was deleted, and has been created again", "path", d.syncCounter.path)
	}
	d.isRestoreFailing = err != nil
}

// Commit syncs and closes batch together with the state. No other sync may be counted meanwhile.
func (d *Disk) Commit(batch *pebble.Batch) error {
	syncCount, err := d.CountSync(batch)
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err = errors.Join(err, batch.Close()); err != nil {
		return err
	}
	return d.WriteSyncCounter(syncCount)
}

// WriteShutdownMarker records that the node, which has stopped all its tasks, promises nothing more.
func (d *Disk) WriteShutdownMarker() error {
	d.updateState(func() { d.state.HasShutdownMarker = true })
	return d.Commit(d.config.Engine.NewBatch())
}

func (d *Disk) updateState(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update()
}

// SetFencedNodes replaces the peers whose messages the node no longer takes.
func (d *Disk) SetFencedNodes(nodeIDs []uint64) {
	d.updateState(func() { d.state.FencedNodeIds = nodeIDs })
}

// MayHaveLostCommits reports whether the node has started without a proof since SetMayHaveLostCommits(false).
func (d *Disk) MayHaveLostCommits() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.MayHaveLostCommits
}

// SetMayHaveLostCommits sets the result of MayHaveLostCommits.
func (d *Disk) SetMayHaveLostCommits(mayHaveLost bool) {
	d.updateState(func() { d.state.MayHaveLostCommits = mayHaveLost })
}

// MayHaveLostReplica reports whether the node may have had a replica of the region on a disk state that was lost.
func (d *Disk) MayHaveLostReplica(regionID protocol.RegionID) bool {
	return uint64(regionID) < d.GetLostRegionIDLimit()
}

// GetLostRegionIDLimit returns the lowest region ID for which MayHaveLostReplica is false.
func (d *Disk) GetLostRegionIDLimit() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.state.LostRegionIdLimit, d.state.ReportedRegionIdLimit)
}

// GetInitialLostRegionIDLimit returns that limit as of the start.
func (d *Disk) GetInitialLostRegionIDLimit() uint64 { return d.state.LostRegionIdLimit }

// RaiseLostRegionIDLimit takes a limit that a peer has reported.
func (d *Disk) RaiseLostRegionIDLimit(limit uint64) {
	d.updateState(func() { d.state.ReportedRegionIdLimit = max(d.state.ReportedRegionIdLimit, limit) })
}

// GetHighestTimestamp returns the highest argument of RaiseHighestTimestamp, also of the synced calls of earlier runs.
func (d *Disk) GetHighestTimestamp() protocol.Timestamp {
	return protocol.Timestamp(d.highestTimestamp.Load())
}

// RaiseHighestTimestamp records that the oracle has issued timestamp.
func (d *Disk) RaiseHighestTimestamp(timestamp protocol.Timestamp) {
	for highest := d.highestTimestamp.Load(); uint64(timestamp) > highest && !d.highestTimestamp.CompareAndSwap(highest, uint64(timestamp)); {
		highest = d.highestTimestamp.Load()
	}
}
