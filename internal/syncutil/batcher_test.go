package syncutil

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBatcherBoundsAndSpacesItsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		batcher := NewBatcher(4, func() time.Duration { return time.Second }, func(_ context.Context, requests []int) ([]int, error) {
			sizes = append(sizes, len(requests))
			return requests, nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		var runner, callers sync.WaitGroup
		runner.Go(func() { batcher.Run(ctx) })
		start := time.Now()
		for request := range 10 {
			callers.Go(func() {
				results, index, err := batcher.Submit(t.Context(), request, 1)
				if assert.NoError(t, err) {
					assert.Equal(t, request, results[index])
				}
			})
			synctest.Wait()
		}
		callers.Wait()
		require.Equal(t, []int{1, 4, 4, 1}, sizes)
		require.Equal(t, 3*time.Second, time.Since(start))

		cancel()
		runner.Wait()
		_, _, err := batcher.Submit(t.Context(), 0, 1)
		require.ErrorIs(t, err, context.Canceled)
	})
}
