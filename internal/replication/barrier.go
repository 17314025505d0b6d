package replication

import (
	"context"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/readindex"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// Package readindex has the rules of the read barrier. This file runs the barriers of many replicas in rounds, barrier_wait.go
// is one replica's part of a round, and barrier_probe.go batches their probes by peer.

const (
	// barrierTimeout bounds a barrier. stragglerTimeout replaces it if some of its reads have passed.
	barrierTimeout   = timeouts.BarrierTimeout
	stragglerTimeout = 250 * time.Millisecond
	// refusalTimeout replaces it if rounds fail. The replica may be cut off from a leader that others reach.
	refusalTimeout = 100 * time.Millisecond
	maxRetryDelay  = 32 * time.Millisecond
	// A first round of at least minSingleProbeCount reads asks only one other member of each region, and the
	// rest after backupProbeDelay plus backupProbeFactor times the usual latency of the fastest peer that it
	// asked, so that an overload adds no probes. That delay then grows. Fewer reads share their messages so little that speed matters more.
	minSingleProbeCount = 4
	backupProbeFactor   = 2
	backupProbeDelay    = 5 * time.Millisecond
	// prefetchDistance is the number of replicas whose cache misses overlap.
	prefetchDistance = 8
)

// retryBackoff separates the rounds of a barrier.
var retryBackoff = timeutil.Backoff{Min: time.Millisecond, Max: maxRetryDelay}

// barrierRound is one attempt for a set of reads.
type barrierRound struct {
	readTS protocol.Timestamp
	// asksOneMember limits each wait to one probe at a time, if that can complete a quorum.
	asksOneMember bool
	// isBackup is set once the first probes are late.
	isBackup bool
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
	// mayBeFrozen is set by a data barrier, whose result a later freeze does not change.
	mayBeFrozen bool
}

// BarrierOptions modifies PassBarrier.
type BarrierOptions struct {
	// IgnoreSafeTimestamp asks the leaders even if a replica has passed a barrier at readTS before.
	IgnoreSafeTimestamp bool
	// IsDataOnly waives the guarantee about Command.MinCommitTimestamp, so that any quorum suffices, with or without the
	// leader. IgnoreSafeTimestamp overrides it.
	IsDataOnly bool
	// AsksAllMembers skips the wait for the first choice among the members, which is usually the leader.
	AsksAllMembers bool
	// AsksOneMember treats a few reads like many, which halves their packets.
	AsksOneMember bool
	// IsLeaderStalled means that the caller has found the leader silent, and asks all followers. If it is silent to them too, they replace it.
	IsLeaderStalled bool
}

// PassBarrier waits until each replica may serve reads at readTS, which the oracle must have issued.
// It sets Err on the reads that did not pass within a bounded time.
func (h *Host) PassBarrier(ctx context.Context, readTS protocol.Timestamp, reads []Read, options BarrierOptions) {
	h.disk.RaiseHighestTimestamp(readTS)
	if h.runBarrierRounds(ctx, readTS, reads, options); options.IsDataOnly && !options.IgnoreSafeTimestamp {
		h.passFrozenReads(ctx, readTS, reads)
	}
}

func (h *Host) runBarrierRounds(ctx context.Context, readTS protocol.Timestamp, reads []Read, options BarrierOptions) {
	pending := make([]*Read, 0, len(reads))
	for i := range reads {
		if reads[i].Err == nil {
			pending = append(pending, &reads[i])
		}
	}
	kind, hasPassed := readindex.Full, false
	if options.IgnoreSafeTimestamp {
		kind = readindex.Forced
	} else if options.IsDataOnly {
		kind = readindex.Data
	}
	start, firstFailure := time.Now(), time.Time{}
	for retryDelay := retryBackoff.Min; len(pending) > 0; retryDelay = retryBackoff.GetNextDelay(retryDelay) {
		asksOneMember := retryDelay == retryBackoff.Min && (options.AsksOneMember || len(pending) >= minSingleProbeCount)
		round, waits := startBarrierRound(readTS, pending, kind, asksOneMember)
		if options.AsksAllMembers {
			round.sendBackupProbes(waits, false)
		}
		isExpired := func() bool {
			hasPassed = hasPassed || hasPassedWait(waits)
			elapsed := time.Since(start)
			return elapsed >= barrierTimeout || hasPassed && elapsed >= stragglerTimeout || ctx.Err() != nil || h.isDiskSlow(nil)
		}
		for delay := backupProbeDelay + backupProbeFactor*round.minPeerLatency; !round.wait(ctx, min(delay, stragglerTimeout/2)) && !isExpired(); delay += delay / 2 {
			round.sendBackupProbes(waits, options.IsLeaderStalled)
			h.expediteWaits(waits)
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
		round, waits := startBarrierRound(0, []*Read{read}, readindex.LeadershipCheck, false)
		if read.Err != nil && read.Region == r.Region() {
			return 0, read.Err
		} else if round.wait(ctx, barrierTimeout) && waits[0].outcome.Load() == waitPassed {
			return waits[0].Term, nil
		}
	}
	return 0, newUnavailableError(regionID, "no quorum confirmed the leadership")
}

// startBarrierRound sets Err on the reads that no further round can help.
func startBarrierRound(readTS protocol.Timestamp, reads []*Read, kind readindex.Kind, asksOneMember bool) (*barrierRound, []barrierWait) {
	round := &barrierRound{readTS: readTS, asksOneMember: asksOneMember, done: syncutil.NewSignal()}
	round.pendingCount.Store(int64(len(reads)))
	waits := make([]barrierWait, len(reads))
	for i, read := range reads {
		if next := i + prefetchDistance; next < len(reads) {
			reads[next].Replica.prefetchReadState()
		}
		r, w := read.Replica, &waits[i]
		w.round, w.replica = round, r
		r.mutex.Lock()
		read.Err = r.checkServing(protocol.Epoch(read.Region.Epoch))
		if read.Err == nil && kind == readindex.LeadershipCheck && !r.isLeader() && !r.election.isDesignated {
			read.Err = newNotLeaderError(r.regionID)
		} else if read.Err == nil && r.isDiskStragglerLocked(nil) && !r.isLeader() && !r.reads.HasPassed(readTS, kind) {
			read.Err = newUnavailableError(r.regionID, "the replica's disk is slow, and those of a quorum are not")
		}
		if read.Err != nil {
			w.finish(waitFailed)
		} else if r.reads.HasPassed(readTS, kind) {
			w.finish(waitPassed)
		} else {
			r.startWaitLocked(w, kind)
		}
		r.mutex.Unlock()
	}
	round.sendProbes()
	return round, waits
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
