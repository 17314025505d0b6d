package replication

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/replication/quorum"
	"tessel/internal/timeutil"
)

// Raft bounds the appends in flight for each region, so a node that returns would get the missed entries of all its regions at once.
// Raft therefore cannot read the entries that the leader has applied. A catchUpSender passes those to each peer, one window
// for all regions at a time, and the peer acknowledges them after it has applied them. The window shrinks when that takes longer,
// as it does when either node is busy. See journal/catch-up.md.

const (
	// maxUnscheduledCatchUpSize is the size in bytes of cached entries that a follower gets without a window.
	maxUnscheduledCatchUpSize = 64 << 10
	// The bounds of a window, in bytes. Each append counts as at least minAppendCost.
	minCatchUpWindow, maxCatchUpWindow, minAppendCost = 64 << 10, 4 << 20, 2 << 10
	// The time by which a window may exceed the shortest one, if no commit waits for it and otherwise.
	backgroundQueueDelay, urgentQueueDelay = 20 * time.Millisecond, 200 * time.Millisecond
	// catchUpTimeout ends the wait for a replica that has stopped answering while its node is live.
	catchUpTimeout = 5 * time.Second
)

// catchUpPriority is an index of peer.catchUp.
type catchUpPriority int

const (
	backgroundCatchUp catchUpPriority = iota
	urgentCatchUp
	catchUpPriorityCount
)

// catchUpState is a leader's state for the followers that lack applied entries.
type catchUpState struct {
	// readCredit is the size in bytes of the applied entries that Raft may read next. The read resets it, and sets readSize.
	readCredit, readSize int
	// hasDeniedRead is set from a read without credit until the followers are queued.
	hasDeniedRead bool
}

// readEntriesForFollowerLocked returns no entries if they need a window and the replica has no credit. Raft then sends an empty append.
func (r *Replica) readEntriesForFollowerLocked(startIndex, endIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	state := &r.catchUp
	if state.readCredit == 0 {
		if unsent := r.log.ListCachedAfter(startIndex - 1); unsent == nil || sumEntrySizes(unsent, maxUnscheduledCatchUpSize) > maxUnscheduledCatchUpSize {
			state.hasDeniedRead = true
			return nil, nil
		}
		return r.readEntriesLocked(startIndex, endIndex, maxSize)
	}
	entries, err := r.readEntriesLocked(startIndex, endIndex, min(maxSize, uint64(state.readCredit)))
	state.readCredit, state.readSize = 0, sumEntrySizes(entries, maxCatchUpWindow)
	return entries, err
}

// queueLaggingFollowersLocked follows the steps of Raft. A follower is queued once an empty append has found the end of its log.
func (r *Replica) queueLaggingFollowersLocked() {
	if !r.catchUp.hasDeniedRead {
		return
	} else if r.catchUp.hasDeniedRead = false; !r.isLeader() {
		return
	}
	var lagging []*member
	current := r.getLiveMembersLocked()
	var behind quorum.MemberSet
	r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := r.findMember(replicaID); m.peer != nil && progress.Next <= r.appliedIndex {
			if behind |= m.bit; r.needsCatchUpLocked(m, &progress) {
				lagging = append(lagging, m)
			}
		}
	})
	isCommitWaiting := r.timers.stuckTicks > 1 || r.commitIndex < r.log.GetLastIndex() && !r.voters.IsQuorum(current&^behind)
	for _, m := range lagging {
		priority := backgroundCatchUp
		if isCommitWaiting || m == r.timers.transferee {
			priority = urgentCatchUp
		}
		if !m.isCatchUpQueued[priority] {
			m.isCatchUpQueued[priority] = true
			m.peer.catchUp[priority].push(catchUpJob{replica: r, receiver: m})
		}
	}
}

func (r *Replica) needsCatchUpLocked(m *member, progress *tracker.Progress) bool {
	return progress.State == tracker.StateReplicate && r.log.GetTruncatedIndex() < progress.Next && progress.Next <= r.appliedIndex && m.peer.isLive()
}

// findProgressLocked returns the zero value unless the replica leads and m is a member.
func (r *Replica) findProgressLocked(m *member) (found tracker.Progress) {
	if !r.isStopped && r.raft.BasicStatus().RaftState == raft.StateLeader {
		r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replicaID == m.replicaID {
				found = progress
			}
		})
	}
	return found
}

// catchUpJob is a follower that lacks applied entries. term and lastIndex describe what it was sent, and are 0 before.
type catchUpJob struct {
	replica         *Replica
	receiver        *member
	term, lastIndex uint64
}

// sendEntries makes Raft send about maxSize bytes, and returns their size. The acknowledgement queues the follower again if it needs more.
func (j *catchUpJob) sendEntries(priority catchUpPriority, maxSize int) (sentSize int) {
	r := j.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	j.receiver.isCatchUpQueued[priority] = false
	for progress := r.findProgressLocked(j.receiver); sentSize < maxSize && r.needsCatchUpLocked(j.receiver, &progress); {
		j.term, r.catchUp.readCredit = r.raft.BasicStatus().GetTerm(), maxSize-sentSize
		r.stepLocalLocked(r.newLocalMessage(raftpb.MsgHeartbeatResp, j.receiver.replicaID, j.term))
		if r.catchUp.readCredit != 0 {
			r.catchUp.readCredit = 0
			break // The region has its own limit in flight.
		}
		progress = r.findProgressLocked(j.receiver)
		j.lastIndex, sentSize = progress.Next-1, sentSize+max(r.catchUp.readSize, minAppendCost)
	}
	return sentSize
}

// waitForAcknowledgement returns false if the entries were lost, or the replica no longer leads.
func (j *catchUpJob) waitForAcknowledgement(ctx context.Context) (isAcknowledged bool) {
	r := j.replica
	_ = r.waitUntil(ctx, func() (bool, error) {
		progress := r.findProgressLocked(j.receiver)
		isAcknowledged = progress.Match >= j.lastIndex
		return isAcknowledged || progress.Next <= j.lastIndex || r.term != j.term, nil
	})
	return isAcknowledged
}

// catchUpSender serves the queued followers on one peer in order, on a goroutine that exists only while there are any.
type catchUpSender struct {
	peer     *peer
	priority catchUpPriority

	mutex     sync.Mutex
	jobs      []catchUpJob
	isRunning bool
}

func (s *catchUpSender) push(job catchUpJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.jobs = append(s.jobs, job); !s.isRunning {
		s.isRunning = true
		s.peer.host.startTask(s.sendWindows)
	}
}

// takeJob returns false if the queue is empty. If mayStop is set, the caller must then return.
func (s *catchUpSender) takeJob(mayStop bool) (job catchUpJob, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.jobs) == 0 {
		s.jobs, s.isRunning = nil, !mayStop
		return job, false
	}
	job, s.jobs[0], s.jobs = s.jobs[0], job, s.jobs[1:]
	return job, true
}

func (s *catchUpSender) sendWindows() {
	h := s.peer.host
	window := catchUpWindow{size: minCatchUpWindow, maxQueueDelay: [...]time.Duration{backgroundQueueDelay, urgentQueueDelay}[s.priority]}
	for h.ctx.Err() == nil {
		startTime := time.Now()
		sent, sentSize := s.sendWindow(window.size)
		if len(sent) == 0 {
			return
		}
		h.metrics.catchUpBytes.Add(float64(sentSize))
		if s.waitForAcknowledgements(sent) {
			window.adjustSize(sentSize, time.Since(startTime))
		} else {
			window.size = minCatchUpWindow
			timeutil.Sleep(h.ctx, tickInterval)
		}
	}
}

// sendWindow returns the jobs that have sent entries. If there are none, the sender has stopped.
func (s *catchUpSender) sendWindow(windowSize int) (sent []catchUpJob, sentSize int) {
	output := dispatcher{host: s.peer.host}
	defer output.flush()
	for sentSize < windowSize {
		job, isFound := s.takeJob(len(sent) == 0)
		if !isFound {
			break
		} else if size := job.sendEntries(s.priority, windowSize-sentSize); size > 0 {
			sent, sentSize = append(sent, job), sentSize+size
		}
		output.schedule(job.replica)
	}
	return sent, sentSize
}

func (s *catchUpSender) waitForAcknowledgements(sent []catchUpJob) (areAllAcknowledged bool) {
	ctx, cancel := s.peer.newCallContext(catchUpTimeout)
	defer cancel()
	areAllAcknowledged = true
	for i := range sent {
		areAllAcknowledged = sent[i].waitForAcknowledgement(ctx) && areAllAcknowledged
	}
	return areAllAcknowledged
}

// catchUpWindow follows the delay that a window meets or causes, on the sender, the network and the receiver.
type catchUpWindow struct {
	size          int
	maxQueueDelay time.Duration
	// minDuration is that of the fastest window, which stands for the round trip and the sync.
	minDuration time.Duration
}

// adjustSize is called after sentSize bytes were acknowledged within duration.
func (w *catchUpWindow) adjustSize(sentSize int, duration time.Duration) {
	if w.minDuration == 0 || duration < w.minDuration {
		w.minDuration = duration
	}
	if duration > w.minDuration+w.maxQueueDelay {
		w.size = max(w.size/2, minCatchUpWindow)
	} else if sentSize >= w.size {
		w.size = min(w.size+w.size/2, maxCatchUpWindow)
	}
}
