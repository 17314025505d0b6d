package outcome

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// newSlowDecideFunc returns a function that counts its transactions, takes delay, and commits each at its start_ts plus 1.
func newSlowDecideFunc(delay time.Duration, transactionCount *atomic.Int64) decideFunc {
	return func(_ context.Context, transactions []mvcc.Transaction, _ protocol.Timestamp) (outcomes []mvcc.Outcome, _ error) {
		transactionCount.Add(int64(len(transactions)))
		time.Sleep(delay)
		for _, transaction := range transactions {
			outcomes = append(outcomes, mvcc.Outcome{Status: mvcc.StatusCommitted, CommitTS: transaction.StartTS + 1})
		}
		return outcomes, nil
	}
}

func TestStoresOfAnOwnerShareTheirAttemptsToDecide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table decideTable
		var transactionCount atomic.Int64
		var stores sync.WaitGroup
		decide := newSlowDecideFunc(10*time.Millisecond, &transactionCount)
		for i := range 100 {
			stores.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				transactions := []mvcc.Transaction{{StartTS: protocol.Timestamp(10 + i%3)}, {StartTS: protocol.Timestamp(20 + i%5)}}
				for j, outcome := range table.decideShared(t.Context(), transactions, 100, decide) {
					assert.Equal(t, transactions[j].StartTS+1, outcome.CommitTS)
				}
			})
		}
		stores.Wait()
		require.EqualValues(t, 3+5, transactionCount.Load())

		time.Sleep(attemptRetention)
		table.decideShared(t.Context(), []mvcc.Transaction{{StartTS: 10}}, 100, decide)
		require.EqualValues(t, 3+5+1, transactionCount.Load())
	})
}

func TestSlowAttemptLeavesOnlyItsOwnOutcomesPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table decideTable
		var slowStore sync.WaitGroup
		defer slowStore.Wait()
		slowStore.Go(func() {
			table.decideShared(t.Context(), []mvcc.Transaction{{StartTS: 10}}, 100, newSlowDecideFunc(time.Minute, new(atomic.Int64)))
		})
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		outcomes := table.decideShared(ctx, []mvcc.Transaction{{StartTS: 10}, {StartTS: 20}}, 100, newSlowDecideFunc(0, new(atomic.Int64)))
		require.Equal(t, []mvcc.Outcome{{Status: mvcc.StatusPending}, {Status: mvcc.StatusCommitted, CommitTS: 21}}, outcomes)
	})
}
