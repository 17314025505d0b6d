package server

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"tessel/internal/timeutil"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 100 * time.Millisecond
	// Prefaulting covers prefaultIntervalCount intervals at the heap's last rate of growth. Go does not release
	// pages that it has never used, so they are at most the heap's size over prefaultDivisor, and maxPrefaultBytes.
	prefaultIntervalCount, prefaultDivisor, maxPrefaultBytes = 8, 16, 64 << 20
)

// addressRange is a part of the Go heap, which stays mapped and writable for the life of the process.
type addressRange struct {
	start     uintptr
	sizeBytes int64
}

// readRetainedHeapBytes returns the size of the heap's pages that Go has not released.
func readRetainedHeapBytes() (sizeBytes int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sizeBytes += int64(sample.Value.Uint64())
	}
	return sizeBytes
}

// prefaultHeap takes the page faults in heap ahead of its growth, until ctx ends. On a virtual machine, the first
// touch of a huge page can block a request for milliseconds. Go allocates the lowest free address first, so
// getUsedBytes approximates the offset of the first untouched page.
func prefaultHeap(ctx context.Context, heap addressRange, getUsedBytes func() int64) {
	for previousBytes := getUsedBytes(); timeutil.SleepUntilTick(ctx, prefaultInterval); {
		usedBytes := getUsedBytes()
		endOffset := usedBytes + min(prefaultIntervalCount*(usedBytes-previousBytes), usedBytes/prefaultDivisor, maxPrefaultBytes)
		for offset := max(usedBytes, 0); offset < min(endOffset, heap.sizeBytes); offset += hugePageBytes {
			touchAddress(heap.start + uintptr(offset))
			runtime.Gosched() // Assembly is not preemptible, so a stop-the-world pause would wait for the whole loop.
		}
		previousBytes = usedBytes
	}
}
