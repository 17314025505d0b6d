package replication

import (
	"context"
	"errors"
	"slices"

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
	answers := make([]uint64, count)
	if p.isLive() {
		ctx, cancel := p.newCallContext(barrierTimeout)
		response, _ := protocol.ConfirmTerms.Call(ctx, p.host.config.Client, p.getAddress(), request)
		cancel()
		copy(answers, response.GetAnswers()) // A failed call refuses all probes.
	}
	for i, probe := range probes {
		if probe.wait.outcome.Load() == waitPending {
			probe.wait.replica.handleAnswer(probe, answers[i])
		}
	}
}

func (r *Replica) handleAnswer(probe barrierProbe, answer uint64) {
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
	r.advanceWaitLocked(w)
}

func (h *Host) handleConfirmTerms(_ context.Context, request *protocol.BarrierRequest) (*protocol.BarrierResponse, error) {
	count := len(request.RegionIds)
	if len(request.ReplicaIds) != count || len(request.Terms) != count || len(request.ReadTimestamps) != count {
		return nil, errors.New("lists of a barrier request differ in length")
	}
	answers, output := make([]uint64, count), dispatcher{host: h}
	defer output.flush()
	for i, r := range h.index.getReplicas(request.RegionIds) {
		if r != nil && uint64(r.replicaID) == request.ReplicaIds[i] {
			answers[i] = r.answerProbe(request.Terms[i], protocol.Timestamp(request.ReadTimestamps[i]), &output)
		}
	}
	return &protocol.BarrierResponse{Answers: answers}, nil
}

// ConfirmsTerm reports whether the replica may count toward a quorum that confirms the leader of term.
func (r *Replica) ConfirmsTerm(term uint64) bool {
	output := dispatcher{host: r.host}
	defer output.flush()
	return r.answerProbe(term, 0, &output) != answerRefused
}

func (r *Replica) answerProbe(term uint64, readTS protocol.Timestamp, output *dispatcher) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
