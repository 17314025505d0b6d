package server

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tessel/internal/timeutil"
)

const (
	// garbageBytesPerGoroutine keeps the collector's share of the time constant while a gateway gains connections, each of which
	// lengthens a collection. See journal/gateway-queues.md.
	garbageBytesPerGoroutine = 2 << 20
	// maxGarbageBytes last a gateway with 8,000 transfers a second for a minute. Its collections then cover under half
	// a percent of the time, and so stay out of a p99. See journal/scan-tail.md.
	maxGarbageBytes       = 11 << 30
	heapGoalCheckInterval = time.Second
)

// chooseGCPercent returns the GOGC of a gateway. liveBytes includes the ballast. Garbage gets at most two thirds of limitBytes,
// unless gcPercent gives it more. The result has few values, because each change stops the world.
func chooseGCPercent(limitBytes, liveBytes int64, goroutineCount int) int {
	garbageBytes := min(int64(goroutineCount)*garbageBytesPerGoroutine, limitBytes/3*2, maxGarbageBytes)
	return max(int(garbageBytes/max(liveBytes, 1))*100, gcPercent)
}

// adjustHeapGoal applies chooseGCPercent until ctx ends.
func adjustHeapGoal(ctx context.Context, limitBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := gcPercent; timeutil.SleepUntilTick(ctx, heapGoalCheckInterval); {
		metrics.Read(samples)
		if chosen := chooseGCPercent(limitBytes, int64(samples[0].Value.Uint64()), runtime.NumGoroutine()); chosen != percent {
			percent = chosen
			debug.SetGCPercent(percent)
		}
	}
}
