package replication

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
)

// A barrier at T, which the oracle issued before the barrier began, has three parts:
//
//  1. The leader of term t raises max_read_ts to T and takes an index, atomically. The index covers its
//     applied entries, those of earlier terms, and each later entry that has a commit timestamp or
//     changes the region. Any other entry is acknowledged after T was issued, so the
//     transaction that it belongs to either has its locks in an applied entry or commits above T.
//  2. A quorum confirms that it has seen no term above t. So every later leader is elected after T was
//     issued, and raises max_read_ts above T before it proposes a commit.
//  3. The replica applies that index while its term is t and its epoch is unchanged. The unchanged epoch
//     shows that the quorum was one of the latest configuration.
//
// Parts 1 and 2 need no order between them, so the reading replica does both itself in one round trip.
// With three voters, a follower asks only the leader. Raft is not involved, so an idle region stays idle.
// A leader of many regions gets part 2 from one answer per peer; see term_stamps.go.
// A read of rows may instead pass by a comparison of logs; see barrier_comparison.go.

const (
	// barrierTimeout bounds a barrier. stragglerTimeout replaces it if some of its reads have passed.
	barrierTimeout   = timeouts.BarrierTimeout
	stragglerTimeout = 250 * time.Millisecond
	// refusalTimeout replaces it if rounds fail. The replica may be cut off from a leader that others reach.
	refusalTimeout = 100 * time.Millisecond
	maxRetryDelay  = 32 * time.Millisecond
	// A first round of at least minSingleProbeCount reads asks only one other member of each region, and the
	// rest after backupProbeDelay plus backupProbeFactor times the usual latency of the fastest peer that it
	// asked, so that an overload adds no probes. Fewer reads share their messages so little that speed matters more.
	minSingleProbeCount = 4
	backupProbeFactor   = 2
	backupProbeDelay    = 5 * time.Millisecond
	// prefetchDistance is the number of replicas whose cache misses overlap.
	prefetchDistance = 8
)

// readState is a replica's state for reads.
type readState struct {
	// maxReadTS never falls. On a leader with isLowerBoundValid, it is at least the T of every barrier that
	// any replica of the region's keys has passed or will pass without the entries that follow.
	maxReadTS                                protocol.Timestamp
	isLowerBoundValid, isLowerBoundRequested bool
	lowerBoundGeneration                     uint64
	// lastOrderedIndex is, on a leader, the last entry that a barrier waits for even if it is uncommitted.
	lastOrderedIndex uint64
	// safeTS is the highest T whose barrier this replica has passed.
	safeTS protocol.Timestamp
	// dataSafeTS is the highest T that has passed by a comparison of logs at the current epoch.
	dataSafeTS   protocol.Timestamp
	confirmation stampedConfirmation
	// hasBarrierTimedOut is set from the timeout of a barrier until a leader confirms another.
	hasBarrierTimedOut bool
	// waits are confirmed barriers whose index is not applied yet.
	waits []*barrierWait
}

// The values of barrierWait.outcome.
const (
	waitPending int32 = iota
	waitPassed
	waitFailed
)

type barrierKind int

const (
	readBarrier barrierKind = iota
	// dataBarrier may pass without raising max_read_ts.
	dataBarrier
	// forcedReadBarrier ignores safeTS.
	forcedReadBarrier
	// leadershipCheck requires local leadership, and waits only for the start of the term.
	leadershipCheck
)

// barrierRound is one attempt for a set of reads.
type barrierRound struct {
	readTS protocol.Timestamp
	// asksOneMember limits each wait to one probe at a time, if that can complete a quorum.
	asksOneMember bool
	// minPeerLatency is the lowest answerLatency of the peers that the last sendProbes asked.
	minPeerLatency time.Duration
	pendingCount   atomic.Int64
	done           syncutil.Signal
	// probes collects the probes until sendProbes.
	probes []peerProbes
}

type peerProbes struct {
	peer   *peer
	probes []barrierProbe
}

// barrierWait is one read's part of a round. The replica's mutex guards its changing fields.
type barrierWait struct {
	round   *barrierRound
	replica *Replica
	epoch   protocol.Epoch
	term    uint64
	// index is 0 until the leader has answered.
	index uint64
	// probed are the members that were asked, and confirmations those that have seen no higher term.
	probed, confirmations memberSet
	// coveredLogs are the members whose whole log the replica has applied.
	coveredLogs     memberSet
	unansweredCount int8
	isConfirmed     bool
	outcome         atomic.Int32
}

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

// BarrierOptions modifies PassBarrier.
type BarrierOptions struct {
	// IgnoreSafeTimestamp asks the leaders even if a replica has passed a barrier at readTS before.
	IgnoreSafeTimestamp bool
	// IsDataOnly waives the guarantee about Command.MinCommitTimestamp, so that idle regions need no
	// leader. IgnoreSafeTimestamp overrides it.
	IsDataOnly bool
}

// PassBarrier waits until each replica may serve reads at readTS, which the oracle must have issued.
// It sets Err on the reads that did not pass within a bounded time.
func (h *Host) PassBarrier(ctx context.Context, readTS protocol.Timestamp, reads []Read, options BarrierOptions) {
	pending := make([]*Read, 0, len(reads))
	for i := range reads {
		if reads[i].Err == nil {
			pending = append(pending, &reads[i])
		}
	}
	kind, hasPassed := readBarrier, false
	if options.IgnoreSafeTimestamp {
		kind = forcedReadBarrier
	} else if options.IsDataOnly {
		kind = dataBarrier
	}
	start, firstFailure := time.Now(), time.Time{}
	for retryDelay := time.Millisecond; len(pending) > 0; retryDelay = min(2*retryDelay, maxRetryDelay) {
		asksOneMember := retryDelay == time.Millisecond && len(pending) >= minSingleProbeCount
		round, waits := startBarrierRound(readTS, pending, kind, asksOneMember)
		if asksOneMember && !round.wait(ctx, min(backupProbeDelay+backupProbeFactor*round.minPeerLatency, stragglerTimeout/2)) {
			round.sendBackupProbes(waits)
		}
		isExpired := func() bool {
			hasPassed = hasPassed || hasPassedWait(waits)
			elapsed := time.Since(start)
			return elapsed >= barrierTimeout || hasPassed && elapsed >= stragglerTimeout || ctx.Err() != nil || h.isDiskSlow(nil)
		}
		for !round.wait(ctx, stragglerTimeout/2) && !isExpired() {
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		remaining := pending[:0]
		for i, read := range pending {
			if read.Err == nil && waits[i].outcome.Load() != waitPassed {
				if read.Err = read.Replica.checkLeaderContact(); read.Err == nil {
					remaining = append(remaining, read)
				}
			}
		}
		if pending = remaining; len(pending) == 0 || isExpired() || time.Since(firstFailure) >= refusalTimeout {
			break
		}
		time.Sleep(retryDelay)
	}
	for _, read := range pending {
		if ctx.Err() == nil {
			read.Replica.recordBarrierTimeout()
		}
		read.Err = newUnavailableError(read.Replica.regionID, "read barrier timed out: no leader, no quorum or a lagging replica")
	}
}

func hasPassedWait(waits []barrierWait) bool {
	for i := range waits {
		if waits[i].outcome.Load() == waitPassed {
			return true
		}
	}
	return false
}

// ConfirmLeadership returns the term in which this node leads the region, confirmed by a quorum after
// the call began. The replica has then applied all commands of earlier terms and all acknowledged ones.
func (h *Host) ConfirmLeadership(ctx context.Context, regionID protocol.RegionID) (term uint64, err error) {
	r := h.GetReplica(regionID)
	if r == nil {
		return 0, newNotFoundError(regionID)
	}
	for start := time.Now(); time.Since(start) < barrierTimeout && ctx.Err() == nil; time.Sleep(maxRetryDelay / 8) {
		read := &Read{Replica: r, Region: r.Region()}
		round, waits := startBarrierRound(0, []*Read{read}, leadershipCheck, false)
		if read.Err != nil && read.Region == r.Region() {
			return 0, read.Err
		} else if round.wait(ctx, barrierTimeout) && waits[0].outcome.Load() == waitPassed {
			return waits[0].term, nil
		}
	}
	return 0, newUnavailableError(regionID, "no quorum confirmed the leadership")
}

// startBarrierRound sets Err on the reads that no further round can help.
func startBarrierRound(readTS protocol.Timestamp, reads []*Read, kind barrierKind, asksOneMember bool) (*barrierRound, []barrierWait) {
	round := &barrierRound{readTS: readTS, asksOneMember: asksOneMember, done: syncutil.NewSignal()}
	round.pendingCount.Store(int64(len(reads)))
	waits := make([]barrierWait, len(reads))
	for i, read := range reads {
		if next := i + prefetchDistance; next < len(reads) {
			reads[next].Replica.prefetchReadState()
		}
		r, w := read.Replica, &waits[i]
		w.round, w.replica, w.epoch = round, r, protocol.Epoch(read.Region.Epoch)
		r.mutex.Lock()
		read.Err = r.checkServing(w.epoch)
		if read.Err == nil && kind == leadershipCheck && !r.isLeader() && !r.election.isDesignated {
			read.Err = newNotLeaderError(r.regionID)
		} else if read.Err == nil && r.isDiskStragglerLocked(nil) && !r.isLeader() && !r.hasPassedLocked(readTS, kind) {
			read.Err = newUnavailableError(r.regionID, "the replica's disk is slow, and those of a quorum are not")
		}
		if read.Err != nil {
			w.finish(waitFailed)
		} else if r.hasPassedLocked(readTS, kind) {
			w.finish(waitPassed)
		} else {
			r.startWaitLocked(w, kind)
		}
		r.mutex.Unlock()
	}
	round.sendProbes()
	return round, waits
}

func (r *Replica) hasPassedLocked(readTS protocol.Timestamp, kind barrierKind) bool {
	return kind == readBarrier && readTS <= r.reads.safeTS || kind == dataBarrier && readTS <= max(r.reads.safeTS, r.reads.dataSafeTS)
}

// wait reports whether all waits of the round have an outcome.
func (b *barrierRound) wait(ctx context.Context, timeout time.Duration) bool {
	if b.pendingCount.Load() > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case <-b.done:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return b.pendingCount.Load() == 0
}

func (r *Replica) startWaitLocked(w *barrierWait, kind barrierKind) {
	w.term = r.term
	if known := r.reads.confirmation; known.stamp != 0 && r.isLeader() && w.round.asksOneMember && known.peer.isLive() {
		w.index, w.confirmations, w.probed = r.raiseMaxReadTimestampLocked(w.round.readTS, kind), r.self, r.self
		w.queueProbe(known)
		return
	}
	if r.requestApplyLocked() {
		r.schedule()
	}
	if kind == dataBarrier {
		r.compareLogLocked(w, r.self, r.reportLastIndexLocked(r.term))
	}
	if r.recovery.IsWaiting() || r.findBarrierLeaderLocked() == nil {
		if r.election.isUrgent = true; !r.mayPassByComparison(w) {
			w.finish(waitFailed)
			return
		}
	}
	if kind == leadershipCheck {
		w.index = r.termStartIndex
	} else if r.isLeader() {
		w.index = r.raiseMaxReadTimestampLocked(w.round.readTS, kind)
	}
	w.confirmations, w.probed = r.self, r.self
	r.addProbesLocked(w)
	r.advanceWaitLocked(w)
}

// findBarrierLeaderLocked returns the leader if it is a live member, or nil.
func (r *Replica) findBarrierLeaderLocked() *member {
	if leader := r.leader; leader != nil && leader.peer.isLive() && leader.bit != 0 {
		return leader
	}
	return nil
}

// raiseMaxReadTimestampLocked returns the index of a barrier. A forced one also covers what only a follower has applied.
func (r *Replica) raiseMaxReadTimestampLocked(readTS protocol.Timestamp, kind barrierKind) uint64 {
	if r.reads.maxReadTS = max(r.reads.maxReadTS, readTS); kind != forcedReadBarrier {
		return max(r.appliedIndex, r.reads.lastOrderedIndex)
	}
	return max(r.commitIndex, r.reads.lastOrderedIndex)
}

// advanceWaitLocked finishes w if its outcome is known, and queues it once it needs only the applied index.
func (r *Replica) advanceWaitLocked(w *barrierWait) {
	hasQuorum := w.index != 0 && r.voters.isQuorum(w.confirmations)
	switch {
	case w.term != r.term || w.epoch != r.epoch || r.isStopped || r.isFrozen || r.mayHaveDivergedLocked():
		w.finish(waitFailed)
	case hasQuorum && w.index <= r.appliedIndex:
		r.reads.safeTS = max(r.reads.safeTS, w.round.readTS)
		r.reads.hasBarrierTimedOut = false
		w.finish(waitPassed)
	case r.mayPassByComparison(w) && r.voters.isQuorum(w.coveredLogs):
		r.reads.dataSafeTS = max(r.reads.dataSafeTS, w.round.readTS)
		w.finish(waitPassed)
	case !hasQuorum && w.unansweredCount == 0:
		w.finish(waitFailed)
	case hasQuorum && !w.isConfirmed:
		if w.isConfirmed = true; len(r.reads.waits) < maxBarrierBatchSize {
			if r.reads.waits = append(r.reads.waits, w); r.requestApplyLocked() {
				r.schedule()
			}
		} else {
			w.finish(waitFailed)
		}
	}
}

// completeAppliedWaitsLocked is called after each applied batch.
func (r *Replica) completeAppliedWaitsLocked() {
	r.reads.waits = slices.DeleteFunc(r.reads.waits, func(w *barrierWait) bool {
		r.advanceWaitLocked(w)
		return w.outcome.Load() != waitPending
	})
}

func (s *readState) failWaits() {
	for _, w := range s.waits {
		w.finish(waitFailed)
	}
	s.waits = nil
}

func (w *barrierWait) finish(outcome int32) {
	if w.outcome.CompareAndSwap(waitPending, outcome) && w.round.pendingCount.Add(-1) == 0 {
		w.round.done.Notify()
	}
}
