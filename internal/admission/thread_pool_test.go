package admission

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadPoolGrowsForBlockedTasksAndReusesItsThreads(t *testing.T) {
	const taskCount = 4
	var threadCount atomic.Int64
	pool := ThreadPool{PrepareThread: func() { threadCount.Add(1) }}
	for range 3 {
		var started, callers sync.WaitGroup
		started.Add(taskCount)
		for range taskCount {
			callers.Go(func() { pool.Run(func() { started.Done(); started.Wait() }) })
		}
		callers.Wait()
	}
	pool.Close()
	require.EqualValues(t, taskCount, threadCount.Load())
}
