package replication

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/readindex"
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
	// answerSynced is answerConfirmed with readindex.Answer.IsSynced.
	answerSynced
)

// barrierProbe asks one member about the term of one wait. It is sent after it is queued, so a barrier
// never shares an answer that was requested before it began.
type barrierProbe struct {
	wait     *barrierWait
	regionID protocol.RegionID
	ownLog   probedLog
	// stampedConfirmation names the member at the wait's epoch. If it has a stamp, comparing that is enough.
	stampedConfirmation
}

// probedLog is the log of a follower before it probes another, or else the zero value.
type probedLog struct {
	lastIndex uint64
	isSynced  bool
	// mayForward lets the follower with the longer log send its last entries to the other.
	mayForward bool
}

func (w *barrierWait) queueProbe(target stampedConfirmation, ownLog probedLog) {
	round := w.round
	i := slices.IndexFunc(round.probes, func(group peerProbes) bool { return group.peer == target.peer })
	if i < 0 {
		i, round.probes = len(round.probes), append(round.probes, peerProbes{peer: target.peer})
	}
	round.probes[i].probes = append(round.probes[i].probes, barrierProbe{w, w.replica.regionID, ownLog, target})
	w.probed |= target.bit
	w.AddProbe()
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

// sendBackupProbes asks the remaining members for the waits that are pending.
func (b *barrierRound) sendBackupProbes(waits []barrierWait, isLeaderStalled bool) {
	b.asksOneMember, b.isBackup = false, true
	for i := range waits {
		if w, r := &waits[i], waits[i].replica; w.outcome.Load() == waitPending {
			r.mutex.Lock()
			r.resumeWaitLocked(w, isLeaderStalled)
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
	request := &protocol.BarrierRequest{
		FromNodeId: uint64(p.host.config.NodeID), ToNodeId: uint64(p.nodeID), NeedsTermStamps: len(probes) >= minStampedProbeCount,
	}
	isListed := func(probe *barrierProbe) bool { return probe.stamp == 0 || !request.NeedsTermStamps }
	for i := range probes {
		if probe := &probes[i]; isListed(probe) {
			request.RegionIds, request.ReplicaIds = append(request.RegionIds, uint64(probe.regionID)), append(request.ReplicaIds, probe.replicaID)
			request.Terms, request.ReadTimestamps = append(request.Terms, probe.wait.Term), append(request.ReadTimestamps, uint64(probe.wait.round.readTS))
			request.LastIndexes, request.NeedsEntries = append(request.LastIndexes, probe.ownLog.lastIndex), request.NeedsEntries || probe.ownLog.mayForward
		}
	}
	response := p.requestConfirmations(request)
	listedCount, output := 0, dispatcher{host: p.host}
	defer output.flush()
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
			probe.wait.replica.handleAnswer(probe, answer, &output)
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

func (a probeAnswer) decode() readindex.Answer {
	answer := readindex.Answer{IsConfirmed: a.value != answerRefused, LastIndex: a.lastIndex, IsSynced: a.value == answerSynced}
	if a.value > answerSynced {
		answer.Index = a.value
	}
	return answer
}

func (r *Replica) handleAnswer(probe *barrierProbe, received probeAnswer, output *dispatcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w, known, answer, state := probe.wait, &r.reads.confirmation, received.decode(), r.getReadStateLocked()
	isCurrent := r.isLeader() && w.Term == r.term && w.Epoch == r.epoch
	if !answer.IsConfirmed && known.peer == probe.peer {
		known.stamp = 0
	} else if answer.IsConfirmed && received.stamp != 0 && isCurrent && r.voters.IsQuorum(r.self|probe.bit) {
		*known = probe.stampedConfirmation
		known.stamp = received.stamp
	}
	w.AcceptAnswer(&state, probe.bit, answer)
	if probe.ownLog.lastIndex != 0 && answer.IsConfirmed && probe.peer.mayAcknowledge() {
		if index := w.InferCommit(&state, probe.bit, answer, probe.ownLog.lastIndex); probe.ownLog.isSynced && index != 0 && r.commitAsFollowerLocked(index) {
			w.RecordCommit(index)
		}
		if probe.ownLog.mayForward && answer.LastIndex != 0 {
			r.forwardEntriesLocked(r.findMember(probe.replicaID), w.Term, answer.LastIndex, output)
		}
	}
	if answer.IsConfirmed && answer.Index == 0 && r.mayInferCommitLocked(w) {
		w.probed &^= probe.bit // One of the two logs may be synced or longer by the next backup probe.
	}
	r.advanceWaitLocked(w)
}

func (h *Host) handleConfirmTerms(_ context.Context, request *protocol.BarrierRequest) (*protocol.BarrierResponse, error) {
	count := len(request.RegionIds)
	if len(request.ReplicaIds) != count || len(request.Terms) != count || len(request.ReadTimestamps) != count || len(request.LastIndexes) != count {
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
			if request.LastIndexes[i] != 0 && response.Answers[i] == answerConfirmed && r.answerFollowerLocked(request, i, &output) {
				response.Answers[i] = answerSynced
			}
			r.mutex.Unlock()
		}
	}
	return response, nil
}

// answerFollowerLocked serves the probe at index i of another follower, and returns readindex.Answer.IsSynced.
func (r *Replica) answerFollowerLocked(request *protocol.BarrierRequest, i int, output *dispatcher) (isSynced bool) {
	sender := r.findMember(r.state.Region.FindReplica(protocol.NodeID(request.FromNodeId)).GetReplicaId())
	if sender == nil || sender.peer == nil || !sender.peer.mayAcknowledge() {
		return false
	} else if request.NeedsEntries {
		r.forwardEntriesLocked(sender, request.Terms[i], request.LastIndexes[i], output)
	}
	return r.isLogSyncedLocked(request.Terms[i])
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
		index := r.reads.TakeIndex(readTS, r.commitIndex)
		r.announceCommitLocked(index, output)
		return index
	}
	return answerConfirmed
}
