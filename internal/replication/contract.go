package replication

// This file declares the API ahead of its implementation, and is replaced by it.

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const pending = "replication: implementation pending"

// Host runs the replicas of one node.
type Host struct{}

// Replica is a handle to a local replica. After a removal or a snapshot it rejects all requests.
type Replica struct{}

// Open loads the replicas in config.Engine, registers the handlers on config.Server and starts the workers.
func Open(config Config) (*Host, error) { panic(pending) }

// Close stops the host and fails the requests in flight. The caller closes the engine afterwards.
func (h *Host) Close() { panic(pending) }

// Bootstrap creates this node's replica of a cluster's first region. Every initial voter calls it with
// the same descriptor. It does nothing if the node holds or has held the region.
func (h *Host) Bootstrap(region *protocol.RegionDescriptor) error { panic(pending) }

// GetReplica returns the local replica of the region, or nil.
func (h *Host) GetReplica(regionID protocol.RegionID) *Replica { panic(pending) }

// FindReplica returns the local replica that contains key, or nil.
func (h *Host) FindReplica(key keys.Key) *Replica { panic(pending) }

// FindReplicas returns the local replicas that overlap span, in key order.
func (h *Host) FindReplicas(span keys.Span) []*Replica { panic(pending) }

// FindRoutes returns the routes of the local replicas that overlap span, for a protocol.RegionError.
func (h *Host) FindRoutes(span keys.Span) []*protocol.RegionRoute { panic(pending) }

// Status is the state of a replica at one moment.
type Status struct {
	Region *protocol.RegionDescriptor
	// LeaderNodeID is 0 if the leader is unknown or its node is suspected.
	LeaderNodeID protocol.NodeID
	Term         uint64
	IsLeader     bool
	IsFrozen     bool
	// IsRemoved means that this handle is obsolete. After a snapshot, GetReplica returns its successor.
	IsRemoved    bool
	AppliedIndex uint64
	Attributes   Attributes
}

// Route returns the descriptor with the leader hint.
func (s Status) Route() *protocol.RegionRoute { panic(pending) }

// Status returns the replica's current state.
func (r *Replica) Status() Status { panic(pending) }

// Region returns the replica's current descriptor, without locking.
func (r *Replica) Region() *protocol.RegionDescriptor { panic(pending) }

// Machine returns the replica's state machine.
func (r *Replica) Machine() RegionMachine { panic(pending) }

// Changes receives a value when TakeChanges has something to return. It is for one consumer.
func (h *Host) Changes() <-chan struct{} { panic(pending) }

// TakeChanges returns the status of each replica that, since the last call, was loaded, created or
// removed, or changed its descriptor or leader, or changed its size by more than a sixteenth.
func (h *Host) TakeChanges() []Status { panic(pending) }

// Proposal is a command for a region that this node leads.
type Proposal struct {
	RegionID protocol.RegionID
	Epoch    protocol.Epoch
	Data     []byte
	// NeedsCommitTimestamp asks for Command.MinCommitTimestamp.
	NeedsCommitTimestamp bool
}

// Result is the outcome of a proposal. Err is nil, a *RejectionError or ErrOutcomeUnknown.
type Result struct {
	// Value is what RegionMachine.Apply returned on this node.
	Value any
	Err   error
}

// Submit proposes without waiting. It calls done exactly once, within a bounded time, possibly before
// it returns. done must not block, and must not call the host.
func (h *Host) Submit(proposal Proposal, done func(Result)) { panic(pending) }

// Propose proposes and waits until the command is applied on this node, or until ctx ends.
func (h *Host) Propose(ctx context.Context, proposal Proposal) (any, error) { panic(pending) }

// ProposeAll is Propose for many proposals at once. The results are in the order of proposals.
func (h *Host) ProposeAll(ctx context.Context, proposals []Proposal) []Result { panic(pending) }

// Read is a read of one replica at one epoch.
type Read struct {
	Replica *Replica
	// Region is the descriptor that the read expects.
	Region *protocol.RegionDescriptor
	// Err is a *RejectionError once PassBarrier or Capture has rejected the read. Both skip such reads.
	Err error
	// Attributes and AppliedIndex are set by Capture.
	Attributes   Attributes
	AppliedIndex uint64
}

// NewReads returns a read of each replica at its current epoch.
func NewReads(replicas []*Replica) []Read { panic(pending) }

// BarrierOptions modifies PassBarrier.
type BarrierOptions struct {
	// IgnoreSafeTimestamp asks the leaders even if a replica has passed a barrier at readTS before.
	IgnoreSafeTimestamp bool
}

// PassBarrier waits until each replica may serve reads at readTS, which the oracle must have issued.
// It sets Err on the reads that did not pass within a bounded time.
func (h *Host) PassBarrier(ctx context.Context, readTS protocol.Timestamp, reads []Read, options BarrierOptions) {
	panic(pending)
}

// Capture rejects the reads whose replica has changed its epoch, is frozen or was removed, and calls
// capture while none of the others is between committing a batch and publishing it. capture takes an
// engine snapshot or iterator and the machines' published state. It must be quick and must not block.
// reads may be in any order and may repeat a replica.
func (h *Host) Capture(reads []Read, capture func()) { panic(pending) }

// ConfirmLeadership returns the term in which this node leads the region, confirmed by a quorum after
// the call began. The replica has then applied all commands of earlier terms and all acknowledged ones.
func (h *Host) ConfirmLeadership(ctx context.Context, regionID protocol.RegionID) (term uint64, err error) {
	panic(pending)
}

// SplitPoint describes one new region of a split.
type SplitPoint struct {
	// Key is the new region's start key.
	Key      keys.Key
	RegionID protocol.RegionID
	// SizeBytes is the new region's approximate size. If it is 0 in all points, the size is divided evenly.
	SizeBytes int64
}

// Split cuts a region that this node leads at ascending points, in one log entry. The leftmost part
// keeps the region's ID. This node leads all parts. It returns their descriptors in key order.
func (h *Host) Split(
	ctx context.Context, regionID protocol.RegionID, epoch protocol.Epoch, points []SplitPoint,
) ([]*protocol.RegionDescriptor, error) {
	panic(pending)
}

// Merge extends a region that this node leads over its right neighbor, whose replicas must be on the
// same nodes. The neighbor may have any leader. It returns the merged descriptor.
func (h *Host) Merge(
	ctx context.Context, leftID protocol.RegionID, leftEpoch protocol.Epoch, rightID protocol.RegionID,
) (*protocol.RegionDescriptor, error) {
	panic(pending)
}

// MoveReplica replaces the replica on node source by one on node target, in a region that this node
// leads. Either may be 0, to only add or only remove a voter. It first completes or undoes what an
// interrupted move left, which is all that it does if both are 0. If source is this node, it transfers
// the leadership and returns a NOT_LEADER rejection: repeat the call on the new leader.
func (h *Host) MoveReplica(
	ctx context.Context, regionID protocol.RegionID, source, target protocol.NodeID,
) (*protocol.RegionDescriptor, error) {
	panic(pending)
}

// TransferLeader makes the voter on node target the leader, and waits until this node sees it lead.
func (h *Host) TransferLeader(ctx context.Context, regionID protocol.RegionID, target protocol.NodeID) error {
	panic(pending)
}

// RemoveStaleReplicas destroys the local replicas that current, a descriptor that some replica has
// applied, proves to be removed from their region or merged away. It is safe with any such descriptor.
func (h *Host) RemoveStaleReplicas(ctx context.Context, current *protocol.RegionDescriptor) error {
	panic(pending)
}
