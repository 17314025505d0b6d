package admission

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Quantum is how long a step should take at most, and how long a thread runs steps before it chooses again.
	Quantum = time.Millisecond
	// maxJobCount bounds the jobs that are running or waiting.
	maxJobCount = 1024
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
	// directCount is the number of running calls of RunDirectly.
	directCount atomic.Int64

	mutex sync.Mutex
	// queue is empty if idleThreads is not.
	queue runQueue[*task]
	// idleThreads is a stack, so that a light load stays on threads with warm caches.
	idleThreads []chan *task
	// jobCount may be read without the mutex.
	jobCount atomic.Int64
	isClosed bool
}

// Job is the work of one request.
type Job struct {
	scheduler *Scheduler
	startTime time.Time
	// The scheduler's mutex guards these fields.
	usedTime   time.Duration
	taskCount  int
	isAdmitted bool
}

// task is one call of Job.Run.
type task struct {
	ctx    context.Context
	job    *Job
	step   func() (hasMore bool, err error)
	result chan error
}

// NewScheduler starts the threads.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{threadCount: config.ThreadCount}
	for range config.ThreadCount {
		tasks := make(chan *task, 1)
		s.idleThreads = append(s.idleThreads, tasks)
		s.threads.Go(func() {
			if config.PrepareThread != nil {
				config.PrepareThread()
			}
			for t := range tasks {
				for t != nil {
					t = s.runQuantum(t, tasks)
				}
			}
		})
	}
	return s
}

// Close waits for the running calls of Job.Run and ends the threads. No call may begin afterwards.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.isClosed = true
	for _, tasks := range s.idleThreads {
		close(tasks)
	}
	s.idleThreads = nil
	s.mutex.Unlock()
	s.threads.Wait()
}

// ThreadCount returns the largest number of steps that run at once.
func (s *Scheduler) ThreadCount() int { return s.threadCount }

// NewJob returns a job that has used no time, for a statement that began at startTime. It needs no cleanup.
func (s *Scheduler) NewJob(startTime time.Time) *Job { return &Job{scheduler: s, startTime: startTime} }

// IsOverloaded reports whether so many jobs wait that only some of them advance.
func (s *Scheduler) IsOverloaded() bool {
	return s.jobCount.Load() > int64(overloadFactor*s.threadCount)
}

// RunDirectly calls step on the calling goroutine for up to duration, so that a look-up needs no other thread. A
// step can take far longer, so it calls none while as many calls are running as the scheduler has threads.
func (s *Scheduler) RunDirectly(duration time.Duration, step func() (hasMore bool, err error)) (hasMore bool, err error) {
	defer s.directCount.Add(-1)
	if hasMore = true; s.directCount.Add(1) > int64(s.threadCount) {
		return true, nil
	}
	for startTime := time.Now(); hasMore && err == nil && time.Since(startTime) < duration; {
		hasMore, err = step()
	}
	return hasMore, err
}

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
	if !t.job.isAdmitted && s.jobCount.Load() >= maxJobCount {
		return ErrOverloaded
	}
	t.job.isAdmitted = true
	if t.job.taskCount++; t.job.taskCount == 1 {
		s.jobCount.Add(1)
	}
	if last := len(s.idleThreads) - 1; last >= 0 {
		s.idleThreads[last] <- t
		s.idleThreads = s.idleThreads[:last]
	} else {
		s.queue.push(t, t.job.startTime, t.job.usedTime)
	}
	return nil
}

// cancel finishes t if it is queued. Otherwise its thread does so after the current step.
func (s *Scheduler) cancel(t *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.remove(t) {
		s.finishLocked(t, t.ctx.Err())
	}
}

func (s *Scheduler) finishLocked(t *task, err error) {
	if t.job.taskCount--; t.job.taskCount == 0 {
		s.jobCount.Add(-1)
	}
	t.result <- err
}

// runQuantum runs steps of t, and returns the thread's next task. If there is none, the thread becomes idle.
func (s *Scheduler) runQuantum(t *task, threadTasks chan *task) (next *task) {
	startTime := time.Now()
	hasMore, err := t.runSteps(startTime)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.job.usedTime += time.Since(startTime)
	if hasMore && err == nil {
		err = t.ctx.Err()
	}
	if hasMore && err == nil {
		s.queue.push(t, t.job.startTime, t.job.usedTime)
	} else {
		s.finishLocked(t, err)
	}
	switch {
	case len(s.queue.entries) > 0:
		next = s.queue.pop(s.IsOverloaded())
	case s.isClosed:
		close(threadTasks)
	default:
		s.idleThreads = append(s.idleThreads, threadTasks)
	}
	return next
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
