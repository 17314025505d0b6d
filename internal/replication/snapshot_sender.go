package replication

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"tessel/internal/protocol"
	"tessel/internal/storage"
)

const (
	snapshotChunkSize    = 1 << 20
	snapshotChunkTimeout = 30 * time.Second
	maxSnapshotSends     = 4
	snapshotRetryTicks   = 3
	// missingVoterTicks is how long a voter may be missing before it gets a snapshot. Usually its node is
	// about to apply the split that creates it. A region without a leader does not wait.
	missingVoterTicks = 3
)

var errSnapshotComplete = errors.New("receiver needs no more chunks")

// snapshotSender streams snapshots. Any replica may send one, since applied state is committed: a
// region whose other voter has no replica could otherwise never elect a leader.
type snapshotSender struct {
	host    *Host
	limiter *rate.Limiter
	jobs    batchRunner[snapshotJob]
}

type snapshotJob struct {
	replica  *Replica
	receiver *member
}

func (s *snapshotSender) initialize(host *Host) {
	s.host, s.limiter = host, rate.NewLimiter(rate.Limit(host.config.SnapshotRate), snapshotChunkSize)
	s.jobs.host, s.jobs.maxRunning, s.jobs.maxBatchSize = host, maxSnapshotSends, 1
	s.jobs.runBatch = func(jobs []snapshotJob) { s.runJob(jobs[0]) }
}

func (r *Replica) handleMissingReplicaLocked(m *member) {
	now := r.host.getTick()
	if m.missingSince == 0 {
		m.missingSince = now
	}
	if !m.isVoter() || now-m.missingSince >= missingVoterTicks || !r.hasLiveLeaderLocked() {
		r.requestSnapshotLocked(m)
	}
}

func (r *Replica) requestSnapshotLocked(m *member) {
	if r.host.getTick() >= m.nextSnapshotTick {
		m.nextSnapshotTick = neverTick
		r.host.sender.jobs.push(snapshotJob{r, m})
	}
}

func (s *snapshotSender) runJob(job snapshotJob) {
	h, r, receiver := s.host, job.replica, job.receiver
	var header *protocol.SnapshotHeader
	var view *pebble.Snapshot
	if r.mayCreateReplica(receiver) {
		header, view = r.captureSnapshot(receiver)
	}
	isComplete := false
	if header != nil {
		err := s.streamSnapshot(receiver.peer, header, view)
		mustSucceed(view.Close(), "close an engine snapshot")
		if isComplete = errors.Is(err, errSnapshotComplete); !isComplete {
			h.config.Logger.Debug("snapshot failed", "region_id", r.regionID, "to_node_id", receiver.nodeID, "error", err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receiver.nextSnapshotTick, receiver.snapshotIndex = h.getTick()+snapshotRetryTicks, 0
	if !isComplete {
		return
	}
	h.metrics.snapshotsSent.Inc()
	receiver.missingSince = 0
	if r.isLeader() {
		// The index is committed, so it is in the log of the leader of any later term too.
		acknowledgement := r.newLocalMessage(raftpb.MsgAppResp, receiver.replicaID, r.term)
		*acknowledgement.Index = header.Applied.AppliedIndex
		r.inbox.pushEnvelope(envelope{message: acknowledgement})
		r.requestHeartbeatLocked(receiver)
		r.schedule()
	}
}

// mayCreateReplica is false if receiver is a learner only in an outdated descriptor. A new learner needs no
// recovery, but that node may have been a voter since, on a disk state that it has lost.
func (r *Replica) mayCreateReplica(receiver *member) bool {
	r.mutex.Lock()
	isVoter := receiver.isVoter()
	r.mutex.Unlock()
	if isVoter {
		return true
	}
	_, err := r.host.ConfirmLeadership(r.host.ctx, r.regionID)
	return err == nil
}

// captureSnapshot returns nil if the receiver can no longer use a snapshot of this replica.
func (r *Replica) captureSnapshot(receiver *member) (*protocol.SnapshotHeader, *pebble.Snapshot) {
	r.viewMutex.RLock()
	defer r.viewMutex.RUnlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped || r.findMember(receiver.replicaID) == nil || !receiver.peer.isLive() || r.host.ctx.Err() != nil {
		return nil, nil
	}
	receiver.snapshotIndex = r.appliedIndex
	return &protocol.SnapshotHeader{
		ToReplicaId: receiver.replicaID,
		SenderTerm:  r.term,
		State:       r.state,
		Applied:     newAppliedState(r.log.getPosition(r.appliedIndex), r.attributes),
	}, r.host.config.Engine.NewSnapshot()
}

// streamSnapshot returns errSnapshotComplete on success.
func (s *snapshotSender) streamSnapshot(receiver *peer, header *protocol.SnapshotHeader, view *pebble.Snapshot) error {
	chunk := &protocol.SnapshotChunk{ToNodeId: uint64(receiver.nodeID), Header: header}
	for spanIndex, span := range s.host.config.StateMachine.EngineSpans(header.State.Region.Span()) {
		err := storage.ScanSpan(view, span, func(key, value []byte) error {
			chunk.Records = appendSnapshotRecord(chunk.Records, spanIndex, key, value)
			if len(chunk.Records) < cmp.Or(s.host.config.Engine.Hooks.SnapshotChunkSize, snapshotChunkSize) {
				return nil
			}
			return s.sendChunk(receiver, chunk)
		})
		if err != nil {
			return err
		}
	}
	chunk.IsLast = true
	return s.sendChunk(receiver, chunk)
}

func appendSnapshotRecord(records []byte, spanIndex int, key, value []byte) []byte {
	return appendBytes(appendBytes(appendUvarints(records, uint64(spanIndex)), key), value)
}

// sendChunk sends chunk and resets it to be the next one.
func (s *snapshotSender) sendChunk(receiver *peer, chunk *protocol.SnapshotChunk) error {
	h := s.host
	for size := len(chunk.Records); size > 0; size -= snapshotChunkSize {
		if err := s.limiter.WaitN(h.ctx, min(size, snapshotChunkSize)); err != nil {
			return err
		}
	}
	ctx, cancel := receiver.newCallContext(snapshotChunkTimeout)
	defer cancel()
	response, err := protocol.SendSnapshotChunk.Call(ctx, h.config.Client, receiver.getAddress(), chunk)
	if err != nil {
		return err
	} else if response.IsComplete {
		return errSnapshotComplete
	}
	chunk.Header, chunk.SessionId, chunk.Records = nil, response.SessionId, chunk.Records[:0]
	return nil
}
