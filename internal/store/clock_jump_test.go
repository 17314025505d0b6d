package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
	"tessel/internal/txn/txntest"
)

func TestRunningTransactionsSurviveClockJump(t *testing.T) {
	var clockOffset atomic.Int64
	options := testcluster.Options{Retention: 10 * time.Second, GetClockOffset: func() time.Duration { return time.Duration(clockOffset.Load()) }}
	txntest.Run(t, options, func(f *txntest.Fixture) {
		for i := range 20 {
			f.Commit(f.BeginPut(f.Transactions, int64(i), txntest.LeftRow))
			reader := f.Begin(f.Transactions)
			clockOffset.Add(int64(time.Hour))
			f.Commit(f.BeginPut(f.Transactions, -1, txntest.LeftRow))
			time.Sleep(3130 * time.Millisecond)
			require.EqualValues(f.T, i, f.ListCounters(reader)[0])
			reader.Close()
			time.Sleep(2 * time.Second)
		}
	})
}
