package replication

import (
	"context"
	"errors"
	"slices"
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
	wait      *barrierWait
	regionID  protocol.RegionID
	replicaID uint64
	// bit is the member at the wait's epoch.
	bit memberSet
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
	if w.probed&m.bit != 0 {
		return
	}
	round := w.round
	i := slices.IndexFunc(round.probes, func(group peerProbes) bool { return group.peer == m.peer })
	if i < 0 {
		i, round.probes = len(round.probes), append(round.probes, peerProbes{peer: m.peer})
	}
	round.probes[i].probes = append(round.probes[i].probes, barrierProbe{w, w.replica.regionID, m.replicaID, m.bit})
	w.probed |= m.bit
	w.unansweredCount++
}

func (b *barrierRound) sendProbes() {
	for i, group := range b.probes {
		if latency := time.Duration(group.peer.probeLatency.Load()); i == 0 || latency < b.minPeerLatency {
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

// recordProbeLatency updates a moving average. A lost update does no harm.
func (p *peer) recordProbeLatency(latency time.Duration) {
	const sampleWeightDivisor = 4
	average := p.probeLatency.Load()
	p.probeLatency.Store(average + (int64(latency)-average)/sampleWeightDivisor)
}

func (p *peer) confirmTerms(probes []barrierProbe) {
	probes = slices.DeleteFunc(probes, func(probe barrierProbe) bool { return probe.wait.outcome.Load() != waitPending })
	count := len(probes)
	if count == 0 {
		return
	}
	columns := make([]uint64, 4*count)
	request := &protocol.BarrierRequest{
		ToNodeId:  uint64(p.nodeID),
		RegionIds: columns[:count], ReplicaIds: columns[count : 2*count],
		Terms: columns[2*count : 3*count], ReadTimestamps: columns[3*count:],
	}
	for i, probe := range probes {
		request.RegionIds[i], request.ReplicaIds[i] = uint64(probe.regionID), probe.replicaID
		request.Terms[i], request.ReadTimestamps[i] = probe.wait.term, uint64(probe.wait.round.readTS)
	}
	var response *protocol.BarrierResponse
	if p.isLive() {
		start := time.Now()
		ctx, cancel := p.newCallContext(barrierTimeout)
		response, _ = protocol.ConfirmTerms.Call(ctx, p.host.config.Client, p.getAddress(), request)
		cancel()
		p.recordProbeLatency(time.Since(start))
	}
	if len(response.GetAnswers()) != count || len(response.GetLastIndexes()) != count {
		// A failed call refuses all probes.
		response = &protocol.BarrierResponse{Answers: make([]uint64, count), LastIndexes: make([]uint64, count)}
		p.recordProbeLatency(barrierTimeout)
	}
	for i, probe := range probes {
		if probe.wait.outcome.Load() == waitPending {
			probe.wait.replica.handleAnswer(probe, response.Answers[i], response.LastIndexes[i])
		}
	}
}

func (r *Replica) handleAnswer(probe barrierProbe, answer, lastIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w := probe.wait
	w.unansweredCount--
	if answer != answerRefused {
		w.confirmations |= probe.bit
	}
	if answer > answerConfirmed {
		w.index = answer
	}
	r.compareLogLocked(w, probe.bit, lastIndex)
	r.advanceWaitLocked(w)
}

func (h *Host) handleConfirmTerms(_ context.Context, request *protocol.BarrierRequest) (*protocol.BarrierResponse, error) {
	count := len(request.RegionIds)
	if len(request.ReplicaIds) != count || len(request.Terms) != count || len(request.ReadTimestamps) != count {
		return nil, errors.New("lists of a barrier request differ in length")
	}
	response := &protocol.BarrierResponse{Answers: make([]uint64, count), LastIndexes: make([]uint64, count)}
	output := dispatcher{host: h}
	defer output.flush()
	for i, r := range h.index.getReplicas(request.RegionIds) {
		if r != nil && uint64(r.replicaID) == request.ReplicaIds[i] {
			r.mutex.Lock()
			response.Answers[i] = r.answerProbeLocked(request.Terms[i], protocol.Timestamp(request.ReadTimestamps[i]), &output)
			response.LastIndexes[i] = r.reportLastIndexLocked()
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
	case r.isStopped || r.recovery != nil || r.term > term:
		return answerRefused
	case r.isLeader() && r.term == term:
		index := r.raiseMaxReadTimestampLocked(readTS)
		r.announceCommitLocked(index, output)
		return index
	}
	return answerConfirmed
}
