package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/invariants"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/raftlog"
)

// worker holds the buffers of one goroutine of the pool.
type worker struct {
	output    dispatcher
	envelopes []envelope
	applier   applier
	// batch holds the replicas that the worker has taken from the scheduler and not yet started.
	batch []*Replica
	// appliedSize is the size in bytes of the entries that were applied since the last flush.
	appliedSize int
	// isInline is set for a goroutine outside the pool, which leaves the applying to that.
	isInline bool
}

// process does the pending work of a replica. The caller has its ownership.
func (w *worker) process(r *Replica) {
	r.mutex.Lock()
	if r.isStopped {
		r.mutex.Unlock()
		return
	}
	r.advanceRecoveryLocked()
	envelopes, completionCount := r.inbox.take(w.envelopes[:0])
	r.pendingWriteCount -= completionCount
	hasEarlierWrites := r.pendingWriteCount > 0
	r.background.noteInput(envelopes)
	for i := range envelopes {
		r.stepLocked(&envelopes[i], &w.output)
	}
	r.inbox.releaseEntries(envelopes)
	clear(envelopes)
	w.envelopes = envelopes
	// Proposals get their timestamps and their place in r.log in this one critical section, which a
	// barrier cannot enter.
	r.appendProposalsLocked()

	if r.raft.HasReady() {
		r.handleReadyLocked(&w.output)
	}
	r.queueLaggingFollowersLocked()
	r.chargeUnappliedEntriesLocked()
	if isDue := r.isBacklogDueLocked(); isDue && w.isInline {
		r.schedule()
	} else if isDue {
		due := r.backlog
		r.backlog = applyBacklog{}
		r.mutex.Unlock()
		w.prepareForApply(due.size)
		start := time.Now()
		w.applier.applyEntries(r, due.entries, &w.output)
		r.host.metrics.applySeconds.Observe(time.Since(start).Seconds())
		r.mutex.Lock()
		r.finishApplyLocked(due.responses)
		r.sendDeferredAcknowledgementLocked(&w.output)
		r.chargeUnappliedEntriesLocked()
	}
	if !r.backlog.isEmpty() {
		r.listForTicksLocked()
	}
	r.truncateLogLocked()
	r.completeRecoveryLocked()
	r.notifyProgressLocked()
	if r.inbox.deferCompletions(r.canDeferCompletionsLocked(hasEarlierWrites)) {
		r.schedule()
	}
	if r.pendingWriteCount > 0 && r.hasUnsyncedCommitLocked() {
		w.output.needsSync = true // A committed entry may be in a background write.
	}
	if invariants.Enabled {
		r.checkInvariantsLocked()
	}
	r.mutex.Unlock()
}

// canDeferCompletionsLocked reports whether the replica can do nothing with the completion of its log
// writes until it gets a message. hasEarlierWrites tells whether a write precedes the current step.
func (r *Replica) canDeferCompletionsLocked(hasEarlierWrites bool) bool {
	if r.isLeader() {
		return !hasEarlierWrites && r.commitIndex == r.appliedIndex && !r.voters.IsQuorum(r.self)
	}
	return r.role == raft.StateFollower && !r.hasUnsyncedCommitLocked()
}

// prepareForApply keeps a long apply from delaying the worker's messages and its other replicas.
func (w *worker) prepareForApply(size int) {
	if w.appliedSize += size; w.appliedSize >= w.output.host.scheduler.limits.applySize {
		w.output.host.scheduler.putBack(w.batch)
		w.batch = nil
		w.flush()
	}
}

func (w *worker) flush() {
	w.output.flush()
	w.appliedSize = 0
}

func (r *Replica) finishApplyLocked(responses []*raftpb.Message) {
	if r.isStopped {
		return
	}
	for _, response := range responses {
		r.stepLocalLocked(response)
	}
	r.resumeTimeoutNowLocked()
	if r.isLeader() {
		r.updateRetentionLocked()
	}
	if r.raft.HasReady() || len(r.proposals.queued) > 0 && r.appliedIndex == r.log.GetLastIndex() {
		r.schedule()
	}
}

// handleReadyLocked sends Raft's messages, starts its log write, and adds its committed entries to the backlog.
func (r *Replica) handleReadyLocked(output *dispatcher) {
	ready := r.raft.Ready()
	hasNewVote := false
	if state := ready.HardState; state != nil {
		hasNewVote = state.GetTerm() != r.term || state.GetVote() != r.vote
		if state.GetTerm() != r.term {
			r.handleNewTermLocked()
		}
		if getTimeline(state.GetTerm()) != getTimeline(r.term) {
			r.host.SetMayHaveLostCommits(true)
		}
		if hasNewVote {
			r.election.schedule.RecordVote(int64(r.host.getTick()), r.getCampaignRankLocked(nil))
		}
		r.term, r.vote, r.commitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	var completion logCompletion
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageApply:
			r.backlog.add(message)
		case raftpb.MsgStorageAppend:
			for _, response := range message.Responses {
				if response.GetType() == raftpb.MsgPreVoteResp && !response.GetReject() {
					r.sendPreVoteGrantLocked(response, output)
				} else if !r.isRepeatedAcknowledgementLocked(response) && !r.deferAcknowledgementLocked(response, ready.Entries) {
					r.addDeferredMessage(&completion, response)
				}
			}
		case raftpb.MsgVote:
			// A candidate that won before its term was durable could lead the same term again after a crash.
			r.addDeferredMessage(&completion, r.replaceDesignatedVote(message))
		default:
			if e := r.newEnvelope(message); e.peer != nil && !r.withholdCommitNoticeLocked(message) {
				output.send(&e)
			}
		}
	}
	r.writeLogLocked(ready.Entries, hasNewVote, completion, output)
	if ready.SoftState != nil {
		r.handleNewRoleLocked(ready.SoftState)
	} else if r.leader == nil {
		// Raft reports no change if it has forgotten its leader, and heard from it again, since the last Ready.
		if state := r.raft.BasicStatus().SoftState; state.Lead != raft.None {
			r.handleNewRoleLocked(&state)
		}
	}
}

// isRepeatedAcknowledgementLocked reports whether response tells the leader nothing new. Raft answers
// every append, and half of them carry only a commit index. If the first acknowledgement is lost, the
// leader sends a heartbeat, which allows it to be repeated.
func (r *Replica) isRepeatedAcknowledgementLocked(response *raftpb.Message) bool {
	if response.GetType() != raftpb.MsgAppResp || response.GetTo() == uint64(r.replicaID) {
		return false
	}
	previous := r.lastAcknowledgement
	if r.lastAcknowledgement = (raftlog.Position{Term: response.GetTerm(), Index: response.GetIndex()}); response.GetReject() {
		r.lastAcknowledgement = raftlog.Position{}
	}
	return previous == r.lastAcknowledgement && previous.Index != 0
}

func (r *Replica) newEnvelope(message *raftpb.Message) envelope {
	e := envelope{regionID: r.regionID, epoch: r.epoch, truncationIndex: r.truncationIndex, message: message}
	if receiver := r.findSender(message.GetTo()); receiver != nil {
		e.peer = receiver.peer
	}
	e.isBackground = r.isBackgroundMessageLocked(message)
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		e.idleIndex = r.timers.proposedIdleIndex
	case raftpb.MsgHeartbeatResp:
		if r.timers.isIdle {
			e.idleIndex = r.log.GetLastIndex()
		}
	}
	return e
}

// addDeferredMessage makes message wait for the replica's log writes.
func (r *Replica) addDeferredMessage(completion *logCompletion, message *raftpb.Message) {
	if message.GetTo() == uint64(r.replicaID) {
		completion.local = append(completion.local, message)
	} else if e := r.newEnvelope(message); e.peer != nil {
		completion.remote = append(completion.remote, e)
	}
}

func (r *Replica) writeLogLocked(entries []*raftpb.Entry, hasNewVote bool, completion logCompletion, output *dispatcher) {
	isDeferralNeeded := r.pendingWriteCount > 0 && len(completion.remote) > 0 || len(completion.local) > 0
	if len(entries) == 0 && !hasNewVote && !isDeferralNeeded {
		for i := range completion.remote {
			output.send(&completion.remote[i])
		}
		return
	}
	if completion.isPassive = true; !r.isLeader() {
		completion.entrySize = int64(sumEntrySizes(entries, math.MaxInt))
		r.host.appendBacklogSize.Add(completion.entrySize)
	}
	output.needsSync = output.needsSync || hasNewVote || !r.isBackgroundWriteLocked(entries)
	// The commit index is otherwise recovered from the applied index. It is written with a membership
	// change, so that a restarted replica is never two configurations behind its log.
	hasConfChange := slices.ContainsFunc(entries, isConfChange)
	r.writeLocked(func(w *logWriter) {
		if len(entries) > 0 {
			mustSucceed(w.journal.Append(w.batch, r, &r.log, entries), "append log entries")
		}
		if hasNewVote || hasConfChange {
			r.putVoteStateLocked(w)
		}
	}, completion)
}

func (r *Replica) putVoteStateLocked(w *logWriter) {
	putRecord(w.batch, layout.MakeRecordKey(r.regionID, layout.VoteStateSuffix), &protocol.VoteState{
		ReplicaId: uint64(r.replicaID), Term: r.term, Vote: r.vote, CommitIndex: r.commitIndex, JournalStart: uint64(r.journalStart),
		Recovery: r.recovery.GetState(), IsQuarantined: r.IsQuarantined(),
	})
}

// writeLocked passes a write of this replica to the log writer.
func (r *Replica) writeLocked(addWrites func(*logWriter), completion logCompletion) {
	r.pendingWriteCount++
	completion.replica = r
	r.host.logWriter.write(addWrites, completion)
}

func (r *Replica) handleNewTermLocked() {
	r.host.termStamps.invalidate(r.regionID)
	r.reads.confirmation = stampedConfirmation{}
	r.reads.EnterTerm()
	r.reads.failWaits()
	r.host.changes.add(r)
}

func (r *Replica) handleNewRoleLocked(state *raft.SoftState) {
	wasCandidate := r.role == raft.StateCandidate
	r.role, r.leader = state.RaftState, r.findSender(state.Lead)
	if wasCandidate && r.role == raft.StateFollower && r.leader == nil {
		r.handleLostElectionLocked()
	}
	r.timers.transferee = nil
	if r.leader != nil {
		r.election.reset()
		r.abandonBehindSlowDiskLocked()
	}
	if r.isLeader() {
		r.termStartIndex, r.promptCommitIndex = r.log.GetLastIndex(), r.log.GetLastIndex()
		r.reads.AddOrderedEntry(r.log.GetLastIndex())
	}
	if r.isLeader() || r.leader == nil {
		r.wakeLocked()
	}
	r.background = backgroundState{urgentIndex: r.log.GetLastIndex()}
	r.host.changes.add(r)
	if len(r.proposals.queued) > 0 {
		r.schedule()
	}
}

// updateRetentionLocked makes the leader keep the log for the members that will need it. A member that
// lags by more than its limit will get a snapshot instead.
func (r *Replica) updateRetentionLocked() {
	maxLogSize := r.host.config.MaxLogSize
	r.truncationIndex = r.appliedIndex
	r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := r.findMember(replicaID)
		heldIndex, limit := max(progress.Match, m.snapshotIndex), maxLogSize
		if !m.peer.isLive() {
			limit = min(max(r.attributes.SizeBytes, maxLogSize/64), maxLogSize)
		}
		if r.log.EstimateSizeAfter(heldIndex) <= limit {
			r.truncationIndex = min(r.truncationIndex, heldIndex)
		}
	})
}

// truncateLogLocked needs no sync: the applied state precedes the deletions in the write-ahead log.
func (r *Replica) truncateLogLocked() {
	index := min(r.truncationIndex, r.appliedIndex)
	if r.isStopped || index <= r.log.GetTruncatedIndex() {
		return
	}
	if r.log.TruncateThrough(index) {
		r.writeLocked(func(w *logWriter) { mustSucceed(r.log.DeleteTruncated(w.batch), "delete log entries") }, logCompletion{})
	}
}
