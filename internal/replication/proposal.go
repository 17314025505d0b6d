package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/raftlog"
)

const (
	// MaxProposalSize is the largest size of Proposal.Data and its File together, in bytes.
	MaxProposalSize = 64 << 20
	// maxQueuedSize bounds the proposals of one region that wait for a log position, in bytes.
	maxQueuedSize = 64 << 20
	// Commands accumulate while two urgent entries are in flight, up to minPipelinedSize bytes.
	minPipelinedSize = 64 << 10
	// proposalTimeoutTicks bounds the wait for a log position, and then again the wait for the result.
	proposalTimeoutTicks = 100
)

// The first byte of a normal entry's data. An entry without data is Raft's own.
const (
	// commandsFormat is followed by the epoch, the minimum commit timestamp and the commands.
	commandsFormat byte = 1
	// adminFormat is followed by a protocol.AdminCommand.
	adminFormat byte = 2
	// isolatedFormat is commandsFormat for one command with its own ApplyBatch. It is the body of an entry with raftlog.FileFormat, and was an entry in release 0.4.0.
	isolatedFormat byte = 3
)

// Proposal is a command for a region that this node leads.
type Proposal struct {
	RegionID protocol.RegionID
	Epoch    protocol.Epoch
	Data     []byte
	// Term, unless 0, makes the replica reject the proposal in any other term.
	Term uint64
	// Timestamp is the highest timestamp of the oracle in Data, or 0 if an earlier proposal in any region had it.
	Timestamp protocol.Timestamp
	// NeedsCommitTimestamp asks for Command.MinCommitTimestamp.
	NeedsCommitTimestamp bool
	// IsBackground lets the command's entry wait up to half a second to share packets and fsyncs with others.
	IsBackground bool
	// File, if it has content, is a result of Host.WriteFile. It gives the command its own log entry and ApplyBatch,
	// so the engine has all earlier commands when it is applied.
	File raftlog.File
}

func (p *Proposal) getSizeBytes() int { return len(p.Data) + len(p.File.Content) }

func (p *Proposal) hasFile() bool { return len(p.File.Content) > 0 }

// Result is the outcome of a proposal. Err is nil, a *RejectionError or ErrOutcomeUnknown, unless the
// proposal exceeds MaxProposalSize.
type Result struct {
	// Value is what RegionMachine.Apply returned on this node.
	Value any
	Err   error
}

type queuedProposal struct {
	Proposal
	// admin replaces Data if it is not nil.
	admin    *protocol.AdminCommand
	done     func(Result)
	deadline tick
}

// appendedEntry is an entry that this replica appended as the leader. Its position identifies it.
type appendedEntry struct {
	position  raftlog.Position
	callbacks []func(Result)
	deadline  tick
	start     time.Time
}

// proposalQueue holds a replica's proposals until their outcome is known.
type proposalQueue struct {
	queued     []queuedProposal
	queuedSize int
	// queuedSince is when queued last became non-empty.
	queuedSince time.Time
	// appended is in order of proposal.
	appended []appendedEntry
}

// Submit proposes without waiting. It calls done exactly once for each proposal, within a bounded time, possibly before
// it returns. done must not block, and must not call the host.
func (h *Host) Submit(proposals iter.Seq[Proposal], done func(Result)) {
	output := dispatcher{host: h}
	for proposal := range proposals {
		if replica := h.enqueueProposal(queuedProposal{Proposal: proposal, done: done}); replica != nil {
			output.schedule(replica)
		}
	}
	output.flush()
}

// Propose proposes and waits until the command is applied on this node, or until ctx ends.
func (h *Host) Propose(ctx context.Context, proposal Proposal) (any, error) {
	return h.proposeAndWait(ctx, queuedProposal{Proposal: proposal})
}

func (h *Host) proposeAndWait(ctx context.Context, proposal queuedProposal) (any, error) {
	results := make(chan Result, 1)
	proposal.done = func(result Result) { results <- result }
	if replica := h.enqueueProposal(proposal); replica != nil {
		replica.schedule()
	}
	select {
	case result := <-results:
		return result.Value, result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}

// ProposeAll is Propose for many proposals at once. The results are in the order of proposals.
func (h *Host) ProposeAll(ctx context.Context, proposals []Proposal) []Result {
	return h.StartProposals(proposals).Wait(ctx)
}

// RunningProposals collects the results of StartProposals.
type RunningProposals struct {
	mutex        sync.Mutex
	results      []Result
	pendingCount int
	done         chan struct{}
}

// StartProposals is ProposeAll without the wait.
func (h *Host) StartProposals(proposals []Proposal) *RunningProposals {
	p := &RunningProposals{results: make([]Result, len(proposals)), pendingCount: len(proposals), done: make(chan struct{})}
	if len(proposals) == 0 {
		close(p.done)
	}
	output := dispatcher{host: h}
	for i, proposal := range proposals {
		p.results[i].Err = ErrUnfinished
		replica := h.enqueueProposal(queuedProposal{Proposal: proposal, done: func(result Result) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.results[i] = result
			if p.pendingCount--; p.pendingCount == 0 {
				close(p.done)
			}
		}})
		if replica != nil {
			output.schedule(replica)
		}
	}
	output.flushInline()
	return p
}

// ErrUnfinished is the error of a proposal that has no result yet.
var ErrUnfinished = fmt.Errorf("%w: the proposal has no result yet", ErrOutcomeUnknown)

// Wait returns the results once all have arrived or ctx has ended. It may be called again.
func (p *RunningProposals) Wait(ctx context.Context) []Result {
	select {
	case <-p.done:
		return p.results
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return slices.Clone(p.results)
	}
}

// enqueueProposal returns the replica to schedule, or nil.
func (h *Host) enqueueProposal(proposal queuedProposal) *Replica {
	var needsWorker bool
	var err error
	r := h.GetReplica(proposal.RegionID)
	if proposal.getSizeBytes() > MaxProposalSize {
		err = fmt.Errorf("proposal of %d bytes exceeds the limit of %d", proposal.getSizeBytes(), MaxProposalSize)
	} else if r == nil {
		err = newNotFoundError(proposal.RegionID)
	} else if needsWorker, err = r.enqueueProposal(proposal); needsWorker {
		return r
	}
	if err != nil {
		proposal.done(Result{Err: err})
	}
	return nil
}

// enqueueProposal needs no worker if the proposal waits for an earlier entry, whose commit schedules one.
func (r *Replica) enqueueProposal(proposal queuedProposal) (needsWorker bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkProposalLocked(&proposal); err != nil {
		return false, err
	} else if r.proposals.queuedSize > maxQueuedSize {
		return false, newUnavailableError(r.regionID, "too many proposals are waiting")
	}
	proposal.deadline = r.host.getTick() + proposalTimeoutTicks
	q := &r.proposals
	if len(q.queued) == 0 {
		q.queuedSince = time.Now()
	}
	q.queued = append(q.queued, proposal)
	q.queuedSize += proposal.getSizeBytes()
	r.wakeLocked()
	return !r.isAccumulatingLocked(r.commitIndex), nil
}

// isAccumulatingLocked reports whether the queued proposals wait for the commit of an entry. An entry
// costs far more than a command in it, so a busy region has few entries in flight.
func (r *Replica) isAccumulatingLocked(commitIndex uint64) bool {
	return r.isLeader() && commitIndex < r.background.previousUrgentIndex && r.proposals.queuedSize < minPipelinedSize
}

// checkProposalLocked accepts proposals on a candidate too, which is about to lead or to follow.
func (r *Replica) checkProposalLocked(proposal *queuedProposal) error {
	var err error
	if proposal.admin != nil && !r.isStopped {
		err = checkAdminCommand(r.state, proposal.admin)
	} else {
		err = r.checkServing(proposal.Epoch)
	}
	mayLead := r.isLeader() || r.isCampaigningLocked()
	if err == nil && (!mayLead || proposal.Term != 0 && proposal.Term != r.term || !r.hasLiveQuorumLocked() || r.isDiskStragglerLocked(nil)) {
		if r.election.schedule.MarkUrgent(); mayLead {
			r.wakeLocked()
			r.yieldIfSlowLocked()
		}
		return newNotLeaderError(r.regionID)
	}
	return err
}

// appendProposalsLocked passes the queued proposals to Raft, the commands among them in shared entries.
// Those that cannot be appended yet stay queued.
func (r *Replica) appendProposalsLocked() {
	q := &r.proposals
	if len(q.queued) == 0 {
		return
	}
	now, lastIndex := r.host.getTick(), r.log.GetLastIndex()
	status := r.raft.BasicStatus()
	isLeading := r.isLeader() && status.RaftState == raft.StateLeader && status.GetTerm() == r.term
	if isLeading && r.isAccumulatingLocked(status.GetCommit()) && now <= q.queued[0].deadline {
		return
	}
	var retained []queuedProposal
	// group reuses the part of the queue that the loop has passed.
	group, groupSize := q.queued[:0], 0
	appendGroup := func() {
		if len(group) > 0 && !r.appendEntryLocked(group, groupSize, &lastIndex) {
			retained = append(retained, group...)
		}
		group, groupSize = group[:0], 0
	}
	for _, proposal := range q.queued {
		if err := r.checkProposalLocked(&proposal); err != nil {
			proposal.done(Result{Err: err})
		} else if now > proposal.deadline {
			proposal.done(Result{Err: newUnavailableError(r.regionID, "timed out before it could append the proposal")})
		} else if !isLeading || status.LeadTransferee != raft.None || proposal.NeedsCommitTimestamp && !r.ensureLowerBoundLocked() {
			retained = append(retained, proposal)
		} else {
			if proposal.admin != nil || proposal.hasFile() {
				appendGroup()
			}
			group, groupSize = append(group, proposal), groupSize+len(proposal.Data)
			if proposal.admin != nil || proposal.hasFile() || groupSize >= maxAppendSize {
				appendGroup()
			}
		}
	}
	appendGroup()
	q.queued, q.queuedSize = retained, 0
	for _, proposal := range retained {
		q.queuedSize += proposal.getSizeBytes()
	}
}

// appendEntryLocked appends one admin command or several commands. It returns false if Raft declines,
// which it does while too much is uncommitted.
func (r *Replica) appendEntryLocked(group []queuedProposal, dataSize int, lastIndex *uint64) bool {
	highestTS := r.reads.GetMinCommitTS()
	for i := range group {
		highestTS = max(highestTS, group[i].Timestamp)
	}
	r.host.disk.RaiseHighestTimestamp(highestTS)
	entry := &raftpb.Entry{}
	if admin := group[0].admin; admin != nil {
		entry = encodeAdminEntry(r.state.Region, admin)
	} else {
		entry.Data = encodeCommands(group, dataSize, r.reads.GetMinCommitTS())
	}
	message := newMessage(messageValues{messageType: raftpb.MsgProp, from: uint64(r.replicaID)})
	message.Entries = []*raftpb.Entry{entry}
	if r.raft.Step(message) != nil {
		return false
	}
	if *lastIndex++; group[0].admin != nil {
		r.promptCommitIndex = *lastIndex
	}
	if slices.ContainsFunc(group, func(proposal queuedProposal) bool { return !proposal.IsBackground }) {
		r.background.noteUrgentEntry(*lastIndex)
	}
	callbacks := make([]func(Result), len(group))
	for i := range group {
		if callbacks[i] = group[i].done; group[i].NeedsCommitTimestamp || group[i].admin != nil {
			r.reads.AddOrderedEntry(*lastIndex)
		}
	}
	r.proposals.appended = append(r.proposals.appended,
		appendedEntry{raftlog.Position{Term: r.term, Index: *lastIndex}, callbacks, r.host.getTick() + proposalTimeoutTicks, r.proposals.queuedSince})
	r.host.metrics.proposals.Add(float64(len(group)))
	r.host.metrics.entries.Inc()
	return true
}

func encodeCommands(group []queuedProposal, dataSize int, minCommitTS protocol.Timestamp) []byte {
	data := make([]byte, 0, dataSize+(len(group)+3)*binary.MaxVarintLen64)
	data = codec.AppendUvarints(append(data, commandsFormat), uint64(group[0].Epoch), uint64(minCommitTS))
	for i := range group {
		data = codec.AppendBytes(codec.AppendUvarints(data, encodeBool(group[i].NeedsCommitTimestamp)), group[i].Data)
	}
	if group[0].hasFile() {
		data[0] = isolatedFormat
		return group[0].File.EncodeEntry(data)
	}
	return data
}

func encodeAdminEntry(region *protocol.RegionDescriptor, command *protocol.AdminCommand) *raftpb.Entry {
	data, err := command.MarshalVT()
	mustSucceed(err, "encode an admin command")
	if command.Kind != commandChangeReplicas {
		return &raftpb.Entry{Data: append([]byte{adminFormat}, data...)}
	}
	return encodeConfChangeEntry(newConfChange(region, command.Regions[0]), data)
}

// encodeConfChangeEntry takes an encoded protocol.AdminCommand.
func encodeConfChangeEntry(change *raftpb.ConfChangeV2, command []byte) *raftpb.Entry {
	change.Context = command
	data, err := proto.Marshal(change)
	mustSucceed(err, "encode a membership change")
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

// completeProposalsLocked reports the outcomes that are known once the entry at position is applied.
// results are those of that entry's commands.
func (r *Replica) completeProposalsLocked(position raftlog.Position, results []Result) {
	q, regionID := &r.proposals, r.regionID
	for len(q.appended) > 0 && !position.IsBefore(q.appended[0].position) {
		entry := q.popAppended()
		r.host.metrics.entrySeconds.Observe(time.Since(entry.start).Seconds())
		for i, done := range entry.callbacks {
			if entry.position != position {
				// Terms never decrease along a log, so an entry of an earlier term cannot follow this one.
				done(Result{Err: newNotLeaderError(regionID)})
			} else if len(results) == 0 {
				done(Result{Err: newUnavailableError(regionID, "another membership change is in progress")})
			} else {
				done(results[i])
			}
		}
	}
}

func (q *proposalQueue) popAppended() appendedEntry {
	entry := q.appended[0]
	q.appended[0] = appendedEntry{}
	q.appended = q.appended[1:]
	return entry
}

// abandonAppended reports an unknown outcome for the entries whose deadline is at most now.
func (q *proposalQueue) abandonAppended(now tick) {
	for len(q.appended) > 0 && q.appended[0].deadline <= now {
		for _, done := range q.popAppended().callbacks {
			done(Result{Err: ErrOutcomeUnknown})
		}
	}
}

func (q *proposalQueue) rejectQueued(err error) {
	for _, proposal := range q.queued {
		proposal.done(Result{Err: err})
	}
	q.queued, q.queuedSize = nil, 0
}

func (q *proposalQueue) isEmpty() bool { return len(q.queued) == 0 && len(q.appended) == 0 }
