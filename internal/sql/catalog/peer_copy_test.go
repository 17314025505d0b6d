package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestReadThatTheCacheHasEndedSucceedsAfterTheWatermarkRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := newSnapshot(1)
		var cached atomic.Pointer[Snapshot]
		cached.Store(expected)
		snapshot, err := readOrCopy(t.Context(), &Catalog{}, cached.Load, func(ctx context.Context) (*Snapshot, error) {
			<-ctx.Done()
			cached.Store(nil)
			return nil, ctx.Err()
		})
		require.NoError(t, err)
		require.Same(t, expected, snapshot)
	})
}
