package server

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	// garbageBytesPerGoroutine keeps the collector's share of the time constant while a gateway gains connections, each of which
	// lengthens a collection. See journal/gateway-queues.md.
	garbageBytesPerGoroutine = 2 << 20
	// maxGarbageBytes last a gateway with 8,000 transfers a second for a minute. Its collections then cover under half
	// a percent of the time, and so stay out of a p99. See journal/scan-tail.md.
	maxGarbageBytes = 11 << 30
	// garbagePerLiveByte lets a meta leader with 150,000 regions collect about once a minute, instead of four times. Each
	// collection marks millions of objects, and delays the timestamps of all statements for most of a second.
	garbagePerLiveByte    = 12
	heapGoalCheckInterval = time.Second
)

// heapGoal gives the garbage of a gateway or meta node more memory than gcPercent does, once its collections have become long.
type heapGoal struct {
	role                     protocol.NodeRole
	limitBytes, ballastBytes int64
}

// chooseGCPercent returns GOGC. liveBytes includes the ballast. Garbage gets at most two thirds of limitBytes,
// unless gcPercent gives it more. The result has few values, because each change stops the world.
func (g heapGoal) chooseGCPercent(liveBytes int64, goroutineCount int) int {
	garbageBytes := int64(goroutineCount) * garbageBytesPerGoroutine
	if g.role == protocol.NodeRole_NODE_ROLE_META {
		garbageBytes = (liveBytes - g.ballastBytes) * garbagePerLiveByte
	}
	garbageBytes = min(garbageBytes, g.limitBytes/3*2, maxGarbageBytes)
	return max(int(garbageBytes/max(liveBytes, 1))*100, gcPercent)
}

// run applies chooseGCPercent until ctx ends.
func (g heapGoal) run(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := gcPercent; timeutil.SleepUntilTick(ctx, heapGoalCheckInterval); {
		metrics.Read(samples)
		if chosen := g.chooseGCPercent(int64(samples[0].Value.Uint64()), runtime.NumGoroutine()); chosen != percent {
			percent = chosen
			debug.SetGCPercent(percent)
		}
	}
}
