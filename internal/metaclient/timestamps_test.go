package metaclient_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/metaclient/metamock"
	"tessel/internal/protocol"
)

const responseDelay = 2 * time.Millisecond

// slowOracle allocates when a request arrives, and answers responseDelay later.
type slowOracle struct {
	last, requestCount atomic.Uint64
}

func startSlowOracle(t *testing.T) (*slowOracle, *metaclient.Client) {
	mock, oracle := metamock.Start(t), &slowOracle{}
	protocol.GetTimestamps.Handle(mock.Server, func(_ context.Context, request *protocol.GetTimestampsRequest) (*protocol.GetTimestampsResponse, error) {
		oracle.requestCount.Add(1)
		first := oracle.last.Add(uint64(request.Count)) - uint64(request.Count) + 1
		time.Sleep(responseDelay)
		return &protocol.GetTimestampsResponse{FirstTimestamp: first}, nil
	})
	synctest.Wait()
	return oracle, mock.Client
}

func TestCallerDoesNotJoinRequestInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oracle, client := startSlowOracle(t)
		var callers sync.WaitGroup
		var seen sync.Map
		call := func() {
			issuedBefore := oracle.last.Load()
			timestamp, err := client.GetTimestamp(t.Context())
			require.NoError(t, err)
			require.Greater(t, uint64(timestamp), issuedBefore)
			_, isDuplicate := seen.LoadOrStore(timestamp, true)
			require.False(t, isDuplicate)
		}
		callers.Go(call)
		time.Sleep(responseDelay / 2)
		oracle.last.Add(1000) // Another gateway commits.
		for range 100 {
			callers.Go(call)
		}
		callers.Wait()
		require.LessOrEqual(t, oracle.requestCount.Load(), uint64(3))
	})
}

func TestStaleTimestampComesFromOracleWithinBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oracle, client := startSlowOracle(t)
		const bound, stepCount = time.Second, 10
		var history []uint64
		for i := range 5 * stepCount {
			history = append(history, oracle.last.Add(1))
			timestamp, err := client.GetStaleTimestamp(t.Context(), bound)
			require.NoError(t, err)
			require.LessOrEqual(t, uint64(timestamp), oracle.last.Load())
			require.Greater(t, uint64(timestamp), history[max(i-stepCount, 0)])
			time.Sleep(bound / stepCount)
		}
		require.LessOrEqual(t, oracle.requestCount.Load(), uint64(stepCount))
	})
}

func TestCallFailsWithoutLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := metamock.Start(t)
		mock.Network.Partition([]string{"client"}, []string{"meta"})
		_, err := mock.Client.GetTimestamp(t.Context())
		require.ErrorIs(t, err, metaclient.ErrUnavailable)
	})
}

func TestQueuedCallersFailWithinUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := metamock.Start(t)
		mock.Network.Partition([]string{"client"}, []string{"meta"})
		var callers sync.WaitGroup
		errs, durations := make([]error, 12), make([]time.Duration, 12)
		for i := range errs {
			callers.Go(func() {
				start := time.Now()
				_, errs[i] = mock.Client.GetTimestamp(t.Context())
				durations[i] = time.Since(start)
			})
			time.Sleep(50 * time.Millisecond)
		}
		callers.Wait()
		for i, err := range errs {
			require.ErrorIs(t, err, metaclient.ErrUnavailable)
			require.InDelta(t, metaclient.UnavailableTimeout.Seconds(), durations[i].Seconds(), 1)
		}
	})
}
