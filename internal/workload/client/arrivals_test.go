package client_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/workload/client"
)

func TestOpenLoopQueuesTheArrivalsAboveItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRunningCount = 4
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var arrivalCount, runningCount, finishedCount atomic.Int64
		client.RunOpenLoop(ctx, 1000, maxRunningCount, rand.New(rand.NewPCG(1, 1)), func(time.Time) func() {
			arrivalCount.Add(1)
			return func() {
				assert.LessOrEqual(t, runningCount.Add(1), int64(maxRunningCount))
				time.Sleep(10 * time.Millisecond)
				runningCount.Add(-1)
				finishedCount.Add(1)
			}
		})
		require.InDelta(t, 1000, arrivalCount.Load(), 100, "slow operations must not delay the arrivals")
		require.Equal(t, arrivalCount.Load(), finishedCount.Load())
	})
}
