package batch

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestBatchesShareRoundsWhoseTimestampFollowsTheirMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, batchCount = 30 * time.Millisecond, 100
		var oracle atomic.Uint64
		scheduler := decisionScheduler{getTimestamp: func() (protocol.Timestamp, error) { return protocol.Timestamp(oracle.Add(1)), nil }}
		var batches sync.WaitGroup
		for i := range batchCount {
			batches.Go(func() {
				time.Sleep(time.Duration(i) * 7 * time.Millisecond / 2)
				var lastIssuedTS protocol.Timestamp
				joinTime := time.Now()
				commitTS, err := scheduler.joinRound(interval, func() { lastIssuedTS = protocol.Timestamp(oracle.Load()) }).getTimestamp()
				assert.NoError(t, err)
				assert.Greater(t, commitTS, lastIssuedTS)
				assert.LessOrEqual(t, time.Since(joinTime), interval)
			})
		}
		batches.Wait()
		require.EqualValues(t, 13, oracle.Load(), "rounds for arrivals during 346.5 ms")

		startTime := time.Now()
		scheduler.joinRound(0, func() {})
		require.Zero(t, time.Since(startTime), "wait of a batch without a tick")
	})
}
