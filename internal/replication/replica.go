package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/kernel"
	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
	"tessel/internal/replication/raftlog"
	"tessel/internal/replication/recovery"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
)

const (
	maxAppendSize       = 1 << 20
	maxInflightAppends  = 256
	maxInflightSize     = 8 << 20
	maxUncommittedSize  = 32 << 20
	maxApplySize        = 4 << 20
	leaderTransferTicks = 5
)

// Replica is a handle to a local replica. After a removal or a snapshot it rejects all requests.
//
// Locks are taken in the order ownership, viewMutex, mutex; ownerships of several replicas in key order.
// The host's own mutexes come last.
type Replica struct {
	// A scan touches thousands of replicas once, so the fields that a read uses are adjacent.

	regionID  protocol.RegionID
	replicaID protocol.ReplicaID
	// sequence is unique among the handles of a host.
	sequence uint64
	machine  RegionMachine
	// region is state.Region, for readers that hold no lock.
	region atomic.Pointer[protocol.RegionDescriptor]

	// viewMutex is held exclusively from the commit of a batch until its publication.
	viewMutex sync.RWMutex
	mutex     sync.Mutex

	// Writing these requires all three locks, so any one of them allows reading.
	state        *protocol.RegionState // Immutable.
	epoch        protocol.Epoch        // A copy from state.
	appliedIndex uint64
	attributes   Attributes
	isFrozen     bool // A copy from state.
	isStopped    bool

	// These are guarded by mutex.

	// self is the local member.
	self   quorum.MemberSet
	voters quorum.Voters
	// term, vote, commitIndex, role and leader are as of Raft's last Ready. No message that the replica
	// has sent reveals a later state.
	term, vote, commitIndex uint64
	role                    raft.StateType
	leader                  *member // nil if unknown.
	// recovery is nil unless the replica may lack entries or votes that it has promised.
	recovery *recovery.Machine
	// members are those of state.Region, in the same order.
	members []*member
	reads   readState
	// termStartIndex is the index of an entry of the current term, on the leader.
	termStartIndex uint64

	raft *raft.RawNode
	log  raftlog.Log
	// outsider is the last sender that is in a newer descriptor than state.Region.
	outsider *member
	// pendingWriteCount is the number of writes in the log writer whose completion was not processed.
	pendingWriteCount int
	// lastAcknowledgement is the term and the index of the last response to an append since a heartbeat.
	lastAcknowledgement raftlog.Position
	// deferredAcknowledgement is sent once its index is applied. It may be nil.
	deferredAcknowledgement *raftpb.Message
	catchUp                 catchUpState
	background              backgroundState
	// promptCommitIndex is, on a leader, the last entry whose commit notice must not be withheld.
	promptCommitIndex uint64
	// truncationIndex is the index through which no member is expected to need the log.
	truncationIndex uint64
	// reportedSize is attributes.SizeBytes as of the last change that was reported.
	reportedSize int64
	// progressed is closed after the replica is next processed. It is nil if nobody waits.
	progressed chan struct{}
	// isAdminRunning is true during a move or a merge that this node coordinates.
	isAdminRunning   bool
	isRemovalStarted bool
	proposals        proposalQueue
	backlog          applyBacklog
	timers           timers
	election         election

	// These need no lock of the replica.

	host *Host
	// journalStart is the sequence of the first journal record that may hold entries of this replica.
	journalStart raftlog.Sequence
	// ownership is held by the worker that processes the replica, or by whoever destroys it.
	ownership       syncutil.Semaphore
	schedulingState atomic.Int32
	inbox           inbox
	isQuarantined   atomic.Bool
	// unappliedSize is the replica's part of Host.appendBacklogSize, apart from its inbox and its log writes. Writing it needs mutex.
	unappliedSize atomic.Int64
	// droppedIndex ends the last append that the backlog has excluded.
	droppedIndex atomic.Uint64
	// areRowsSaved needs the ownership.
	areRowsSaved bool
}

// newReplica returns a replica that is inactive until start.
func (h *Host) newReplica(stored *storedReplica, machine RegionMachine) *Replica {
	r := &Replica{
		host:         h,
		regionID:     stored.state.Region.ID(),
		replicaID:    protocol.ReplicaID(stored.vote.ReplicaId),
		machine:      machine,
		sequence:     h.replicaCount.Add(1),
		ownership:    syncutil.NewSemaphore(1),
		appliedIndex: stored.applied.AppliedIndex,
		attributes: Attributes{
			GCSafePoint:        protocol.Timestamp(stored.applied.GcSafePoint),
			SnapshotTimestamps: stored.applied.SnapshotTimestamps,
			OutcomeHorizon:     protocol.Timestamp(stored.applied.OutcomeHorizon),
			SizeBytes:          stored.applied.SizeBytes,
			MachineState:       stored.applied.MachineState,
		},
		reportedSize: stored.applied.SizeBytes,
		log:          stored.log,
		journalStart: raftlog.Sequence(stored.vote.JournalStart),
		term:         stored.vote.Term,
		vote:         stored.vote.Vote,
		commitIndex:  max(stored.vote.CommitIndex, stored.applied.AppliedIndex),
		recovery:     recovery.New(h.config.NodeID, stored.vote.Recovery),
		areRowsSaved: stored.vote.IsQuarantined,
	}
	r.inbox.backlogSize = &h.appendBacklogSize
	h.originID.CompareAndSwap(nil, new(stored.state.Region.OriginId))
	r.isQuarantined.Store(stored.vote.IsQuarantined)
	r.setStateLocked(stored.state)
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(r.replicaID),
		// Only leaders are ticked: to send a heartbeat, or to time out a transfer.
		HeartbeatTick:             1,
		ElectionTick:              leaderTransferTicks,
		Storage:                   (*raftStorage)(r),
		Applied:                   r.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendSize,
		MaxCommittedSizePerReady:  maxApplySize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightSize,
		// CheckQuorum is off: it counts ticks, so acceptVoteRequestLocked uses node liveness instead.
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{storage.Logger{Destination: h.config.Logger}},
	})
	mustSucceed(err, "create a Raft group")
	return r
}

// start activates a replica that is in the host's index.
func (r *Replica) start() {
	r.mutex.Lock()
	r.wakeLocked()
	r.mutex.Unlock()
	r.host.changes.add(r)
	r.schedule()
}

// stop makes the replica reject all requests and ignore all messages. The caller has the ownership.
func (r *Replica) stop() {
	r.viewMutex.Lock()
	defer r.viewMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	r.host.termStamps.invalidate(r.regionID)
	r.isStopped = true
	r.role, r.leader = raft.StateFollower, nil
	r.inbox.close()
	r.chargeUnappliedEntriesLocked()
	r.proposals.rejectQueued(newNotFoundError(r.regionID))
	r.proposals.abandonAppended(neverTick)
	r.reads.failWaits()
	r.notifyProgressLocked()
	countMembers(r.members, -1)
}

func (r *Replica) setStateLocked(state *protocol.RegionState) {
	if state.Region != r.state.GetRegion() {
		r.region.Store(state.Region)
		r.setMembersLocked(state.Region)
		r.reads.EnterEpoch()
		r.reads.confirmation = stampedConfirmation{}
	}
	r.state, r.epoch, r.isFrozen = state, protocol.Epoch(state.Region.Epoch), state.IsFrozen
}

// prefetchReadState starts to load the fields that a barrier and a capture use.
func (r *Replica) prefetchReadState() {
	kernel.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Offsetof(r.termStartIndex)))
}

// isLeader requires mutex.
func (r *Replica) isLeader() bool { return r.role == raft.StateLeader }

// checkServing returns the rejection of a read or a write at epoch, or nil. It requires any one lock.
func (r *Replica) checkServing(epoch protocol.Epoch) error {
	err := r.checkEpoch(epoch)
	if err == nil && r.isFrozen {
		return newUnavailableError(r.regionID, "frozen for a merge")
	}
	return err
}

// checkEpoch is checkServing for a read that a freeze does not affect.
func (r *Replica) checkEpoch(epoch protocol.Epoch) error {
	if r.isStopped {
		return newNotFoundError(r.regionID)
	} else if epoch != r.epoch {
		return newStaleEpochError(r.state.Region, epoch)
	}
	return nil
}

// Status is the state of a replica at one moment.
type Status struct {
	Region *protocol.RegionDescriptor
	// LeaderNodeID is 0 if the leader is unknown or its node is suspected.
	LeaderNodeID protocol.NodeID
	Term         uint64
	IsLeader     bool
	IsFrozen     bool
	// IsRecovering means that the replica has restarted, and counts in no quorum yet.
	IsRecovering bool
	// WaitReason is empty unless the replica cannot vote before an unreachable node returns.
	WaitReason string
	// IsRemoved means that this handle is obsolete. After a snapshot, GetReplica returns its successor.
	IsRemoved    bool
	AppliedIndex uint64
	Attributes   Attributes
}

// Route returns the descriptor with the leader hint.
func (s Status) Route() *protocol.RegionRoute {
	return &protocol.RegionRoute{Region: s.Region, LeaderNodeId: uint64(s.LeaderNodeID), LeaderTerm: s.Term, WaitReason: s.WaitReason}
}

// Status returns the replica's current state.
func (r *Replica) Status() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getStatusLocked()
}

func (r *Replica) getStatusLocked() Status {
	status := Status{
		Region:       r.state.Region,
		Term:         r.term,
		IsLeader:     r.isLeader(),
		IsFrozen:     r.state.IsFrozen,
		IsRecovering: !r.isStopped && r.recovery.IsWaiting(),
		WaitReason:   r.describeWaitLocked(),
		IsRemoved:    r.isStopped,
		AppliedIndex: r.appliedIndex,
		Attributes:   r.attributes,
	}
	if r.leader != nil && r.leader.peer.isLive() {
		status.LeaderNodeID = r.leader.nodeID
	}
	return status
}

// IsActiveLeader reports whether the replica leads and can commit. A leader keeps its role while it is cut
// off, or while its disk is slow and nothing is proposed.
func (r *Replica) IsActiveLeader() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isActiveLeaderLocked()
}

func (r *Replica) isActiveLeaderLocked() bool {
	return r.isLeader() && r.hasLiveQuorumLocked() && !r.isDiskStragglerLocked(nil)
}

// GetLeadership returns the current descriptor, and the term of an active leader, or otherwise 0.
func (r *Replica) GetLeadership() (region *protocol.RegionDescriptor, term uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.yieldIfSlowLocked(); r.isStopped || !r.isActiveLeaderLocked() {
		return r.state.Region, 0
	}
	return r.state.Region, r.term
}

// IsCampaigning reports whether the replica is about to lead or to follow.
func (r *Replica) IsCampaigning() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isStopped && r.isCampaigningLocked() && r.hasLiveQuorumLocked()
}

func (r *Replica) isCampaigningLocked() bool {
	return !r.isLeader() && (r.role == raft.StateCandidate || r.election.isDesignated)
}

// WaitForCampaign returns once IsCampaigning is false, the replica has stopped, or ctx has ended.
func (r *Replica) WaitForCampaign(ctx context.Context) {
	if r.IsCampaigning() {
		_ = r.waitUntil(ctx, func() (bool, error) { return !r.isCampaigningLocked() || !r.hasLiveQuorumLocked(), nil })
	}
}

// Region returns the replica's current descriptor, without locking.
func (r *Replica) Region() *protocol.RegionDescriptor { return r.region.Load() }

// Machine returns the replica's state machine.
func (r *Replica) Machine() RegionMachine { return r.machine }

func (r *Replica) notifyProgressLocked() {
	if r.progressed != nil {
		close(r.progressed)
		r.progressed = nil
	}
}

// waitUntil calls check with the mutex held, after each step of the replica and at least once a tick,
// until it returns true or an error.
func (r *Replica) waitUntil(ctx context.Context, check func() (bool, error)) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		r.mutex.Lock()
		isDone, err := false, newNotFoundError(r.regionID)
		if !r.isStopped {
			isDone, err = check()
		}
		if r.progressed == nil {
			r.progressed = make(chan struct{})
		}
		progressed := r.progressed
		r.mutex.Unlock()
		if isDone || err != nil {
			return err
		}
		select {
		case <-progressed:
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.host.ctx.Done():
			return errClosed
		}
	}
}
