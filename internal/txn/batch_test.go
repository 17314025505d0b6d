package txn_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// delayWrites delays the messages between the hosts that isDelayed accepts.
func delayWrites(f *txntest.Fixture, delay time.Duration, isDelayed func(source, destination string) bool) {
	f.Network.SetDelay(func(source, destination string) time.Duration {
		if isDelayed(source, destination) {
			return delay
		}
		return 200 * time.Microsecond
	})
}

// The prewrites of one store arrive after their batch has committed without them.
func TestLateMemberCommitsOnceAndOnlyAfterItsLock(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const memberCount = 40
		writer, rows, stores := f.NewClient("writer").Transactions, []int{txntest.LeftRow, txntest.RightRow}, f.ListNames("store")
		for round, slowStore := range stores {
			delayWrites(f, 300*time.Millisecond, func(source, destination string) bool { return source == "writer" && destination == slowStore })
			var members sync.WaitGroup
			start := time.Now().Add(time.Second)
			for member := range memberCount {
				transaction, key := f.Begin(writer), txntest.EncodeKey(rows[member%2])
				require.NoError(f.T, transaction.Increment(key, f.EncodeDeltas(1)))
				members.Go(func() {
					time.Sleep(time.Until(start))
					_, err := transaction.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
						assert.True(f.T, slices.ContainsFunc(f.ListLocks(), func(lock txn.Lock) bool { return bytes.Equal(lock.Key, key) }))
						return nil
					})
					assert.NoError(f.T, err)
				})
			}
			members.Wait()
			f.WaitUntil("the locks are resolved", func() bool { return len(f.ListLocks()) == 0 })
			expected := int64(txntest.InitialCounter + (round+1)*memberCount/2)
			f.RequireCounters(f.GetTimestamp(), expected, expected)
		}
	})
}

func TestRetryOfARolledBackAttemptHasAnotherStartTimestamp(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		retried := f.Begin(f.Transactions)
		for _, row := range []int{txntest.LeftRow + 1, txntest.RightRow + 1} {
			require.NoError(f.T, retried.Insert(txntest.EncodeKey(row), f.EncodeRow(1)))
		}
		firstTS := retried.ReadTS()
		blocker := f.StartCommit(f.BeginPut(f.Transactions, 0, txntest.RightRow+1)).WaitUntilPaused()
		commit := f.StartCommit(retried)
		time.Sleep(time.Second)
		_, err := blocker.Resume(context.Canceled)
		require.ErrorIs(f.T, err, context.Canceled)
		commit.WaitUntilPaused()
		assert.False(f.T, slices.ContainsFunc(f.ListLocks(), func(lock txn.Lock) bool { return lock.StartTS == firstTS }))
		_, err = commit.Resume(nil)
		require.NoError(f.T, err)
		f.RequireCounters(f.GetTimestamp(), 100, 1, 100, 1)
	})
}

func TestPendingOutcomePushesTheCommitAboveTheRead(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		// A leader's first commit takes a new lower bound, which would push it too.
		time.Sleep(10 * time.Second)
		f.Commit(f.BeginPut(f.Transactions, 0, txntest.LeftRow))
		commit := f.StartCommit(f.BeginPut(f.Transactions, 1, txntest.LeftRow)).WaitUntilPaused()
		holder, readTS := f.ListLocks()[0].Transaction, f.GetTimestamp()
		outcomes, err := f.Transactions.Outcomes.LookUp(f.T.Context(), []mvcc.Transaction{holder}, readTS)
		commitTS, commitErr := commit.Resume(nil)
		require.NoError(f.T, errors.Join(err, commitErr))
		require.Equal(f.T, mvcc.StatusPending, outcomes[0].Status)
		require.Greater(f.T, commitTS, readTS)
	})
}

// A store takes 100 packets a second from the gateway, a quarter of what the shortest full tick would send.
func TestExcessCommitsWaitWithoutExpiringLocks(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const packetTime, arrivalInterval, transactionCount = 10 * time.Millisecond, 2 * time.Millisecond, 6000
		writer, idleTimes := f.NewClient("writer").Transactions, map[string]time.Time{}
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source != "writer" || !strings.HasPrefix(destination, "store") {
				return 200 * time.Microsecond
			}
			idleTimes[destination] = time.Now().Add(max(time.Until(idleTimes[destination]), 0) + packetTime)
			return time.Until(idleTimes[destination])
		})
		var writers sync.WaitGroup
		for index := range transactionCount {
			writers.Go(func() {
				transaction, start := f.Begin(writer), time.Now()
				for _, row := range []int{txntest.LeftRow, txntest.RightRow} {
					assert.NoError(f.T, transaction.Increment(txntest.EncodeKey(row), f.EncodeDeltas(1)))
				}
				_, err := transaction.Commit(f.T.Context(), nil)
				assert.NoError(f.T, err)
				if index >= transactionCount*9/10 {
					assert.Less(f.T, time.Since(start), timeouts.LockTTL, "the tick has not grown, or the backlog has not drained")
				}
			})
			time.Sleep(arrivalInterval)
		}
		writers.Wait()
		f.RequireCounters(f.GetTimestamp(), 100+transactionCount, 100+transactionCount)
		require.Zero(f.T, f.SumCounters()["tessel_store_swept_rollbacks_total"])
	})
}

// A full batch arrives each millisecond, and rounds would be over 2 ms apart.
func TestBatchesOfASmallClusterWaitForNoRound(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const batchCount, memberCount = 24, 64
		transactions := make([]*txn.Transaction, batchCount*memberCount)
		for i := range transactions {
			transactions[i] = f.Begin(f.Transactions)
			require.NoError(f.T, transactions[i].Insert(txntest.EncodeKey(txntest.RightRow+1+i), f.EncodeRow(1)))
		}
		f.Network.SetDelay(func(string, string) time.Duration { return 500 * time.Microsecond })
		var members sync.WaitGroup
		// Each round has one timestamp.
		roundTimestamps := make([]protocol.Timestamp, len(transactions))
		for i, transaction := range transactions {
			if i%memberCount == 0 {
				time.Sleep(time.Millisecond)
			}
			members.Go(func() {
				_, err := transaction.Commit(f.T.Context(), func(_ context.Context, oracleCommitTS protocol.Timestamp) error {
					roundTimestamps[i] = oracleCommitTS
					return nil
				})
				assert.NoError(f.T, err)
			})
		}
		members.Wait()
		slices.Sort(roundTimestamps)
		require.GreaterOrEqual(f.T, len(slices.Compact(roundTimestamps)), batchCount)
	})
}
