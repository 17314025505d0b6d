package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/protocol"
)

// A request has a fixed cost in packets, syncs and log entries. A store that is too slow for those has no time left for rows.
func TestSaturatedStoreGetsNoMoreRequestsThanItServes(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1265", "requests that wait at the store") {
		return
	}
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		const requestCost, batchCount = 200 * time.Millisecond, 500
		var waitingCount atomic.Int64
		processor := make(chan struct{}, 1)
		f.chargeRequest = func(ctx context.Context) {
			waitingCount.Add(1)
			defer waitingCount.Add(-1)
			select {
			case processor <- struct{}{}:
				time.Sleep(requestCost)
				<-processor
			case <-ctx.Done():
			}
		}
		for startTS := range uint64(batchCount) {
			f.Prewrite(&protocol.ForwardedBatch{
				Header: &protocol.Prewrite{StartTs: startTS}, StoreIds: []uint64{acceptingStore}, Mutations: make([][]byte, 1),
				TimeoutNanoseconds: int64(time.Minute), TickNanoseconds: int64(tick),
			}, func(int, *protocol.PrewriteResult) {})()
			for time.Sleep(tick); len(f.requests) > 0; {
				<-f.requests
			}
		}
		defer time.Sleep(batchCount * requestCost)
		require.LessOrEqual(f.t, waitingCount.Load(), int64(3), "requests that wait at the store")
	})
}
