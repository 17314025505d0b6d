package admission_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	mebibyte     = 1 << 20
	poolLimit    = 64 * mebibyte
	stallTimeout = 5 * time.Second
)

func newAccount(pool *admission.MemoryPool) *admission.MemoryAccount {
	return &admission.MemoryAccount{Pool: pool}
}

func requireEmptyPool(t *testing.T, pool *admission.MemoryPool) {
	t.Helper()
	require.Equal(t, pool.GetMaxAccountSize(), newAccount(pool).GetAvailable())
	require.True(t, newAccount(pool).TryReserve(admission.Demand{SizeBytes: pool.GetMaxAccountSize(), IsAdmission: true}))
}

func TestLargeAccountsLeaveAReserveForSmallOnes(t *testing.T) {
	pool := admission.NewMemoryPool(poolLimit, stallTimeout)
	large, second, small := newAccount(pool), newAccount(pool), newAccount(pool)
	require.NoError(t, large.Resize(pool.GetMaxAccountSize()))

	err := second.Resize(mebibyte)
	require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(err))
	_, isExhausted := errors.AsType[*admission.ExhaustedError](err)
	require.True(t, isExhausted)
	require.NoError(t, small.Resize(poolLimit/256))

	large.Clear()
	require.Nil(t, second.Settle())
	second.Clear()
	small.Clear()
	requireEmptyPool(t, pool)
}

func TestOldestStatementIsServedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.NewMemoryPool(poolLimit, stallTimeout)
		holder := newAccount(pool)
		require.NoError(t, holder.Resize(pool.GetMaxAccountSize()))
		var order []int
		var waiters sync.WaitGroup
		for _, age := range []int{10, 30, 20} {
			waiters.Go(func() {
				account := newAccount(pool)
				defer account.Clear()
				assert.NoError(t, account.Reserve(t.Context(), admission.Demand{SizeBytes: 40 * mebibyte, StartTime: time.Now().Add(-time.Duration(age) * time.Second)}))
				order = append(order, age)
				// The last waiter waits longer than the timeout, but the queue advances.
				time.Sleep(stallTimeout - time.Second)
			})
		}
		synctest.Wait()
		holder.Clear()
		waiters.Wait()
		require.Equal(t, []int{30, 20, 10}, order)
		requireEmptyPool(t, pool)
	})
}

func TestAdmissionsLeaveMemoryForAdmittedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.NewMemoryPool(poolLimit, stallTimeout)
		demand := admission.Demand{SizeBytes: poolLimit / 2, IsAdmission: true}
		admitted, page := newAccount(pool), newAccount(pool)
		require.True(t, admitted.TryReserve(demand))
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- newAccount(pool).Reserve(ctx, demand) }()
		synctest.Wait()

		require.True(t, page.TryReserve(admission.Demand{SizeBytes: 4 * mebibyte, StartTime: time.Now()}))
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		admitted.Clear()
		page.Clear()
		requireEmptyPool(t, pool)
	})
}

func TestWaitForAnIdleHolderFailsAfterTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := admission.NewMemoryPool(poolLimit, stallTimeout), time.Now()
		require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(newAccount(pool).Reserve(t.Context(), admission.Demand{SizeBytes: poolLimit})))
		require.Zero(t, time.Since(startTime))

		require.NoError(t, newAccount(pool).Resize(pool.GetMaxAccountSize()))
		require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(newAccount(pool).Reserve(t.Context(), admission.Demand{SizeBytes: mebibyte})))
		require.Equal(t, stallTimeout, time.Since(startTime))
	})
}

func TestConcurrentAccountsReturnAllMemory(t *testing.T) {
	pool := admission.NewMemoryPool(poolLimit, time.Millisecond)
	var workers sync.WaitGroup
	for seed := range uint64(16) {
		workers.Go(func() {
			random, account := rand.New(rand.NewPCG(seed, 0)), newAccount(pool)
			defer account.Clear()
			for range 500 {
				demand := admission.Demand{SizeBytes: random.Int64N(poolLimit / 4), IsAdmission: random.IntN(2) == 0}
				switch random.IntN(5) {
				case 0:
					_ = account.Reserve(t.Context(), demand)
				case 1:
					account.TryReserve(demand)
				case 2:
					_ = account.Resize(demand.SizeBytes)
				case 3:
					account.EndReservation()
				default:
					account.Clear()
				}
			}
		})
	}
	workers.Wait()
	requireEmptyPool(t, pool)
}

func TestBoundedAccountsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.NewMemoryPool(poolLimit, stallTimeout)
		first, second := pool.NewBoundedAccount(poolLimit), pool.NewBoundedAccount(poolLimit)
		require.EqualValues(t, poolLimit/3, first.GetLimit())
		require.NoError(t, first.Resize(t.Context(), 3*mebibyte))
		require.NoError(t, second.Resize(t.Context(), mebibyte), "small work needs no admission")

		startTime := time.Now()
		time.AfterFunc(time.Second, first.Clear)
		require.NoError(t, second.Resize(t.Context(), 3*mebibyte))
		require.Equal(t, time.Second, time.Since(startTime))
		synctest.Wait() // first.Clear has returned.

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, first.Resize(ctx, 3*mebibyte), context.DeadlineExceeded)
		first.Clear()
		require.NoError(t, first.Resize(t.Context(), 3*mebibyte), "after a stall, the work gets what is free")
		require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(first.Resize(t.Context(), poolLimit)))
		first.Clear()
		second.Clear()
		requireEmptyPool(t, pool)
	})
}

// measureGoodput runs clients that repeat statements with a timeout, and returns how many finish in the second half of a minute.
func measureGoodput(t *testing.T, timeout time.Duration, run func(ctx context.Context, startTime time.Time) error) int64 {
	const clientCount, duration = 100, time.Minute
	var finishedCount atomic.Int64
	var clients sync.WaitGroup
	startTime := time.Now()
	for i := range clientCount {
		clients.Go(func() {
			for time.Sleep(timeout / clientCount * time.Duration(i)); time.Since(startTime) < duration; {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				if err, elapsed := run(ctx, time.Now()), time.Since(startTime); err == nil && elapsed > duration/2 && elapsed <= duration {
					finishedCount.Add(1)
				}
				cancel()
			}
		})
	}
	clients.Wait()
	return finishedCount.Load()
}

func TestStatementsWithTimeoutsFinishInAnOverload(t *testing.T) {
	const timeout, stepTime, stepCount, capacity = 3 * time.Second, 10 * time.Millisecond, 10, 300
	synctest.Test(t, func(t *testing.T) {
		scheduler := admission.NewScheduler(admission.Config{ThreadCount: 1})
		defer scheduler.Close()
		require.Greater(t, measureGoodput(t, timeout, func(ctx context.Context, startTime time.Time) error {
			remainingCount := stepCount
			return scheduler.NewJob(startTime).Run(ctx, func() (bool, error) {
				time.Sleep(stepTime)
				remainingCount--
				return remainingCount > 0, nil
			})
		}), int64(capacity*8/10), "scheduler")

		pool := admission.NewMemoryPool(poolLimit, stallTimeout)
		require.Greater(t, measureGoodput(t, timeout, func(ctx context.Context, startTime time.Time) error {
			const admissionCount = 4
			account := newAccount(pool)
			defer account.Clear()
			if err := account.Reserve(ctx, pool.NewAdmission(0, startTime)); err != nil {
				return err
			}
			timeutil.Sleep(ctx, admissionCount*stepCount*stepTime)
			return ctx.Err()
		}), int64(capacity*8/10), "pool")
	})
}
