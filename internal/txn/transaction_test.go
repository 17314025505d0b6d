package txn_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

func requireErrorType[E error](t *testing.T, err error) E {
	t.Helper()
	typed, isMatch := errors.AsType[E](err)
	require.Truef(t, isMatch, "error %v is not a %T", err, typed)
	return typed
}

func TestTransactionReadsItsWritesAndRollsBackToSavepoints(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		transaction := f.BeginPut(f.Transactions, 1, txntest.LeftRow, 5)
		savepoint := transaction.Savepoint()
		for range 2 {
			require.NoError(f.T, transaction.Delete(txntest.EncodeKey(txntest.RightRow)))
			require.NoError(f.T, transaction.Put(txntest.EncodeKey(5), f.EncodeRow(2)))
			require.Equal(f.T, []int64{1, 2}, f.ListCounters(transaction))
			transaction.RollbackTo(savepoint)
		}
		values, err := transaction.BatchGet(f.T.Context(), []keys.Key{txntest.EncodeKey(txntest.RightRow), txntest.EncodeKey(6), txntest.EncodeKey(5), txntest.EncodeKey(txntest.RightRow)})
		require.NoError(f.T, err)
		require.Equal(f.T, [][]byte{f.EncodeRow(100), nil, f.EncodeRow(1), f.EncodeRow(100)}, values)

		commitTS := f.Commit(transaction)
		f.RequireCounters(commitTS-1, 100, 100)
		f.RequireCounters(f.GetTimestamp(), 1, 1, 100)
		require.ErrorIs(f.T, transaction.Delete(txntest.EncodeKey(5)), txn.ErrFinished)
	})
}

func TestEmptyValueIsARow(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		writer := f.Begin(f.Transactions)
		require.NoError(f.T, writer.Insert(txntest.EncodeKey(5), nil))
		for range 2 {
			value, err := writer.Get(f.T.Context(), txntest.EncodeKey(5))
			require.NoError(f.T, err)
			require.Equal(f.T, []byte{}, value)
			f.Commit(writer)
			writer = f.Begin(f.Transactions)
		}
	})
}

func TestInsertRequiresAbsentRow(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		transaction := f.BeginPut(f.Transactions, 1, 5)
		require.ErrorAs(f.T, transaction.Insert(txntest.EncodeKey(5), f.EncodeRow(2)), new(*txn.DuplicateKeyError))
		require.NoError(f.T, transaction.Delete(txntest.EncodeKey(txntest.LeftRow)))
		require.NoError(f.T, transaction.Insert(txntest.EncodeKey(txntest.LeftRow), f.EncodeRow(3)))
		f.Commit(transaction)

		transaction = f.BeginPut(f.Transactions, 4, 5)
		require.NoError(f.T, transaction.Insert(txntest.EncodeKey(txntest.RightRow), f.EncodeRow(4)))
		require.NoError(f.T, transaction.Delete(txntest.EncodeKey(txntest.RightRow)))
		_, err := transaction.Commit(f.T.Context(), nil)
		require.Equal(f.T, txntest.EncodeKey(txntest.RightRow), requireErrorType[*txn.DuplicateKeyError](f.T, err).Key)
		f.RequireCounters(f.GetTimestamp(), 3, 1, 100)
	})
}

func TestInvalidWritesAreRefused(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		reader, err := f.Transactions.BeginAt(f.GetTimestamp())
		require.NoError(f.T, err)
		require.ErrorIs(f.T, reader.Delete(txntest.EncodeKey(1)), txn.ErrReadOnly)

		writer := f.Begin(f.Transactions)
		require.Error(f.T, writer.Put(keys.Max, nil))
		require.Equal(f.T, "key", requireErrorType[*txn.TooLargeError](f.T, writer.Put(make([]byte, txn.MaxKeyBytes+1), nil)).Subject)
		value := make([]byte, txn.MaxRowBytes+1)
		require.Equal(f.T, "row", requireErrorType[*txn.TooLargeError](f.T, writer.Put(txntest.EncodeKey(1), value)).Subject)
		for range txn.MaxTransactionBytes / txn.MaxRowBytes {
			err = writer.Put(txntest.EncodeKey(1), value[1:])
		}
		require.Equal(f.T, "transaction", requireErrorType[*txn.TooLargeError](f.T, err).Subject)
	})
}

func TestLargeTransactionIsAtomicAndReadInPages(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const rowCount = 6000
		value := bytes.Repeat([]byte{7}, 1000)
		beginLoad := func() *txn.Transaction {
			transaction := f.Begin(f.Transactions)
			for row := range rowCount {
				require.NoError(f.T, transaction.Insert(txntest.EncodeKey(txntest.BoundaryRow-rowCount+100+row), value))
			}
			return transaction
		}
		failing := beginLoad()
		require.NoError(f.T, failing.Insert(txntest.EncodeKey(txntest.RightRow), value))
		_, err := failing.Commit(f.T.Context(), nil)
		require.ErrorAs(f.T, err, new(*txn.DuplicateKeyError))
		f.RequireCounters(f.GetTimestamp(), 100, 100)

		commit := f.StartCommit(beginLoad()).WaitUntilPaused()
		require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), txntest.EncodeKey(txntest.BoundaryRow-10)))
		f.RequireCounters(f.GetTimestamp(), 100, 100)
		_, err = commit.Resume(nil)
		require.NoError(f.T, err)
		require.Empty(f.T, f.ListLocks())
		rows, err := f.Begin(f.Transactions).Scan(f.T.Context(), txntest.GetTableSpan())
		require.NoError(f.T, err)
		require.Len(f.T, rows, rowCount+2)
	})
}

func TestCommitTimestampFollowsTheLastPrewrite(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		older := f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)
		blocker := f.StartCommit(f.BeginPut(f.Transactions, 2, txntest.RightRow)).WaitUntilPaused()
		commit := f.StartCommit(older)
		time.Sleep(time.Second)
		readTS := f.GetTimestamp()
		_, err := blocker.Resume(context.Canceled)
		require.ErrorIs(f.T, err, context.Canceled)
		require.Greater(f.T, commit.WaitUntilPaused().OracleCommitTS, readTS)
		_, err = commit.Resume(nil)
		require.NoError(f.T, err)
		f.RequireCounters(f.GetTimestamp(), 1, 1)
	})
}

func TestLostCommitResponseIsNeverReportedAsFailure(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		// The scheduler finishes its leader transfers. Without responses, the writer could not find a new leader, and would rightly abort.
		time.Sleep(2 * time.Second)
		writer := f.NewClient("writer").Transactions
		commitWithoutResponses := func(counter int64) error {
			commit := f.StartCommit(f.BeginPut(writer, counter, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
			for _, name := range f.ListNames("store") {
				f.Network.Block(name, "writer")
			}
			_, err := commit.Resume(nil)
			f.RequireCounters(f.GetTimestamp(), counter, counter)
			return err
		}
		time.AfterFunc(3*time.Second, f.Network.Heal)
		require.NoError(f.T, commitWithoutResponses(1))
		require.ErrorAs(f.T, commitWithoutResponses(2), new(*txn.UnknownOutcomeError))
	})
}

func TestFirstCommitterWinsOverWritesAndLocks(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		loser, locker := f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow), f.Begin(f.Transactions)
		require.NoError(f.T, locker.RewriteUnchanged(txntest.EncodeKey(txntest.RightRow), f.EncodeRow(txntest.InitialCounter)))
		require.NoError(f.T, locker.RewriteUnchanged(txntest.EncodeKey(5), nil))
		f.Commit(locker)
		_, err := loser.Commit(f.T.Context(), nil)
		conflict := requireErrorType[*txn.ConflictError](f.T, err)
		require.Equal(f.T, txntest.EncodeKey(txntest.RightRow), conflict.Key)

		rerun, err := f.Transactions.BeginRerun(f.T.Context(), conflict)
		require.NoError(f.T, err)
		defer rerun.Close()
		require.False(f.T, rerun.HasWrites())
		require.Equal(f.T, []int64{100, 100}, f.ListCounters(rerun))
	})
}

func TestPrewriteOnUnavailableRangeFailsWithoutEffect(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		transaction := f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)
		f.Stop("store-1")
		f.Stop("store-2")
		commitTS, err := transaction.Commit(f.T.Context(), nil)
		require.ErrorAs(f.T, err, new(*routing.UnavailableError))
		require.Equal(f.T, protocol.Timestamp(0), commitTS)
		f.Restart("store-1")
		f.Restart("store-2")
		f.RequireCounters(f.GetTimestamp(), 100, 100)
	})
}
