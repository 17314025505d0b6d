package outcome

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient/metamock"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/command"
)

func TestForwardedLookUpsShareCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := metamock.Start(t)
		protocol.WatchNodes.Handle(mock.Server, func(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
			if request.KnownVersion > 0 {
				<-ctx.Done()
			}
			return &protocol.WatchNodesResponse{Version: 1, Nodes: []*protocol.Node{{NodeId: 1, Address: "store:1", IsLive: true}}}, ctx.Err()
		})
		var callCount atomic.Int64
		protocol.StoreReadOutcomes.Handle(mock.StartServer(t, "store"), func(_ context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
			callCount.Add(1)
			time.Sleep(time.Millisecond)
			return Encode([]mvcc.Outcome{{Status: mvcc.StatusPending, CompleteThroughTS: protocol.Timestamp(request.ReadTs)}}), nil
		})
		for mock.Client.FindStore(1) == nil {
			time.Sleep(time.Millisecond)
		}
		router := routing.NewRouter(mock.Client, mock.Transport)
		defer router.Close()
		finder := NewFinder(mock.Client, &command.Client{Router: router})
		for i, readTS := range []protocol.Timestamp{20, 30} {
			var owners sync.WaitGroup
			for range 24 {
				owners.Go(func() {
					request := newOutcomesRequest([]mvcc.Transaction{{StartTS: 10, PrimaryKey: keys.Key("a")}}, []int{0}, readTS)
					response, err := finder.forwardLookUp(t.Context(), router.GetStore(1), request)
					assert.NoError(t, err)
					assert.Equal(t, []uint64{uint64(readTS)}, response.GetCompleteThroughTimestamps())
				})
			}
			owners.Wait()
			require.EqualValues(t, i+1, callCount.Load())
		}

		// Reads at 100 other timestamps arrive during the call of the first.
		var readers sync.WaitGroup
		for readTS := protocol.Timestamp(100); readTS < 200; readTS++ {
			readers.Go(func() {
				request := newOutcomesRequest([]mvcc.Transaction{{StartTS: 10, PrimaryKey: keys.Key("a")}}, []int{0}, readTS)
				response, err := finder.forwardLookUp(t.Context(), router.GetStore(1), request)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, slices.Min(response.GetCompleteThroughTimestamps()), uint64(readTS))
			})
			synctest.Wait()
		}
		readers.Wait()
		require.EqualValues(t, 2+2, callCount.Load())
	})
}

func TestOperationIsLateAtTwiceTheUsualLatency(t *testing.T) {
	var latency latencyTracker
	require.Equal(t, minLateAge, latency.getLateAge())
	for range 10 * latencySampleCount {
		latency.record(10 * time.Millisecond)
	}
	latency.record(time.Minute)
	require.InDelta(t, 20*time.Millisecond, latency.getLateAge(), float64(time.Millisecond))
}
