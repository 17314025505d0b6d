package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// countHedges reads from store 1, which answers pings after 300 ms, once a millisecond. The other replicas take hedgeDuration for a read.
func countHedges(t *testing.T, readCount int, hedgeDuration time.Duration) int {
	var hedgeCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		const storeLatency = 300 * time.Millisecond
		span := newSpan(0, 9)
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, span, 1)})
		mock.Network.SetDelay(func(source, _ string) time.Duration {
			if source == "store-1" {
				return storeLatency
			}
			return 0
		})
		race := routing.ReplicaRace[bool]{
			Store:       router.GetStore(1),
			ListRegions: func() []*routing.Region { return []*routing.Region{router.Snapshot().Find(span.Start)} },
			IsComplete:  func(*bool) bool { return true },
			Call: func(ctx context.Context, _ *routing.Store, isHedge bool) (*bool, error) {
				duration := storeLatency
				if isHedge {
					hedgeCount.Add(1)
					duration = hedgeDuration
				}
				if !timeutil.Sleep(ctx, duration) {
					return nil, ctx.Err()
				}
				return new(true), nil
			},
		}
		var readers sync.WaitGroup
		for range readCount {
			time.Sleep(time.Millisecond)
			readers.Go(func() {
				_, err := race.Run(t.Context())
				assert.NoError(t, err)
			})
		}
		readers.Wait()
	})
	return int(hedgeCount.Load())
}

// K1281: the stores of a saturated triple are all stalled, so each got the reads of all three.
func TestSlowReplicasGetFewHedgesOfAStalledStore(t *testing.T) {
	const readCount = 5000
	require.Greater(t, countHedges(t, readCount, time.Millisecond), readCount, "fast replicas take over")
	require.Less(t, countHedges(t, readCount, 250*time.Millisecond), readCount/2)
}

// K1282: each notice was repeated every 100 ms.
func TestNoticesForAnUnreachableStoreShareTheirRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const noticeCount = 200
		router, mock := startRouter(t, nil)
		var attemptCount, deliveryCount atomic.Int64
		var isReachable atomic.Bool
		for _, host := range []string{"store-2", "store-3"} {
			protocol.RelayCalls[protocol.StoreApplyRowLockNotice.GetClass()].Handle(mock.Servers[host], func(context.Context, *protocol.RelayRequest) (*protocol.RelayResponse, error) {
				if attemptCount.Add(1); isReachable.Load() {
					deliveryCount.Add(1)
				}
				return &protocol.RelayResponse{IsAnswered: isReachable.Load()}, nil
			})
		}
		store := router.GetStore(1)
		mock.Network.Partition([]string{"client"}, []string{"store-1"})
		_, err := routing.Call(t.Context(), store, protocol.PingStore, &protocol.PingStoreRequest{})
		require.Error(t, err)
		for range noticeCount {
			routing.Deliver(store, protocol.StoreRowLockNotices, protocol.StoreApplyRowLockNotice, &protocol.RowLockNotice{}, 2*time.Second)
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, attemptCount.Load(), int64(noticeCount+10))
		isReachable.Store(true)
		time.Sleep(150 * time.Millisecond)
		require.EqualValues(t, noticeCount, deliveryCount.Load())
	})
}
