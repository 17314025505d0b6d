package server

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"tessel/internal/server/malloc"
	"tessel/internal/timeutil"
)

const (
	memorySampleInterval = 100 * time.Millisecond
	// The heap's limit changes in steps of 1/heapLimitStepCount of the node's limit, because each change stops the
	// world. It keeps minHeapLimitStepCount steps, below which the node would only collect garbage.
	heapLimitStepCount, minHeapLimitStepCount = 32, 12
	// spareBytes, within these numbers of steps, are for the executable's pages, and for what is allocated
	// between two samples or during a collection. Neither shrinks with the limit.
	spareBytes, minSpareStepCount, maxSpareStepCount = 112 << 20, 3, 7
	// Garbage leaves up to burstBytes more unused, in at most maxBurstStepCount steps, while the live heap is below half of the rest.
	// After a quiet period, a collection starts too late for a burst of allocations.
	burstBytes, maxBurstStepCount = 80 << 20, 5
)

// heapLimiter lowers Go's soft limit by the memory that C code holds: the SQL parser on a gateway, and on a
// store whatever Pebble and its allocator take beyond the cache. Go would otherwise fill the limit with garbage.
type heapLimiter struct {
	// limitBytes is the node's limit, and maxHeapBytes the heap's when C code holds only what is planned.
	limitBytes, maxHeapBytes int64
	// ballastBytes count for Go, but are not resident.
	ballastBytes int64
}

// getTargetBytes returns the private resident memory that the node should not exceed.
func (l heapLimiter) getTargetBytes() int64 {
	step := l.limitBytes / heapLimitStepCount
	return l.limitBytes - min(max(spareBytes, minSpareStepCount*step), maxSpareStepCount*step)
}

// chooseHeapLimit returns the heap's limit for the private resident memory of the process, the part that Go accounts for, and the live heap.
func (l heapLimiter) chooseHeapLimit(residentBytes, goBytes, liveBytes int64) int64 {
	step := l.limitBytes / heapLimitStepCount
	foreignStepCount := max(residentBytes-goBytes, 0) / step
	highest := l.getTargetBytes() - foreignStepCount*step
	lowest := highest - min(burstBytes/step, maxBurstStepCount)*step
	return min(l.maxHeapBytes, max(min(2*liveBytes/step*step, highest), lowest, minHeapLimitStepCount*step))
}

// readPrivateResidentBytes reads the open file /proc/self/statm.
func readPrivateResidentBytes(statistics *os.File) (int64, error) {
	var content [128]byte
	length, err := unix.Pread(int(statistics.Fd()), content[:], 0)
	if err != nil {
		return 0, err
	}
	var virtualPageCount, residentPageCount, sharedPageCount int64
	_, err = fmt.Sscan(string(content[:length]), &virtualPageCount, &residentPageCount, &sharedPageCount)
	return (residentPageCount - sharedPageCount) * int64(os.Getpagesize()), err
}

// run adjusts the limit until ctx ends.
func (l heapLimiter) run(ctx context.Context) error {
	// The file stays open, so that a sample is one system call and needs no free descriptor.
	statistics, err := os.Open("/proc/self/statm")
	if err != nil {
		return err
	}
	defer func() { _ = statistics.Close() }() // It was only read.
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for heapLimit := l.maxHeapBytes; timeutil.SleepUntilTick(ctx, memorySampleInterval); {
		residentBytes, err := readPrivateResidentBytes(statistics)
		if err != nil {
			continue
		}
		if residentBytes < l.limitBytes/2 && heapLimit == l.maxHeapBytes {
			continue
		}
		metrics.Read(samples)
		goBytes := int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()) - l.ballastBytes
		chosen := l.chooseHeapLimit(residentBytes, goBytes, int64(samples[2].Value.Uint64())-l.ballastBytes)
		if chosen != heapLimit {
			debug.SetMemoryLimit(chosen + l.ballastBytes)
		}
		if residentBytes > (l.getTargetBytes()+l.limitBytes)/2 {
			malloc.ReleaseFreeMemory()
		}
		// Go acts on a lower limit only when it allocates.
		if chosen < heapLimit && residentBytes > l.limitBytes {
			debug.FreeOSMemory()
		}
		heapLimit = chosen
	}
	return nil
}
