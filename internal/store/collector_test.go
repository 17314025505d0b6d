package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
)

func TestCollectionDurationIsLogarithmicInItsWork(t *testing.T) {
	for cost, expectedSeconds := range map[time.Duration]float64{0: 0, 100 * time.Millisecond: 8, time.Second: 36, 80 * time.Second: 120} {
		synctest.Test(t, func(t *testing.T) {
			pacer := collectionPacer{startTime: time.Now()}
			for range 100 {
				require.NoError(t, pacer.pause(t.Context(), mvcc.CollectionWork{CommandCount: int(cost / commandCost / 100)}))
			}
			require.InDelta(t, expectedSeconds, time.Since(pacer.startTime).Seconds(), 0.5, "cost %s", cost)
		})
	}
}

func TestCollectionPauseEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		pacer := collectionPacer{startTime: time.Now()}
		require.ErrorIs(t, pacer.pause(ctx, mvcc.CollectionWork{DeletedRecordCount: 1 << 20}), context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(pacer.startTime))
	})
}
