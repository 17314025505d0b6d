package txn_test

import (
	"context"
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

// The commit has verified its shared lock before the pause. A read then raises its commit timestamp.
func TestIncrementDoesNotCommitBeforeASharerThatHasLostItsLock(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		sharedKey, sharer := txntest.EncodeKey(txntest.RightRow), f.Begin(f.Transactions)
		sharer.LocksRows = true
		_, err := sharer.LockRows(f.T.Context(), []keys.Key{sharedKey}, txn.LockOptions{Mode: protocol.RowLockShared})
		require.NoError(f.T, err)
		require.NoError(f.T, sharer.Put(txntest.EncodeKey(txntest.LeftRow), f.EncodeRow(1)))
		paused := f.StartCommit(sharer).WaitUntilPaused()
		leaderName := f.GetStoreName(f.FindRegionWithLeader(sharedKey).Leader)
		f.Crash(leaderName)
		f.Restart(leaderName)

		incrementer, incrementTS := f.Begin(f.Transactions), make(chan protocol.Timestamp, 1)
		require.NoError(f.T, incrementer.Increment(sharedKey, f.EncodeDeltas(1)))
		go func() {
			commitTS, _ := incrementer.Commit(f.T.Context(), nil) // A failure gives 0.
			incrementTS <- commitTS
		}()
		time.Sleep(2 * time.Second)
		f.ListCounters(f.Begin(f.Transactions))
		sharerTS, err := paused.Resume(nil)
		require.NoError(f.T, err)
		require.Greater(f.T, <-incrementTS, sharerTS)
		f.RequireCounters(f.GetTimestamp(), 1, 101)
	})
}

func TestDelayedFirstLockRequestDoesNotHideTheLossOfItsLock(t *testing.T) {
	for _, mode := range []protocol.RowLockMode{protocol.RowLockShared, protocol.RowLockExclusive} {
		txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
			ctx, key, holder := f.T.Context(), txntest.EncodeKey(txntest.RightRow), f.Begin(f.Transactions)
			holder.LocksRows = true
			rows, err := holder.LockRows(ctx, []keys.Key{key}, txn.LockOptions{Mode: mode})
			require.NoError(f.T, err)
			if mode == protocol.RowLockExclusive {
				require.NoError(f.T, holder.Put(key, rows[0].Value))
			}
			require.NoError(f.T, holder.Put(txntest.EncodeKey(txntest.LeftRow), rows[0].Value))
			for _, name := range f.ListNames("store") {
				f.Crash(name)
			}
			for _, name := range f.ListNames("store") {
				f.Restart(name)
			}
			writer := f.Begin(f.Transactions)
			require.NoError(f.T, writer.Increment(key, f.EncodeDeltas(1)))
			f.Commit(writer)

			firstRequest := &protocol.LockRowsRequest{Owner: &protocol.RowLockOwner{Id: uint64(holder.ReadTS())}, Mode: mode, Keys: [][]byte{key}}
			f.WaitUntil("the delayed request is granted", func() bool {
				response, err := routing.Call(ctx, f.Router.GetStore(f.FindRegionWithLeader(key).Leader), protocol.StoreLockRows, firstRequest)
				return err == nil && response.Rows[0].State == protocol.RowPresent
			})
			_, err = holder.Commit(ctx, nil)
			require.ErrorAs(f.T, err, new(*txn.ConflictError))
			f.RequireCounters(f.GetTimestamp(), 100, 101)
		})
	}
}

func TestSharerThatHasLostItsLockFailsOnAPendingIncrement(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		sharedKey, sharer := txntest.EncodeKey(txntest.RightRow), f.Begin(f.Transactions)
		sharer.LocksRows = true
		_, err := sharer.LockRows(f.T.Context(), []keys.Key{sharedKey}, txn.LockOptions{Mode: protocol.RowLockShared})
		require.NoError(f.T, err)
		for _, name := range f.ListNames("store") {
			f.Crash(name)
			f.Restart(name)
		}
		incrementer := f.Begin(f.Transactions)
		require.NoError(f.T, incrementer.Increment(sharedKey, f.EncodeDeltas(1)))
		paused := f.StartCommit(incrementer).WaitUntilPaused()
		_, sharerErr := sharer.Commit(f.T.Context(), nil)
		_, err = paused.Resume(nil)
		require.NoError(f.T, err)
		require.ErrorAs(f.T, sharerErr, new(*txn.ConflictError))
	})
}

// The newer version of the right row advances the lock timestamp, but the left row is not read again.
func TestRowIsCheckedAtTheTimeOfItsOwnRead(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		time.Sleep(10 * time.Second) // The leaders are then balanced, so the holder's routes stay valid.
		holder, leftKey := f.Begin(f.NewClient("holder").Transactions), txntest.EncodeKey(txntest.LeftRow)
		holder.LocksRows = true
		f.ListCounters(holder)
		f.Commit(f.BeginPut(f.Transactions, 1, txntest.RightRow))
		f.WaitUntil("the locks are resolved", func() bool { return len(f.ListLocks()) == 0 })
		f.Network.Partition([]string{"holder"}, f.ListNames("meta"))
		result := make(chan error, 1)
		go func() {
			rows, err := holder.LockRows(f.T.Context(), []keys.Key{leftKey, txntest.EncodeKey(txntest.RightRow)}, txn.LockOptions{Mode: protocol.RowLockExclusive})
			if err == nil {
				err = holder.Put(leftKey, rows[0].Value)
			}
			if err == nil {
				_, err = holder.Commit(f.T.Context(), nil)
			}
			result <- err
		}()
		time.Sleep(100 * time.Millisecond)
		f.Network.Partition([]string{"holder"}, f.ListNames("store"))
		writer := f.Begin(f.Transactions)
		require.NoError(f.T, writer.Increment(leftKey, f.EncodeDeltas(1)))
		f.Commit(writer) // It waits for the end of the holder's lease.
		f.Network.Heal()
		require.ErrorAs(f.T, <-result, new(*txn.ConflictError))
		f.RequireCounters(f.GetTimestamp(), 101, 1)
	})
}

// A store keeps an exclusive lock if the notice that lowers it is lost, or a later request overtakes it.
func TestIncrementCommitsPastItsOwnExclusiveLock(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		ctx, cancel := context.WithTimeout(f.T.Context(), 2*time.Second)
		defer cancel()
		key, holder := txntest.EncodeKey(txntest.RightRow), f.Begin(f.Transactions)
		holder.LocksRows = true
		_, err := holder.LockRows(ctx, []keys.Key{key}, txn.LockOptions{Mode: protocol.RowLockIncrement})
		require.NoError(f.T, err)
		request := &protocol.LockRowsRequest{Owner: &protocol.RowLockOwner{Id: uint64(holder.ReadTS())}, Mode: protocol.RowLockExclusive, Keys: [][]byte{key}}
		f.WaitUntil("the exclusive lock is granted", func() bool {
			response, err := routing.Call(ctx, f.Router.GetStore(f.FindRegionWithLeader(key).Leader), protocol.StoreLockRows, request)
			return err == nil && response.Rows[0].State == protocol.RowPresent
		})
		require.NoError(f.T, holder.Increment(key, f.EncodeDeltas(1)))
		_, err = holder.Commit(ctx, nil)
		require.NoError(f.T, err)
		f.RequireCounters(f.GetTimestamp(), 100, 101)
	})
}

func TestLostSharedLockIsVerifiedAfterAnUpgradeWithoutAWrite(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		key, sharer := txntest.EncodeKey(txntest.RightRow), f.Begin(f.Transactions)
		sharer.LocksRows = true
		for _, mode := range []protocol.RowLockMode{protocol.RowLockShared, protocol.RowLockExclusive} {
			_, err := sharer.LockRows(f.T.Context(), []keys.Key{key}, txn.LockOptions{Mode: mode})
			require.NoError(f.T, err)
		}
		for _, name := range f.ListNames("store") {
			f.Crash(name)
			f.Restart(name)
		}
		f.Commit(f.BeginPut(f.Transactions, 1, txntest.RightRow))
		_, err := sharer.Commit(f.T.Context(), nil)
		require.ErrorAs(f.T, err, new(*txn.ConflictError))
	})
}
