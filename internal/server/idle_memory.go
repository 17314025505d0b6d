package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"

	"tessel/internal/segment"
	"tessel/internal/storage"
	"tessel/internal/timeutil"
)

const (
	heapSampleInterval = 10 * time.Second
	// idleSampleCount intervals are longer than the usual pause between two jobs. The first touch
	// of released memory is slow, especially on a virtual machine.
	idleSampleCount = 6
	// A heap is idle if its unused memory would last for idleWindowCount times idleSampleCount intervals.
	idleWindowCount = 8
	minReleaseBytes = 64 << 20
)

// heapSample describes the Go heap at one moment.
type heapSample struct {
	// allocatedBytes is the total since the start of the process.
	allocatedBytes int64
	// unusedBytes is resident, and was free at the last collection or has been allocated since.
	unusedBytes int64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return heapSample{allocatedBytes: getValue(0), unusedBytes: getValue(2) + getValue(3) - getValue(1)}
}

// releaseIdleHeap calls release whenever the heap has been idle, until ctx ends. With gcPercent, up to three
// quarters of a heap are garbage, which Go returns to the operating system only over many minutes.
func releaseIdleHeap(ctx context.Context, readSample func() heapSample, release func()) {
	var history []heapSample
	for timeutil.Sleep(ctx, heapSampleInterval) {
		current := readSample()
		if history = append(history, current); len(history) <= idleSampleCount {
			continue
		}
		windowBytes := current.allocatedBytes - history[0].allocatedBytes
		if history = history[1:]; current.unusedBytes > max(idleWindowCount*windowBytes, minReleaseBytes) {
			release()
			history = nil
		}
	}
}

// releaseIdleMemory frees more of an idle store's memory with each level of TESSEL_IDLE_RELEASE:
// 1 the Go heap's garbage, 2 also the block cache, and 3 also the columns of segments.
func releaseIdleMemory(ctx context.Context, engine *storage.Engine, segments *segment.Store) {
	level, err := strconv.Atoi(os.Getenv("TESSEL_IDLE_RELEASE"))
	if err != nil || level < 1 {
		return
	}
	releaseIdleHeap(ctx, readHeapSample, func() {
		if level >= 2 {
			engine.EmptyBlockCache()
		}
		if level >= 3 {
			segments.EvictIdleColumns()
		}
		debug.FreeOSMemory()
	})
}
