package replication

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

const (
	// maxBarrierCalls is the number of ConfirmTerms calls in flight to one peer.
	maxBarrierCalls     = 2
	maxBarrierBatchSize = 8192
)

// The answers of protocol.BarrierResponse that are not log indexes. Log indexes start at initialIndex.
const (
	answerRefused uint64 = iota
	answerConfirmed
)

// barrierProbe asks one member about the term of one wait. It is sent after it is queued, so a barrier
// never shares an answer that was requested before it began.
type barrierProbe struct {
	wait     *barrierWait
	regionID protocol.RegionID
	// stampedConfirmation names the member at the wait's epoch. If it has a stamp, comparing that is enough.
	stampedConfirmation
}

// addProbesLocked asks those members that can help w and were not asked before.
func (r *Replica) addProbesLocked(w *barrierWait) {
	leader := r.findBarrierLeaderLocked()
	// Only the leader helps a follower that cannot compare logs, unless the two are no quorum.
	if leader != nil && leader.bit != r.self && !r.mayPassByComparison(w) && r.voters.isQuorum(r.self|leader.bit) {
		w.addProbe(leader)
		return
	}
	var fastest *member
	for _, m := range r.members {
		switch {
		case m.peer == nil || !m.peer.isLive() || !m.isVoter() && m != leader:
		case !w.round.asksOneMember || !r.voters.isQuorum(r.self|m.bit):
			w.addProbe(m)
		case fastest == nil || m.peer.probeLatency.Load() < fastest.peer.probeLatency.Load():
			fastest = m
		}
	}
	if fastest != nil {
		w.addProbe(fastest)
	}
}

func (w *barrierWait) addProbe(m *member) {
	if w.probed&m.bit == 0 {
		w.queueProbe(stampedConfirmation{peer: m.peer, replicaID: m.replicaID, bit: m.bit})
	}
}

func (w *barrierWait) queueProbe(target stampedConfirmation) {
	round := w.round
	i := slices.IndexFunc(round.probes, func(group peerProbes) bool { return group.peer == target.peer })
	if i < 0 {
		i, round.probes = len(round.probes), append(round.probes, peerProbes{peer: target.peer})
	}
	round.probes[i].probes = append(round.probes[i].probes, barrierProbe{w, w.replica.regionID, target})
	w.probed |= target.bit
	w.unansweredCount++
}

func (b *barrierRound) sendProbes() {
	for i, group := range b.probes {
		if latency := time.Duration(group.peer.answerLatency.Load()); i == 0 || latency < b.minPeerLatency {
			b.minPeerLatency = latency
		}
		group.peer.barriers.push(group.probes...)
	}
	b.probes = nil
}

// sendBackupProbes asks the remaining members for the waits that have no quorum yet.
func (b *barrierRound) sendBackupProbes(waits []barrierWait) {
	b.asksOneMember = false
	for i := range waits {
		if w, r := &waits[i], waits[i].replica; w.outcome.Load() == waitPending {
			r.mutex.Lock()
			if w.epoch == r.epoch && !w.isConfirmed {
				r.addProbesLocked(w)
			}
			r.mutex.Unlock()
		}
	}
	b.sendProbes()
}

// recordLatency updates a moving average. A lost update does no harm.
func recordLatency(average *atomic.Int64, latency time.Duration) {
	const sampleWeightDivisor = 4
	previous := average.Load()
	average.Store(previous + (int64(latency)-previous)/sampleWeightDivisor)
}

func (p *peer) confirmTerms(probes []barrierProbe) {
	probes = slices.DeleteFunc(probes, func(probe barrierProbe) bool { return probe.wait.outcome.Load() != waitPending })
	if len(probes) == 0 {
		return
	}
	request := &protocol.BarrierRequest{ToNodeId: uint64(p.nodeID), NeedsTermStamps: len(probes) >= minStampedProbeCount}
	isListed := func(probe *barrierProbe) bool { return probe.stamp == 0 || !request.NeedsTermStamps }
	for i := range probes {
		if probe := &probes[i]; isListed(probe) {
			request.RegionIds, request.ReplicaIds = append(request.RegionIds, uint64(probe.regionID)), append(request.ReplicaIds, probe.replicaID)
			request.Terms, request.ReadTimestamps = append(request.Terms, probe.wait.term), append(request.ReadTimestamps, uint64(probe.wait.round.readTS))
		}
	}
	response := p.requestConfirmations(request)
	listedCount := 0
	for i := range probes {
		probe, answer := &probes[i], probeAnswer{}
		if len(response.TermStamps) == termStampCount {
			answer.stamp = response.TermStamps[getStampIndex(probe.regionID)]
		}
		if isListed(probe) {
			answer.value, answer.lastIndex = response.Answers[listedCount], response.LastIndexes[listedCount]
			listedCount++
		} else if answer.stamp == probe.stamp {
			answer.value = answerConfirmed
		}
		if probe.wait.outcome.Load() == waitPending {
			probe.wait.replica.handleAnswer(probe, answer)
		}
	}
}

// requestConfirmations refuses all probes if the call fails.
func (p *peer) requestConfirmations(request *protocol.BarrierRequest) *protocol.BarrierResponse {
	count, start := len(request.RegionIds), time.Now()
	if p.isLive() {
		ctx, cancel := p.newCallContext(barrierTimeout)
		defer cancel()
		response, err := protocol.ConfirmTerms.Call(ctx, p.host.config.Client, p.getAddress(), request)
		if err == nil && len(response.Answers) == count && len(response.LastIndexes) == count {
			recordLatency(&p.probeLatency, time.Since(start))
			recordLatency(&p.answerLatency, time.Since(start))
			return response
		}
	}
	recordLatency(&p.probeLatency, barrierTimeout)
	return &protocol.BarrierResponse{Answers: make([]uint64, count), LastIndexes: make([]uint64, count)}
}

// probeAnswer is one probe's part of a protocol.BarrierResponse. stamp is 0 if that has none.
type probeAnswer struct{ value, lastIndex, stamp uint64 }

func (r *Replica) handleAnswer(probe *barrierProbe, answer probeAnswer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w, known := probe.wait, &r.reads.confirmation
	w.unansweredCount--
	if answer.value != answerRefused {
		w.confirmations |= probe.bit
	} else if known.peer == probe.peer {
		known.stamp = 0
	}
	if answer.value > answerConfirmed {
		w.index = answer.value
	}
	isCurrent := r.isLeader() && w.term == r.term && w.epoch == r.epoch
	if answer.value == answerConfirmed && answer.stamp != 0 && isCurrent && r.voters.isQuorum(r.self|probe.bit) {
		*known = probe.stampedConfirmation
		known.stamp = answer.stamp
	}
	r.compareLogLocked(w, probe.bit, answer.lastIndex)
	r.advanceWaitLocked(w)
}

func (h *Host) handleConfirmTerms(_ context.Context, request *protocol.BarrierRequest) (*protocol.BarrierResponse, error) {
	count := len(request.RegionIds)
	if len(request.ReplicaIds) != count || len(request.Terms) != count || len(request.ReadTimestamps) != count {
		return nil, errors.New("lists of a barrier request differ in length")
	}
	response := &protocol.BarrierResponse{Answers: make([]uint64, count), LastIndexes: make([]uint64, count)}
	if request.NeedsTermStamps {
		response.TermStamps = h.termStamps.list()
	}
	output := dispatcher{host: h}
	defer output.flush()
	for i, r := range h.index.getReplicas(request.RegionIds) {
		if r != nil && uint64(r.replicaID) == request.ReplicaIds[i] {
			r.mutex.Lock()
			response.Answers[i] = r.answerProbeLocked(request.Terms[i], protocol.Timestamp(request.ReadTimestamps[i]), &output)
			response.LastIndexes[i] = r.reportLastIndexLocked(request.Terms[i])
			r.mutex.Unlock()
		}
	}
	return response, nil
}

// ConfirmsTerm reports whether the replica may count toward a quorum that confirms the leader of term.
func (r *Replica) ConfirmsTerm(term uint64) bool {
	output := dispatcher{host: r.host}
	defer output.flush()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.answerProbeLocked(term, 0, &output) != answerRefused
}

func (r *Replica) answerProbeLocked(term uint64, readTS protocol.Timestamp, output *dispatcher) uint64 {
	switch {
	case r.isStopped || r.recovery.IsWaiting() || r.term > term:
		return answerRefused
	case r.isLeader() && r.term == term:
		index := r.raiseMaxReadTimestampLocked(readTS, forcedReadBarrier) // A probe does not name its kind.
		r.announceCommitLocked(index, output)
		return index
	}
	return answerConfirmed
}
