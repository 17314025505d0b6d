package admission

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Quantum is how long a step should take at most, and how long a thread runs steps before it chooses again.
	Quantum = time.Millisecond
	// A task's deadline is delayFactor times the time that its job has used after it was queued, and at most maxDelay.
	delayFactor = 10
	maxDelay    = time.Second
	// maxJobCount bounds the jobs that are running or waiting.
	maxJobCount = 1024
	// longJobTime is the used time from which a job gets only the threads that SetSpareShare allows.
	longJobTime = 150 * time.Millisecond
	// minSpareShare is the share of the threads that long jobs get on a saturated machine.
	minSpareShare = 0.125
)

// ErrOverloaded means that the scheduler has refused a job before its first step.
var ErrOverloaded = errors.New("too many large queries are waiting for a processor")

// Config configures NewScheduler.
type Config struct {
	// ThreadCount is at least 1.
	ThreadCount int
	// PrepareThread, if not nil, is called once on each of the scheduler's goroutines. See LowerThreadPriority.
	PrepareThread func()
}

// Scheduler runs the steps of jobs. It is safe for concurrent use.
type Scheduler struct {
	threadCount int
	threads     sync.WaitGroup

	mutex sync.Mutex
	// queue is sorted by deadline. If a thread is idle, it has only tasks that wait for longTaskLimit.
	queue []*task
	// idleThreads is a stack, so that a light load stays on threads with warm caches.
	idleThreads []chan *task
	jobCount    int
	// longTaskCount is the number of running tasks of long jobs. No more start at longTaskLimit, which is at least 1.
	longTaskCount, longTaskLimit int
	isClosed                     bool
}

// Job is the work of one request.
type Job struct {
	scheduler    *Scheduler
	isMarkedLong atomic.Bool
	// The scheduler's mutex guards these fields.
	usedTime   time.Duration
	taskCount  int
	isAdmitted bool
}

// task is one call of Job.Run.
type task struct {
	ctx      context.Context
	job      *Job
	step     func() (hasMore bool, err error)
	deadline time.Time
	result   chan error
	// isLong is whether the running quantum counts in longTaskCount.
	isLong bool
}

// NewScheduler starts the threads.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{threadCount: config.ThreadCount, longTaskLimit: config.ThreadCount}
	for range config.ThreadCount {
		tasks := make(chan *task, 1)
		s.idleThreads = append(s.idleThreads, tasks)
		s.threads.Go(func() {
			if config.PrepareThread != nil {
				config.PrepareThread()
			}
			for t := range tasks {
				s.runQuantum(t, tasks)
			}
		})
	}
	return s
}

// Close waits for the running calls of Job.Run and ends the threads. No call may begin afterwards.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.dispatchLocked()
	s.mutex.Unlock()
	s.threads.Wait()
}

// ThreadCount returns the largest number of steps that run at once.
func (s *Scheduler) ThreadCount() int { return s.threadCount }

// SetSpareShare limits long jobs to the share of the threads that other work leaves unused, and at least
// minSpareShare. A low priority is not enough: without an idle core, a thread that wakes often waits.
func (s *Scheduler) SetSpareShare(share float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.longTaskLimit = max(int(math.Round(max(share, minSpareShare)*float64(s.threadCount))), 1)
	s.dispatchLocked()
}

// NewJob returns a job that has used no time. It needs no cleanup.
func (s *Scheduler) NewJob() *Job { return &Job{scheduler: s} }

// MarkLong makes j a long job from its next quantum on, whatever time it has used.
func (j *Job) MarkLong() { j.isMarkedLong.Store(true) }

// Run calls step, on any of the scheduler's threads, until it has no more work, fails or panics, or ctx
// ends. No step is running when Run returns. A step must not wait for another step or for the network.
func (j *Job) Run(ctx context.Context, step func() (hasMore bool, err error)) error {
	t := &task{ctx: ctx, job: j, step: step, result: make(chan error, 1)}
	if err := j.scheduler.submit(t); err != nil {
		return err
	}
	select {
	case err := <-t.result:
		return err
	case <-ctx.Done():
		j.scheduler.cancel(t)
		return <-t.result
	}
}

// RunOnce is Run for a single step.
func (j *Job) RunOnce(ctx context.Context, step func() error) error {
	return j.Run(ctx, func() (bool, error) { return false, step() })
}

func (s *Scheduler) submit(t *task) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !t.job.isAdmitted && s.jobCount >= maxJobCount {
		return ErrOverloaded
	}
	t.job.isAdmitted = true
	if t.job.taskCount++; t.job.taskCount == 1 {
		s.jobCount++
	}
	s.enqueueLocked(t)
	s.dispatchLocked()
	return nil
}

// dispatchLocked passes queued tasks to idle threads. After Close, it ends the threads that remain idle.
func (s *Scheduler) dispatchLocked() {
	for last := len(s.idleThreads) - 1; last >= 0; last-- {
		if t := s.takeTaskLocked(); t != nil {
			s.idleThreads[last] <- t
		} else if s.isClosed {
			close(s.idleThreads[last])
		} else {
			return
		}
		s.idleThreads = s.idleThreads[:last]
	}
}

// takeTaskLocked removes and returns the first queued task that may run, or nil.
func (s *Scheduler) takeTaskLocked() *task {
	for index, t := range s.queue {
		if t.isLong = t.job.usedTime >= longJobTime || t.job.isMarkedLong.Load(); t.isLong {
			if s.longTaskCount >= s.longTaskLimit {
				continue
			}
			s.longTaskCount++
		}
		s.queue = slices.Delete(s.queue, index, index+1)
		return t
	}
	return nil
}

func (s *Scheduler) enqueueLocked(t *task) {
	t.deadline = time.Now().Add(min(delayFactor*t.job.usedTime, maxDelay))
	// Equal deadlines stay in the order of their arrival.
	index := sort.Search(len(s.queue), func(i int) bool { return s.queue[i].deadline.After(t.deadline) })
	s.queue = slices.Insert(s.queue, index, t)
}

// cancel finishes t if it is queued. Otherwise its thread does so after the current step.
func (s *Scheduler) cancel(t *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.queue, t); index >= 0 {
		s.queue = slices.Delete(s.queue, index, index+1)
		s.finishLocked(t, t.ctx.Err())
	}
}

func (s *Scheduler) finishLocked(t *task, err error) {
	if t.job.taskCount--; t.job.taskCount == 0 {
		s.jobCount--
	}
	t.result <- err
}

// runQuantum runs steps of t. The thread then becomes idle, and is the first to get another task.
func (s *Scheduler) runQuantum(t *task, threadTasks chan *task) {
	startTime := time.Now()
	hasMore, err := t.runSteps(startTime)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.job.usedTime += time.Since(startTime)
	if t.isLong {
		s.longTaskCount--
	}
	if hasMore && err == nil {
		err = t.ctx.Err()
	}
	if hasMore && err == nil {
		s.enqueueLocked(t)
	} else {
		s.finishLocked(t, err)
	}
	s.idleThreads = append(s.idleThreads, threadTasks)
	s.dispatchLocked()
}

func (t *task) runSteps(startTime time.Time) (hasMore bool, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in a scheduled step: %v\n%s", value, debug.Stack())
		}
	}()
	for hasMore = true; hasMore && err == nil && time.Since(startTime) < Quantum; {
		if err = t.ctx.Err(); err == nil {
			hasMore, err = t.step()
		}
	}
	return hasMore, err
}
