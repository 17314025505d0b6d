package store_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

func abandonCommit(f *txntest.Fixture, transaction *txn.Transaction) (crashTime time.Time) {
	transaction.CommitFault.Abandonment = txn.AbandonBeforePrimary
	_, err := transaction.Commit(f.T.Context(), nil)
	require.ErrorIs(f.T, err, txn.ErrAbandoned)
	return time.Now()
}

func putRowWithReruns(f *txntest.Fixture, row int) {
	for writer := f.Begin(f.Transactions); ; {
		require.NoError(f.T, writer.Put(txntest.EncodeKey(row), f.EncodeRow(1)))
		_, err := writer.Commit(f.T.Context(), nil)
		conflict, isConflict := errors.AsType[*txn.ConflictError](err)
		if !isConflict {
			require.NoError(f.T, err)
			return
		}
		writer, err = f.Transactions.BeginRerun(f.T.Context(), conflict)
		require.NoError(f.T, err)
	}
}

func TestWritersDoNotWaitForCleanUpOfLargeTransaction(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		// Each row needs a log entry of its own, of 100 ms.
		const rowCount, storeDelay = 60, 50 * time.Millisecond
		large := f.Begin(f.Transactions)
		for i := range rowCount {
			require.NoError(f.T, large.Put(txntest.EncodeKey(txntest.LeftRow+i), make([]byte, mvcc.MaxResolveBytes/2)))
		}
		largeCrashTime := abandonCommit(f, large)
		time.Sleep(time.Second)
		smallCrashTime := abandonCommit(f, f.BeginPut(f.Transactions, 1, txntest.LeftRow+rowCount))
		f.Network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(from, "store") && strings.HasPrefix(to, "store") && from != to {
				return storeDelay
			}
			return 200 * time.Microsecond
		})
		putRowWithReruns(f, txntest.LeftRow+rowCount-1)
		require.Less(f.T, time.Since(largeCrashTime), lockResolutionBound)
		putRowWithReruns(f, txntest.LeftRow+rowCount)
		require.Less(f.T, time.Since(smallCrashTime), lockResolutionBound)
		f.WaitUntil("all locks are resolved", func() bool { return len(f.ListLocks()) == 0 })
	})
}

// Without the oracle, the writer cannot extend its primary lock.
func TestLiveWriterKeepsItsLocksWithoutExtensions(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		commit := f.StartCommit(f.BeginPut(f.NewClient("writer").Transactions, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
		f.Network.Partition([]string{"writer"}, f.ListNames("meta"))
		time.Sleep(3 * timeouts.LockTTL)
		f.Network.Heal()
		_, err := commit.Resume(nil)
		require.NoError(f.T, err)
	})
}

// To a store, a jump of the oracle's time is the same as a period in which it did not run.
func TestLiveWriterKeepsItsLocksWhenTimeJumps(t *testing.T) {
	var clockOffset atomic.Int64
	txntest.Run(t, testcluster.Options{GetClockOffset: func() time.Duration { return time.Duration(clockOffset.Load()) }}, func(f *txntest.Fixture) {
		commit := f.StartCommit(f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
		for range 50 {
			clockOffset.Add(int64(2 * timeouts.LockTTL))
			time.Sleep(110 * time.Millisecond)
		}
		_, err := commit.Resume(nil)
		require.NoError(f.T, err)
	})
}

// The lock expires during the outage, and no replica remembers its writer afterwards.
func TestLiveWriterKeepsItsLocksThroughARestartOfAllStores(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 2500 * time.Millisecond, 6 * time.Second} {
		txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
			commit := f.StartCommit(f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
			for _, name := range f.ListNames("store") {
				f.Crash(name)
			}
			time.Sleep(outage)
			for _, name := range f.ListNames("store") {
				f.Restart(name)
			}
			time.Sleep(2 * timeouts.LockTTL)
			_, err := commit.Resume(nil)
			require.NoError(f.T, err, "after an outage of %s", outage)
		})
	}
}
