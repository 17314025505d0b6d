package txn_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// slowStoreLatency is the delay of delayAnswers.
const slowStoreLatency = 200 * time.Millisecond

func delayAnswers(f *txntest.Fixture) {
	f.Network.SetDelay(func(source, destination string) time.Duration {
		if strings.HasPrefix(source, "store") && destination == "writer" {
			return slowStoreLatency
		}
		return 200 * time.Microsecond
	})
}

// beginInserts starts a transaction that inserts rowCount rows from firstRow on, each with a padding of 1,000 bytes.
func beginInserts(f *txntest.Fixture, client *txn.Client, firstRow, rowCount int) *txn.Transaction {
	transaction := f.Begin(client)
	for row := range rowCount {
		require.NoError(f.T, transaction.Insert(append(txntest.EncodeKey(firstRow+row), make([]byte, 1000)...), f.EncodeRow(1)))
	}
	return transaction
}

func startCommits(f *txntest.Fixture, writers *sync.WaitGroup, transactions []*txn.Transaction) {
	for _, transaction := range transactions {
		writers.Go(func() {
			_, err := transaction.Commit(f.T.Context(), nil)
			assert.NoError(f.T, err)
		})
	}
}

// K1044: all of them were sent at once.
func TestSlowStoreGetsOneWindowOfMediumCommits(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const commitCount, rowCount = 160, 20
		client, recording := f.NewRecordedClient("writer")
		var transactions []*txn.Transaction
		for i := range commitCount {
			transactions = append(transactions, beginInserts(f, client.Transactions, 100+i*rowCount, rowCount))
		}
		delayAnswers(f)
		var writers sync.WaitGroup
		defer writers.Wait()
		startCommits(f, &writers, transactions)
		time.Sleep(slowStoreLatency / 2)
		assert.Equal(f.T, 8, testcluster.CountRequests(recording, protocol.StoreWrite, f.ListNames("store")...))

		for row, isAlone := range []bool{false, true} {
			payment, startTime := f.BeginPut(client.Transactions, 1, 10+row), time.Now()
			payment.HasLowestKeyAsPrimary = isAlone
			f.Commit(payment)
			assert.Less(f.T, time.Since(startTime), 4*slowStoreLatency, "a small commit must not queue behind the others")
		}
	})
}

func TestSlowStoreGetsOneWindowOfChunks(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const commitCount, rowCount = 2, 2600
		client, recording := f.NewRecordedClient("writer")
		var transactions []*txn.Transaction
		for i := range commitCount {
			transactions = append(transactions, beginInserts(f, client.Transactions, 100+i*rowCount, rowCount))
		}
		delayAnswers(f)
		var writers sync.WaitGroup
		defer writers.Wait()
		startCommits(f, &writers, transactions)
		countChunks := func() int {
			return testcluster.CountRequests(recording, protocol.StoreWriteBulk, f.ListNames("store")...)
		}
		f.WaitUntil("a chunk was sent", func() bool { return countChunks() > 0 })
		time.Sleep(slowStoreLatency / 2)
		assert.Equal(f.T, 8, countChunks())
	})
}

func TestPrewritesThatWaitForALockDoNotStopTheirLane(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		var waiters []*txn.Transaction
		for range 8 {
			waiter := f.Begin(f.Transactions)
			waiter.HasLowestKeyAsPrimary = true
			require.NoError(f.T, waiter.Increment(txntest.EncodeKey(txntest.LeftRow), f.EncodeDeltas(1)))
			waiters = append(waiters, waiter)
		}
		holder := f.StartCommit(f.BeginPut(f.Transactions, 0, txntest.LeftRow)).WaitUntilPaused()
		var writers sync.WaitGroup
		startCommits(f, &writers, waiters)
		time.Sleep(10 * time.Millisecond)
		other, startTime := f.BeginPut(f.Transactions, 1, 10), time.Now()
		other.HasLowestKeyAsPrimary = true
		f.Commit(other)
		assert.Less(f.T, time.Since(startTime), time.Second)
		_, err := holder.Resume(nil)
		assert.NoError(f.T, err)
		writers.Wait()
	})
}

// K1044: each had a batch of its own, without credits.
func TestSlowStoreGetsFewBatchesOfWaitersForRowLocks(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const waiterCount = 100
		client, recording := f.NewRecordedClient("writer")
		holder, options := f.Begin(f.Transactions), txn.LockOptions{Mode: protocol.RowLockExclusive}
		var waiters []*txn.Transaction
		var writers sync.WaitGroup
		for row := range waiterCount {
			rowKeys, waiter := []keys.Key{txntest.EncodeKey(10 + row)}, f.Begin(client.Transactions)
			_, err := holder.LockRows(f.T.Context(), rowKeys, options)
			require.NoError(f.T, err)
			waiters, waiter.LocksRows = append(waiters, waiter), true
			writers.Go(func() {
				_, err := waiter.LockRows(f.T.Context(), rowKeys, options)
				assert.NoError(f.T, err)
				assert.NoError(f.T, waiter.Put(rowKeys[0], f.EncodeRow(1)))
			})
		}
		time.Sleep(10 * time.Millisecond)
		holder.Close()
		writers.Wait()
		delayAnswers(f)
		startCommits(f, &writers, waiters)
		time.Sleep(slowStoreLatency / 2)
		assert.LessOrEqual(f.T, testcluster.CountRequests(recording, protocol.StoreWriteBatches, f.ListNames("store")...), 8)
		writers.Wait()
	})
}
