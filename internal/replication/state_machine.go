package replication

import (
	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// StateMachine is the replicated data of all regions on a node.
type StateMachine interface {
	// EngineSpans returns the disjoint engine key ranges that hold the data of span, in the same
	// number and order for every span. Disjoint spans must have disjoint engine ranges, all at or
	// above storage.MinStateMachinePrefix. Snapshots copy these ranges, and the removal of a replica clears them.
	EngineSpans(span keys.Span) []keys.Span
	// Load builds the in-memory state of a replica from the engine: at Open, at Bootstrap and after
	// a snapshot. Calls for different replicas may be concurrent.
	Load(region *protocol.RegionDescriptor, machineState []byte) (RegionMachine, error)
}

// RegionMachine is the state machine of one replica. The host never calls two of its methods at once.
// An error from any of them means that the engine failed, and stops the process.
type RegionMachine interface {
	// Apply executes a committed command, deterministically, and returns the result for its proposer.
	// The host has checked the command's epoch, and that the region is not frozen.
	Apply(batch *ApplyBatch, command Command) (result any, err error)
	// FinishBatch follows the last call of Apply for a batch, which may hold many entries. It adds the writes that Apply has deferred.
	FinishBatch(batch *ApplyBatch) error
	// Publish is called after each batch is committed to the engine, and makes the batch's in-memory
	// effects visible. No Host.Capture of this replica runs between the commit and Publish.
	Publish()
	// Split narrows the machine to regions[0], and returns the machines of regions[1:].
	// Publish is then called on all of them. The batch holds no earlier commands.
	Split(batch *ApplyBatch, regions []*protocol.RegionDescriptor) ([]RegionMachine, error)
	// Merge widens the machine to merged, taking over the state of right, which gets no further call.
	// The batch holds no earlier commands.
	Merge(batch *ApplyBatch, merged *protocol.RegionDescriptor, right RegionMachine) error
	// Discard is the last call before the replica's data is deleted or replaced by a snapshot.
	// It is not called when the host closes.
	Discard() error
}

// ApplyBatch collects the effects of consecutive commands of one region. They become visible and
// durable atomically with the applied index.
type ApplyBatch struct {
	// Batch is indexed, so it reads its own writes on top of the engine.
	*pebble.Batch
	Region *protocol.RegionDescriptor
	// Attributes may be changed by Apply.
	Attributes Attributes
}

// Command is a committed proposal.
type Command struct {
	// Data is immutable, and the state machine may retain it.
	Data []byte
	// File has the content of Proposal.File.
	File storage.DurableFile
	// Index is the log index of the command. Several commands may share one.
	Index uint64
	// MinCommitTimestamp is the region's max_read_ts + 1 at the moment when the command got its log
	// position. It is 0 unless Proposal.NeedsCommitTimestamp was set.
	MinCommitTimestamp protocol.Timestamp
}

// Attributes is replicated state of a region that belongs to no key. It survives restarts and travels
// in snapshots. A split copies the timestamps and divides the size; a merge takes the higher
// timestamps, intersects the histories and adds the sizes.
type Attributes struct {
	GCSafePoint protocol.Timestamp
	// SnapshotTimestamps is immutable. It has the timestamps below GCSafePoint that are still readable, in ascending order.
	SnapshotTimestamps []uint64
	OutcomeHorizon     protocol.Timestamp
	// SizeBytes is approximate.
	SizeBytes int64
	// MachineState is immutable, and is passed to StateMachine.Load. Replicas may have different ones
	// for the same logical state. A split or a merge empties it.
	MachineState []byte
}

// GetHistory returns the timestamps at which the region is readable.
func (a *Attributes) GetHistory() protocol.History {
	return protocol.History{SafePoint: a.GCSafePoint, SnapshotTimestamps: a.SnapshotTimestamps}
}

// RestrictHistory makes the region unreadable at the timestamps that history lacks.
func (a *Attributes) RestrictHistory(history protocol.History) {
	history = history.Intersect(a.GetHistory())
	a.GCSafePoint, a.SnapshotTimestamps = history.SafePoint, history.SnapshotTimestamps
}
