package metaclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestNextResponseRefutesInexactEstimate(t *testing.T) {
	for name, test := range map[string]struct {
		// step changes the oracle's time between the estimate's basis and the commit.
		step                        time.Duration
		isStepReported, isConfirmed bool
	}{
		"steady clock":                 {isConfirmed: true},
		"step within the round trip":   {step: time.Millisecond, isStepReported: true},
		"stop of the gateway's clock":  {step: time.Second},
		"commit precedes the estimate": {step: -8 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const networkDelay = 2 * time.Millisecond
				client := &Client{}
				client.timestamps.clock.Store(&clockState{})
				requestTimestamp := func(step time.Duration, isStepReported bool) protocol.Timestamp {
					requestTime := time.Now()
					response := &protocol.GetTimestampsResponse{FirstTimestamp: uint64(protocol.NewTimestamp(requestTime.Add(networkDelay + step)))}
					if isStepReported {
						response.SteadyTimestamp = response.FirstTimestamp
					}
					time.Sleep(2 * networkDelay)
					client.timestamps.clock.Store(client.timestamps.clock.Load().addResponse(response, requestTime, time.Now()))
					return protocol.Timestamp(response.FirstTimestamp)
				}
				requestTimestamp(0, false)
				time.Sleep(40 * time.Millisecond)
				estimate := client.EstimateTime()
				require.WithinRange(t, estimate.Time, time.Now(), time.Now().Add(2*networkDelay))
				time.Sleep(5 * time.Millisecond)
				require.Equal(t, test.isConfirmed, client.ConfirmsEstimate(estimate, requestTimestamp(test.step, test.isStepReported)))
				require.Equal(t, test.step > 0, client.EstimateTime() == nil)
			})
		})
	}
}

func TestClockOffsetFollowsTheFastestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = -25 * time.Millisecond
		client, state := &Client{}, &clockState{}
		require.Zero(t, client.GetClockOffset())
		for _, delay := range []time.Duration{9 * time.Millisecond, time.Millisecond, 30 * time.Millisecond} {
			requestTime := time.Now()
			time.Sleep(2 * delay)
			response := &protocol.GetTimestampsResponse{FirstTimestamp: uint64(protocol.NewTimestamp(requestTime.Add(delay + offset)))}
			state = state.addResponse(response, requestTime, time.Now())
		}
		client.timestamps.clock.Store(state)
		require.Equal(t, offset+time.Millisecond, client.GetClockOffset())
	})
}
