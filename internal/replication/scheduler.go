package replication

import (
	"slices"
	"sync"
	"sync/atomic"
)

// batchLimits bounds a worker's round. It sends its messages and starts the sync of its log writes after
// replicaCount replicas, or before it exceeds applySize bytes of entries.
type batchLimits struct{ replicaCount, applySize int }

// chooseBatchLimits keeps a round to about 100 µs if other cores can work on its results meanwhile. On one
// core they would only interrupt it, so all appends of a request share one frame for each peer and one sync.
func chooseBatchLimits(coreCount int) batchLimits {
	if coreCount == 1 {
		return batchLimits{replicaCount: 256, applySize: 32 << 10}
	}
	return batchLimits{replicaCount: 16, applySize: 2 << 10}
}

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
	limits batchLimits
	// isExpediting is set while a late barrier processes replicas out of turn.
	isExpediting atomic.Bool

	mutex    sync.Mutex
	nonEmpty sync.Cond
	queue    []*Replica
	isClosed bool
}

func (s *scheduler) initialize(limits batchLimits) { s.limits, s.nonEmpty.L = limits, &s.mutex }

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
	count := min(len(s.queue), s.limits.replicaCount)
	batch = append(batch, s.queue[:count]...)
	clear(s.queue[:count])
	if count == len(s.queue) {
		s.queue = s.queue[:0]
	} else {
		s.queue = s.queue[count:]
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

func (h *Host) startWorkers() {
	if prepare := h.config.PrepareSoleWorker; prepare != nil {
		h.startTask(func() {
			prepare()
			h.runWorker()
		})
		return
	}
	for range h.config.WorkerCount {
		h.startTask(h.runWorker)
	}
}

func (h *Host) runWorker() {
	w := worker{output: dispatcher{host: h}}
	buffer := make([]*Replica, 0, h.scheduler.limits.replicaCount)
	for w.batch = h.scheduler.pop(buffer); w.batch != nil; w.batch = h.scheduler.pop(buffer) {
		w.processBatch()
	}
}

func (w *worker) processBatch() {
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

var inlineWorkers = sync.Pool{New: func() any { return &worker{isInline: true} }}

// flushInline is flush for a goroutine that holds no lock and would wait next. That does one round of the replicas' Raft
// steps itself, which cost less than the wake-up of a worker. So appends and acknowledgements wait for no apply of another region.
func (d *dispatcher) flushInline() {
	h, count := d.host, min(len(d.replicas), d.host.scheduler.limits.replicaCount)
	if count == 0 || !h.beginTask() {
		d.flush()
		return
	}
	defer h.tasks.Done()
	w := inlineWorkers.Get().(*worker)
	w.output.host, w.batch, d.replicas = h, d.replicas[:count], d.replicas[count:]
	d.flush()
	w.processBatch()
	w.output.host, w.batch = nil, nil
	clear(w.output.peers[:cap(w.output.peers)])
	inlineWorkers.Put(w)
}
