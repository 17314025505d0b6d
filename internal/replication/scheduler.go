package replication

import (
	"slices"
	"sync"
)

// A worker flushes its messages after workerBatchSize replicas, or before it exceeds maxBatchApplySize
// bytes of entries, which take about 100 µs to apply.
const (
	workerBatchSize   = 16
	maxBatchApplySize = 2 << 10
)

// The values of Replica.schedulingState.
const (
	unscheduled int32 = iota
	queued
	running
	// runningWithNewWork makes the worker queue the replica again.
	runningWithNewWork
)

// scheduler is the queue of replicas that have work. It holds each replica at most once.
type scheduler struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	queue    []*Replica
	isClosed bool
}

func (s *scheduler) initialize() { s.nonEmpty.L = &s.mutex }

func (s *scheduler) push(replicas ...*Replica) {
	s.mutex.Lock()
	s.queue = append(s.queue, replicas...)
	s.mutex.Unlock()
	s.nonEmpty.Signal()
}

// putBack returns replicas from pop to the front of the queue.
func (s *scheduler) putBack(replicas []*Replica) {
	if len(replicas) > 0 {
		s.mutex.Lock()
		s.queue = slices.Insert(s.queue, 0, replicas...)
		s.mutex.Unlock()
		s.nonEmpty.Signal()
	}
}

// pop waits for replicas and appends some to batch. It returns nil after close.
func (s *scheduler) pop(batch []*Replica) []*Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 && !s.isClosed {
		s.nonEmpty.Wait()
	}
	if s.isClosed {
		return nil
	}
	count := min(len(s.queue), workerBatchSize)
	batch = append(batch, s.queue[:count]...)
	clear(s.queue[:count])
	if s.queue = s.queue[count:]; len(s.queue) > 0 {
		s.nonEmpty.Signal()
	}
	return batch
}

func (s *scheduler) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.nonEmpty.Broadcast()
}

// markScheduled records that the replica has work. If it returns true, the caller must queue the replica.
func (r *Replica) markScheduled() bool {
	for {
		switch r.schedulingState.Load() {
		case unscheduled:
			if r.schedulingState.CompareAndSwap(unscheduled, queued) {
				return true
			}
		case running:
			if r.schedulingState.CompareAndSwap(running, runningWithNewWork) {
				return false
			}
		default:
			return false
		}
	}
}

func (r *Replica) schedule() {
	if r.markScheduled() {
		r.host.scheduler.push(r)
	}
}

// releaseOwnership ends an ownership that was taken outside a worker, and resumes the work it blocked.
func (r *Replica) releaseOwnership() {
	r.ownership.Release()
	r.schedule()
}

func (h *Host) runWorker() {
	w := worker{output: dispatcher{host: h}}
	buffer := make([]*Replica, 0, workerBatchSize)
	for w.batch = h.scheduler.pop(buffer); w.batch != nil; w.batch = h.scheduler.pop(buffer) {
		for len(w.batch) > 0 {
			replica := w.batch[0]
			w.batch[0], w.batch = nil, w.batch[1:]
			replica.schedulingState.Store(running)
			if replica.ownership.TryAcquire() {
				w.process(replica)
				replica.ownership.Release()
			}
			if replica.schedulingState.Swap(unscheduled) == runningWithNewWork {
				w.output.schedule(replica)
			}
		}
		w.flush()
	}
}
