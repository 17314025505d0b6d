package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runWithScheduler runs test on virtual time, in which a step takes as long as it sleeps.
func runWithScheduler(t *testing.T, threadCount int, test func(t *testing.T, s *Scheduler, jobs *sync.WaitGroup)) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(Config{ThreadCount: threadCount})
		defer s.Close()
		var jobs sync.WaitGroup
		defer jobs.Wait()
		test(t, s, &jobs)
	})
}

// runSteps runs stepCount steps of one quantum, and returns how long that took.
func runSteps(ctx context.Context, job *Job, stepCount int) (time.Duration, error) {
	startTime := time.Now()
	err := job.Run(ctx, func() (bool, error) {
		time.Sleep(Quantum)
		stepCount--
		return stepCount > 0, nil
	})
	return time.Since(startTime), err
}

func TestShortJobPassesLongOnes(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, s *Scheduler, jobs *sync.WaitGroup) {
		long := s.NewJob(time.Now())
		for range 8 {
			jobs.Go(func() {
				_, err := runSteps(t.Context(), long, 500)
				assert.NoError(t, err)
			})
		}
		time.Sleep(100 * Quantum)
		duration, err := runSteps(t.Context(), s.NewJob(time.Now()), 10)
		require.NoError(t, err)
		require.LessOrEqual(t, duration, 11*Quantum)
	})
}

func TestLongJobAdvancesUnderAStreamOfShortOnes(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, s *Scheduler, jobs *sync.WaitGroup) {
		long := s.NewJob(time.Now())
		_, err := runSteps(t.Context(), long, 5000)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 4 {
			jobs.Go(func() {
				for ctx.Err() == nil {
					_, _ = runSteps(ctx, s.NewJob(time.Now()), 1) // It fails only when ctx ends.
				}
			})
		}
		synctest.Wait()
		duration, err := runSteps(t.Context(), long, 3)
		require.NoError(t, err)
		require.Less(t, duration, 3*(maxDelay+10*Quantum))
	})
}

func TestOldestJobsFinishFirstInAnOverload(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, s *Scheduler, jobs *sync.WaitGroup) {
		const jobCount, stepCount = 100, 50
		// Half of the jobs' total time: with equal shares, none would finish.
		ctx, cancel := context.WithTimeout(t.Context(), jobCount*stepCount*Quantum/2)
		defer cancel()
		var finishedCount atomic.Int64
		for range jobCount {
			job := s.NewJob(time.Now())
			jobs.Go(func() {
				if _, err := runSteps(ctx, job, stepCount); err == nil {
					finishedCount.Add(1)
				}
			})
			time.Sleep(time.Microsecond)
		}
		time.Sleep(time.Second)
		duration, err := runSteps(ctx, s.NewJob(time.Now()), 1)
		require.NoError(t, err)
		require.Less(t, duration, 20*Quantum, "a short job passes them")
		jobs.Wait()
		require.GreaterOrEqual(t, finishedCount.Load(), int64(jobCount/2*8/10))
	})
}

func TestQueueIsBoundedAndCanceledJobsLeaveIt(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, s *Scheduler, jobs *sync.WaitGroup) {
		admitted, release := s.NewJob(time.Now()), make(chan struct{})
		jobs.Go(func() { assert.NoError(t, admitted.RunOnce(t.Context(), func() error { <-release; return nil })) })
		synctest.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		for range maxJobCount - 1 {
			jobs.Go(func() {
				assert.ErrorIs(t, s.NewJob(time.Now()).RunOnce(ctx, func() error { return errors.New("a canceled job ran") }), context.Canceled)
			})
		}
		synctest.Wait()
		_, err := runSteps(ctx, s.NewJob(time.Now()), 1)
		require.ErrorIs(t, err, ErrOverloaded)
		jobs.Go(func() { assert.NoError(t, admitted.RunOnce(t.Context(), func() error { return nil })) })
		synctest.Wait()

		cancel()
		synctest.Wait()
		require.Len(t, s.queue.entries, 1)
		close(release)
		_, err = runSteps(t.Context(), s.NewJob(time.Now()), 1)
		require.NoError(t, err)
	})
}

func TestFailedStepEndsOnlyItsTask(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, s *Scheduler, _ *sync.WaitGroup) {
		require.ErrorContains(t, s.NewJob(time.Now()).RunOnce(t.Context(), func() error { panic("defect") }), "defect")
		require.ErrorIs(t, s.NewJob(time.Now()).Run(t.Context(), func() (bool, error) { return true, errors.ErrUnsupported }), errors.ErrUnsupported)
		ctx, cancel := context.WithTimeout(t.Context(), 5*Quantum/2)
		defer cancel()
		duration, err := runSteps(ctx, s.NewJob(time.Now()), 100)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3*Quantum, duration, "Run returns after the running step")
	})
}
