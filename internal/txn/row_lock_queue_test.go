package txn_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// tryLockRow locks a row exclusively unless another transaction has it.
func tryLockRow(ctx context.Context, transaction *txn.Transaction, row int) (txn.LockedRow, error) {
	rows, err := transaction.LockRows(ctx, []keys.Key{txntest.EncodeKey(row)}, txn.LockOptions{Mode: protocol.RowLockExclusive, Policy: txn.SkipLocked})
	if err != nil {
		return txn.LockedRow{}, err
	}
	return rows[0], nil
}

func TestConcurrentLockRequestsGetTheirOwnRows(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const rowCount, requestsPerRow, committingRow = 50, 3, 7
		for row := range rowCount {
			f.Commit(f.BeginPut(f.Transactions, int64(row), row))
		}
		paused := f.StartCommit(f.BeginPut(f.Transactions, -1, committingRow)).WaitUntilPaused()
		transactions := make([]*txn.Transaction, rowCount*requestsPerRow)
		for i := range transactions {
			transactions[i] = f.Begin(f.Transactions)
			defer transactions[i].Close()
		}
		var requests sync.WaitGroup
		var grantCounts [rowCount]atomic.Int64
		for i, transaction := range transactions {
			requests.Go(func() {
				row := i % rowCount
				if locked, err := tryLockRow(f.T.Context(), transaction, row); assert.NoError(f.T, err) && !locked.IsSkipped {
					assert.EqualValues(f.T, row, f.DecodeRow(locked.Value))
					grantCounts[row].Add(1)
				}
			})
		}
		requests.Wait()
		for row := range rowCount {
			require.Equal(f.T, row != committingRow, grantCounts[row].Load() == 1, "row %d has %d holders", row, grantCounts[row].Load())
		}
		require.Zero(f.T, grantCounts[committingRow].Load())
		_, err := paused.Resume(nil)
		require.NoError(f.T, err)
	})
}

func TestCanceledLockRequestsLeaveNoLock(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const rowCount, timeoutStep = 100, 20 * time.Microsecond
		var requests sync.WaitGroup
		transactions := make([]*txn.Transaction, rowCount)
		for row := range transactions {
			transactions[row] = f.Begin(f.Transactions)
		}
		for row, transaction := range transactions {
			requests.Go(func() {
				defer transaction.Close()
				ctx, cancel := context.WithTimeout(f.T.Context(), time.Duration(rowCount-row)*timeoutStep)
				defer cancel()
				if _, err := tryLockRow(ctx, transaction, row); err != nil {
					assert.ErrorIs(f.T, err, context.DeadlineExceeded)
				}
			})
		}
		requests.Wait()
		time.Sleep(timeouts.RowLockLease / 10)
		next := f.Begin(f.Transactions)
		defer next.Close()
		for row := range rowCount {
			locked, err := tryLockRow(f.T.Context(), next, row)
			require.NoError(f.T, err)
			require.False(f.T, locked.IsSkipped, "row %d is still locked", row)
		}
	})
}

func TestOverlappingSlowCommitsKeepTheirLocks(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		var commits sync.WaitGroup
		for row := range 40 {
			transaction := f.BeginPut(f.Transactions, 0, row, txntest.RightRow+row)
			transaction.CommitFault.Pause = 2 * timeouts.LockTTL
			commits.Go(func() {
				_, err := transaction.Commit(f.T.Context(), nil)
				assert.NoError(f.T, err, "row %d", row)
			})
			time.Sleep(timeouts.LockHeartbeatInterval / 7)
		}
		commits.Wait()
	})
}
