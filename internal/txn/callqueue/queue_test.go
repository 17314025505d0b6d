package callqueue

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type sentCall struct {
	startTime    time.Duration
	requestCount int
}

// listCalls submits a request at each of the ascending arrivalTimes to a store that answers after roundTrip.
func listCalls(t *testing.T, roundTrip time.Duration, arrivalTimes ...time.Duration) (calls []sentCall) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		start := time.Now()
		q := &queue[int, int]{
			ctx: t.Context(), countRequests: func(*int) int { return 1 }, getMaxPause: func() time.Duration { return 0 },
			call: func(_ context.Context, requests []*int) ([]*int, error) {
				mutex.Lock()
				calls = append(calls, sentCall{time.Since(start), len(requests)})
				mutex.Unlock()
				time.Sleep(roundTrip)
				return requests, nil
			},
		}
		var clients sync.WaitGroup
		for index, arrivalTime := range arrivalTimes {
			time.Sleep(arrivalTime - time.Since(start))
			clients.Go(func() {
				response, err := q.submit(t.Context(), &index)
				assert.NoError(t, err)
				assert.Equal(t, &index, response)
			})
			synctest.Wait()
		}
		clients.Wait()
	})
	return calls
}

func TestBurstSharesTheNextCall(t *testing.T) {
	burst := make([]time.Duration, 20)
	require.Equal(t, []sentCall{{0, 1}, {minCallInterval, 19}}, listCalls(t, time.Second, burst...), "a slow call delays others only for the interval")
	require.Equal(t, []sentCall{{0, 1}, {minCallInterval / 4, 19}}, listCalls(t, minCallInterval/4, burst...), "a response ends the wait")
}

func TestFullCallStartsAtOnce(t *testing.T) {
	expected := []sentCall{{0, 1}, {0, maxCallRequestCount}, {minCallInterval, 2}}
	require.Equal(t, expected, listCalls(t, time.Second, make([]time.Duration, maxCallRequestCount+3)...))
}

func TestLoneClientDoesNotWait(t *testing.T) {
	const interval = minCallInterval / 4
	require.Equal(t, []sentCall{{0, 1}, {interval, 1}, {2 * interval, 1}}, listCalls(t, interval/2, 0, interval, 2*interval))
}
