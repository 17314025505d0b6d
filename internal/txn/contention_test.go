package txn_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// transfer moves amount between two rows, with reruns after conflicts. If isRead is set, it reads both rows.
func transfer(f *txntest.Fixture, client *txn.Client, from, to int, amount int64, isRead bool) (attemptCount int, err error) {
	ctx := f.T.Context()
	transaction, err := client.Begin(ctx)
	for attemptCount = 1; err == nil; attemptCount++ {
		err = errors.Join(transaction.Increment(txntest.EncodeKey(from), f.EncodeDeltas(-amount)), transaction.Increment(txntest.EncodeKey(to), f.EncodeDeltas(amount)))
		if err == nil && isRead {
			_, err = transaction.Get(ctx, txntest.EncodeKey(from))
		}
		if err == nil {
			_, err = transaction.Commit(ctx, nil)
		}
		transaction.Close()
		conflict, isConflict := errors.AsType[*txn.ConflictError](err)
		if !isConflict {
			break
		}
		transaction, err = client.BeginRerun(ctx, conflict)
	}
	return attemptCount, err
}

func TestOpposingReadModifyWritesAllCommitAfterFewAttempts(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const workerCount, transferCount = 16, 10
		clients := []*txn.Client{f.Transactions, f.NewClient("writer").Transactions}
		var workers sync.WaitGroup
		var totalAttemptCount atomic.Int64
		for worker := range workerCount {
			workers.Go(func() {
				rows := []int{txntest.LeftRow, txntest.RightRow}
				for range transferCount {
					attemptCount, err := transfer(f, clients[worker/2%2], rows[worker%2], rows[1-worker%2], int64(1+worker%2), true)
					assert.NoError(f.T, err)
					totalAttemptCount.Add(int64(attemptCount))
				}
			})
		}
		workers.Wait()
		f.RequireCounters(f.GetTimestamp(), 100+workerCount/2*transferCount, 100-workerCount/2*transferCount)
		// Without the reruns' queue, each commit would fail about workerCount others.
		require.Less(f.T, totalAttemptCount.Load(), int64(4*workerCount*transferCount))
	})
}

func TestQueuedRerunsDoNotDelayReadsOfOtherRows(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		var workers sync.WaitGroup
		var isStopped atomic.Bool
		for range 64 {
			workers.Go(func() {
				for !isStopped.Load() {
					_, err := transfer(f, f.Transactions, txntest.LeftRow, txntest.RightRow, 1, true)
					assert.NoError(f.T, err)
				}
			})
		}
		var maxLatency time.Duration
		for range 100 {
			start, reader := time.Now(), f.Begin(f.Transactions)
			_, err := reader.Get(f.T.Context(), txntest.EncodeKey(txntest.LeftRow+1))
			assert.NoError(f.T, err)
			reader.Close()
			maxLatency = max(maxLatency, time.Since(start))
			time.Sleep(3 * time.Millisecond)
		}
		isStopped.Store(true)
		workers.Wait()
		// A round trip takes 0.4 ms.
		require.Less(f.T, maxLatency, 4*time.Millisecond)
	})
}

func TestIncrementsOfOneRowNeverConflictAndDoNotStarveAReader(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		clients := []*txn.Client{f.Transactions, f.NewClient("writer").Transactions}
		var workers sync.WaitGroup
		var isStopped atomic.Bool
		var committedCount atomic.Int64
		for worker := range 32 {
			workers.Go(func() {
				for !isStopped.Load() {
					attemptCount, err := transfer(f, clients[worker%2], txntest.LeftRow, txntest.RightRow, 1, false)
					assert.NoError(f.T, err)
					assert.Equal(f.T, 1, attemptCount)
					committedCount.Add(1)
				}
			})
		}
		time.Sleep(30 * time.Millisecond)
		_, err := transfer(f, f.Transactions, txntest.LeftRow, txntest.RightRow, 1000, true)
		isStopped.Store(true)
		workers.Wait()
		require.NoError(f.T, err)
		f.RequireCounters(f.GetTimestamp(), 100-1000-committedCount.Load(), 100+1000+committedCount.Load())
	})
}

func TestIncrementAfterAReadConflicts(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		blind, reader := f.Begin(f.Transactions), f.Begin(f.Transactions)
		for _, transaction := range []*txn.Transaction{blind, blind, reader} {
			require.NoError(f.T, transaction.Increment(txntest.EncodeKey(txntest.LeftRow), f.EncodeDeltas(1)))
		}
		require.Equal(f.T, []int64{101, 100}, f.ListCounters(reader))
		f.Commit(f.BeginPut(f.Transactions, 500, txntest.LeftRow))

		_, err := reader.Commit(f.T.Context(), nil)
		require.ErrorAs(f.T, err, new(*txn.ConflictError))
		f.Commit(blind)
		f.RequireCounters(f.GetTimestamp(), 502, 100)
	})
}

func TestLockRowsSeesAcknowledgedWrites(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		writer := f.BeginPut(f.Transactions, 1, 5, txntest.RightRow+1)
		require.NoError(f.T, writer.Delete(txntest.EncodeKey(txntest.RightRow)))
		f.Commit(writer)
		for row, hasRow := range map[int]bool{txntest.RightRow: false, txntest.RightRow + 1: true, txntest.LeftRow: true, 6: false} {
			for _, options := range []txn.LockOptions{
				{Mode: protocol.RowLockIncrement}, {Mode: protocol.RowLockShared}, {Mode: protocol.RowLockExclusive, ExpectsAbsence: true},
			} {
				locker := f.Begin(f.Transactions)
				rows, err := locker.LockRows(f.T.Context(), []keys.Key{txntest.EncodeKey(row)}, options)
				require.NoError(f.T, err)
				require.Equal(f.T, hasRow, rows[0].Value != nil, "row %d", row)
				locker.Close()
			}
		}
	})
}

func TestFailingMembersOfACommitGroupFailAlone(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const memberCount = 40
		errRefused := errors.New("refused")
		f.Commit(f.BeginPut(f.Transactions, math.MaxInt64-1, 5))
		errs := make([]error, memberCount)
		var members sync.WaitGroup
		for member := range memberCount {
			transaction := f.Begin(f.Transactions)
			require.NoError(f.T, transaction.Increment(txntest.EncodeKey(txntest.RightRow), f.EncodeDeltas(1)))
			var verdict error
			switch member {
			case 10:
				require.NoError(f.T, transaction.Insert(txntest.EncodeKey(txntest.LeftRow), f.EncodeRow(0)))
			case 15:
				require.NoError(f.T, transaction.Increment(txntest.EncodeKey(6), f.EncodeDeltas(1)))
			case 20:
				require.NoError(f.T, transaction.Increment(txntest.EncodeKey(5), f.EncodeDeltas(2)))
			case 25:
				verdict = errRefused
			case 30, 31:
				require.NoError(f.T, transaction.Insert(txntest.EncodeKey(7), f.EncodeRow(7)))
			}
			members.Go(func() {
				time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(time.Minute)))
				_, errs[member] = transaction.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error { return verdict })
			})
		}
		members.Wait()
		require.ErrorAs(f.T, errs[10], new(*txn.DuplicateKeyError))
		require.ErrorAs(f.T, errs[15], new(*txn.ConflictError))
		require.Equal(f.T, sqlerror.NumericValueOutOfRange, requireErrorType[*sqlerror.Error](f.T, errs[20]).Code)
		require.ErrorIs(f.T, errs[25], errRefused)
		require.ErrorAs(f.T, errors.Join(errs[30], errs[31]), new(*txn.DuplicateKeyError))
		f.RequireCounters(f.GetTimestamp(), 100, math.MaxInt64-1, 7, 100+memberCount-5)
	})
}

func TestCanceledGroupMemberWritesNothing(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		member := f.Begin(f.Transactions)
		require.NoError(f.T, member.Increment(txntest.EncodeKey(txntest.LeftRow), f.EncodeDeltas(1)))
		blocker := f.StartCommit(f.BeginPut(f.Transactions, 0, txntest.LeftRow)).WaitUntilPaused()
		ctx, cancel := context.WithTimeout(f.T.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := member.Commit(ctx, nil)
		require.ErrorIs(f.T, err, context.DeadlineExceeded)
		_, err = blocker.Resume(nil)
		require.NoError(f.T, err)
		time.Sleep(time.Second)
		f.RequireCounters(f.GetTimestamp(), 0, 100)
	})
}

// TestTransfersKeepTheTotalUnderFaults counts each worker's commits in its own row, so it detects a
// lost or repeated commit as well as a read that sees part of one.
func TestTransfersKeepTheTotalUnderFaults(t *testing.T) {
	txntest.Run(t, testcluster.Options{StoreCount: 4, Retention: 30 * time.Second}, func(f *txntest.Fixture) {
		const workerCount = 8
		getWorkerRow := func(worker int) int { return 10 + worker*txntest.BoundaryRow/5 }
		for worker := range workerCount {
			f.Commit(f.BeginPut(f.Transactions, 0, getWorkerRow(worker)))
		}
		var workers sync.WaitGroup
		var isStopped atomic.Bool
		var acknowledgedCounts, unknownCounts [workerCount]atomic.Int64
		for worker := range workerCount {
			workers.Go(func() {
				for ; !isStopped.Load(); time.Sleep(rand.N(400 * time.Millisecond)) {
					_, err := transfer(f, f.Transactions, []int{txntest.LeftRow, txntest.RightRow}[rand.N(2)], getWorkerRow(worker), 1, worker == 0)
					if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
						unknownCounts[worker].Add(1)
					} else if err == nil {
						acknowledgedCounts[worker].Add(1)
					}
				}
			})
		}
		checkCounters := func(isQuiet bool) {
			var minCounts [workerCount]int64
			for worker := range minCounts {
				minCounts[worker] = acknowledgedCounts[worker].Load()
			}
			reader := f.Begin(f.Transactions)
			defer reader.Close()
			reader.ReplicaRead = protocol.ReplicaRead(rand.N(3))
			counters, total := f.ListCounters(reader), int64(0)
			for _, counter := range counters {
				total += counter
			}
			require.Equal(f.T, int64(2*txntest.InitialCounter), total)
			for worker, minCount := range minCounts {
				require.GreaterOrEqual(f.T, counters[1+worker], minCount)
				if isQuiet {
					require.Positive(f.T, minCount)
					require.LessOrEqual(f.T, counters[1+worker], minCount+unknownCounts[worker].Load())
				}
			}
		}
		for round := range 25 {
			injectFault(f, round, txntest.EncodeKey(getWorkerRow(rand.N(workerCount))), func() { checkCounters(false) })
		}
		isStopped.Store(true)
		workers.Wait()
		checkCounters(true)
	})
}

// injectFault changes the region of key or disturbs its leader, and calls check meanwhile.
func injectFault(f *txntest.Fixture, round int, key keys.Key, check func()) {
	region := f.FindRegionWithLeader(key)
	leaderName := f.GetStoreName(region.Leader)
	var err error
	switch round % 5 {
	case 0:
		err = f.Meta.SplitAt(f.T.Context(), key)
	case 1:
		f.Crash(leaderName)
		defer f.Restart(leaderName)
	case 2:
		err = f.Meta.MoveRegion(f.T.Context(), region.ID)
	case 3:
		f.Isolate(leaderName)
		defer f.Network.Heal()
	case 4:
		err = f.Meta.MergeRegion(f.T.Context(), f.FindRegion(txntest.EncodeKey(txntest.LeftRow)).ID)
	}
	if err != nil {
		f.T.Logf("round %d: %v", round, err)
	}
	for range 10 {
		check()
		time.Sleep(200 * time.Millisecond)
	}
}
