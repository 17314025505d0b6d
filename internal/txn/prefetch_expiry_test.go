package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

func requireRowLocked(f *txntest.Fixture, rowKeys []keys.Key) {
	other := f.Begin(f.Transactions)
	defer other.Close()
	_, err := other.LockRows(f.T.Context(), rowKeys, txn.LockOptions{Mode: protocol.RowLockIncrement, Policy: txn.NoWait})
	require.ErrorIs(f.T, err, txn.ErrLockNotAvailable)
}

func TestEndOfAPrefetchWindowKeepsALockThatIsBeingRequested(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		writer, _ := newDelayedWriter(f)
		holder, rowKeys := f.Begin(writer), []keys.Key{txntest.EncodeKey(paymentRow)}
		defer holder.Close()
		_, err := holder.PrefetchLocks(f.T.Context(), rowKeys, protocol.RowLockIncrement, nil)
		require.NoError(f.T, err)
		// The second renewal ends the window between the grant and its response.
		time.Sleep(2*timeouts.RowLockRenewalInterval - 50*time.Millisecond)
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if strings.HasPrefix(source, "store") && destination == "writer" {
				return 100 * time.Millisecond
			}
			return 200 * time.Microsecond
		})
		_, err = holder.LockRows(f.T.Context(), rowKeys, txn.LockOptions{Mode: protocol.RowLockExclusive})
		require.NoError(f.T, err)
		requireRowLocked(f, rowKeys)
	})
}

func TestEndOfAReservationKeepsTheLockOfItsKey(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		time.Sleep(2 * time.Second) // The scheduler finishes its leader transfers.
		failed, rowKeys := f.Begin(f.Transactions), []keys.Key{txntest.EncodeKey(paymentRow)}
		failed.Close()
		var conflict *txn.ConflictError
		require.ErrorAs(f.T, failed.NewConflictError(rowKeys[0]), &conflict)
		rerun, err := f.Transactions.BeginRerun(f.T.Context(), conflict)
		require.NoError(f.T, err)
		defer rerun.Close()
		time.Sleep(timeouts.RowLockRenewalInterval / 2)
		_, err = rerun.PrefetchLocks(f.T.Context(), rowKeys, protocol.RowLockExclusive, nil)
		require.NoError(f.T, err)
		time.Sleep(timeouts.RowLockRenewalInterval * 3 / 4)
		_, err = rerun.LockRows(f.T.Context(), rowKeys, txn.LockOptions{Mode: protocol.RowLockExclusive, SnapshotTS: rerun.GetStatementTS()})
		require.NoError(f.T, err)
		requireRowLocked(f, rowKeys)
	})
}
