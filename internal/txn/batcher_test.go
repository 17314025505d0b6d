package txn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartOfTheBatchAfterAWideOne(t *testing.T) {
	for name, test := range map[string]struct {
		isWide                  bool
		queuedCount             int
		duration, expectedDelay time.Duration
	}{
		"narrow":     {false, 1, time.Second, 0},
		"short":      {true, 1, 12 * time.Millisecond, 12 * time.Millisecond},
		"stalled":    {true, 1, time.Second, wideBatchInterval},
		"long queue": {true, maxWideQueueLength + 1, time.Second, batchInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTimes := make(chan time.Time, maxQueuedItemCount)
				b := batcher[int]{
					queue: make(chan int, maxQueuedItemCount), getSize: func(int) int { return 0 }, fullSize: 1,
					isWide: func() bool { return test.isWide },
					runBatch: func([]int) {
						startTimes <- time.Now()
						time.Sleep(test.duration)
					},
				}
				enqueueItems := func(count int) {
					for item := range count {
						b.queue <- item
					}
					synctest.Wait()
				}
				enqueueItems(promptItemCount)
				ctx, cancel := context.WithCancel(t.Context())
				defer time.Sleep(2 * test.duration)
				defer cancel()
				go b.run(ctx)
				firstStart := <-startTimes
				enqueueItems(1)
				enqueueItems(test.queuedCount - 1)
				require.Equal(t, test.expectedDelay, (<-startTimes).Sub(firstStart))
			})
		})
	}
}
