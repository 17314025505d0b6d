package exec

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestPageIsChargedUntilItsLastChunkIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batch := vector.NewBatch([]types.Type{types.Text})
		batch.Columns[0].AppendDatum(types.NewString(strings.Repeat("x", 300<<10)))
		batch.RowCount = 1
		page := appendChunk(nil, notPartitioned, batch)

		memory := admission.NewMemoryPool(1<<20, time.Second)
		observer, resume := admission.MemoryAccount{Pool: memory}, make(chan struct{})
		pool := (&execution{ctx: t.Context(), budget: NewBudget(0, memory)}).newChunkPool(func() func([]byte) error {
			return func([]byte) error { <-resume; return nil }
		})
		require.NoError(t, pool.submitPage(page))
		require.Less(t, observer.GetAvailable(), memory.GetMaxAccountSize()-int64(len(page)))

		// The memory pool has no room for a second page, so its submitter stays responsible for it.
		var isSubmitted bool
		go func() { isSubmitted = assert.NoError(t, pool.submitPage(page)) }()
		for range 2 {
			synctest.Wait()
			require.False(t, isSubmitted)
			resume <- struct{}{}
		}
		synctest.Wait()
		require.True(t, isSubmitted)
		require.Equal(t, memory.GetMaxAccountSize(), observer.GetAvailable())
		require.NoError(t, pool.wait())
	})
}
