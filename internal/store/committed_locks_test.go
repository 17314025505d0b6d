package store_test

import (
	"sync"
	"sync/atomic"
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

// K1042: each read built the patches of all committed locks at once, which starved their resolution.
func TestReadsOfManyCommittedLocksTakeTurns(t *testing.T) {
	txntest.Run(t, testcluster.Options{StoreCount: 1}, func(f *txntest.Fixture) {
		const rowCount, readerCount = 20_000, 20
		writer := f.BeginPut(f.Transactions, 1, txntest.LeftRow)
		for row := range rowCount {
			require.NoError(f.T, writer.Put(txntest.EncodeKey(txntest.RightRow+row), f.EncodeRow(1)))
		}
		writer.HasLowestKeyAsPrimary, writer.CommitFault.Abandonment = true, txn.AbandonAfterPrimary
		f.Commit(writer)
		scan := func() ([]txn.Row, error) {
			reader := f.Begin(f.Transactions)
			defer reader.Close()
			reader.ReplicaRead = protocol.ReplicaRead_REPLICA_READ_LEADER
			return reader.Scan(f.T.Context(), keys.Span{Start: txntest.EncodeKey(txntest.RightRow), End: txntest.GetTableSpan().End})
		}
		var readers sync.WaitGroup
		var finishedCount atomic.Int64
		for range readerCount {
			readers.Go(func() {
				rows, err := scan()
				if finishedCount.Add(1); assert.NoError(f.T, err) && assert.Len(f.T, rows, rowCount) {
					assert.Equal(f.T, int64(1), f.DecodeRow(rows[0].Value))
				}
			})
		}
		time.Sleep(15 * time.Millisecond)
		assert.Equal(f.T, int64(1), finishedCount.Load())
		// A read of few locks does not wait.
		startTime, reader := time.Now(), f.Begin(f.Transactions)
		defer reader.Close()
		value, err := reader.Get(f.T.Context(), txntest.EncodeKey(txntest.RightRow+1))
		assert.NoError(f.T, err)
		assert.Equal(f.T, f.EncodeRow(1), value)
		assert.Less(f.T, time.Since(startTime), 5*time.Millisecond)
		readers.Wait()
	})
}
