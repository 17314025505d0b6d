package replication

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/snapshot"
)

const (
	snapshotChunkTimeout = 30 * time.Second
	// A node sends two snapshots at a time for each processor, within these bounds.
	minSnapshotSends, maxSnapshotSends = 4, 16
	snapshotRetryTicks                 = 3
	// missingVoterTicks is how long a voter may be missing before it gets a snapshot. Usually its node is
	// about to apply the split that creates it. A region without a leader does not wait.
	missingVoterTicks = 3
)

// snapshotSender streams snapshots. Any replica may send one, since applied state is committed: a
// region whose other voter has no replica could otherwise never elect a leader.
type snapshotSender struct {
	host     *Host
	streamer *snapshot.Streamer
	jobs     batchRunner[snapshotJob]
}

type snapshotJob struct {
	replica  *Replica
	receiver *member
}

func (s *snapshotSender) initialize(host *Host) {
	s.host, s.streamer = host, snapshot.NewStreamer(host.config.SnapshotRate, host.config.Engine.Hooks.SnapshotChunkSize)
	s.jobs.host, s.jobs.maxRunning, s.jobs.maxBatchSize = host, min(max(2*runtime.GOMAXPROCS(0), minSnapshotSends), maxSnapshotSends), 1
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
		var err error
		if stream := func() { err = s.streamSnapshot(receiver.peer, header, view) }; header.Applied.SizeBytes > snapshot.ChunkSize {
			h.config.Engine.RunInBackground(stream)
		} else {
			stream()
		}
		mustSucceed(view.Close(), "close an engine snapshot")
		if isComplete = err == nil; !isComplete {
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
		Applied:     newAppliedState(r.log.GetPosition(r.appliedIndex), r.attributes),
	}, r.host.config.Engine.NewSnapshot()
}

func (s *snapshotSender) streamSnapshot(receiver *peer, header *protocol.SnapshotHeader, view *pebble.Snapshot) error {
	h := s.host
	spans := h.config.StateMachine.EngineSpans(header.State.Region.Span())
	var buffer []byte
	return s.streamer.Stream(h.ctx, header, view, spans, func(chunk *protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error) {
		ctx, cancel := receiver.newCallContext(snapshotChunkTimeout)
		defer cancel()
		sent := &protocol.SnapshotChunk{ToNodeId: uint64(receiver.nodeID), SessionId: chunk.SessionId, Header: chunk.Header, Records: chunk.Records, IsLast: chunk.IsLast}
		if compressed := codec.Compress(&buffer, chunk.Records); compressed != nil {
			sent.Records, sent.IsCompressed = compressed, true
		}
		return protocol.SendSnapshotChunk.Call(ctx, h.config.Client, receiver.getAddress(), sent)
	})
}
