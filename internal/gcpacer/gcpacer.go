// Package gcpacer starts Go's garbage collections at times that all processes share.
//
// A request that passes through 24 processes, each of which collects 1% of the time, meets a collection in one of five cases.
// So the wall clock is divided into slots, and a process collects at the start of every 2^k-th slot, with the highest k that its
// heap lasts for. The collections of a process then coincide with those of all that collect more often. Clocks that
// disagree only lose that effect. See journal/gateway-cpu.md.
package gcpacer

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"tessel/internal/timeutil"
)

const (
	// The longest period, of maxPeriodSlotCount slots, is below the two minutes after which Go collects by itself.
	slotDuration, maxPeriodSlotCount = 900 * time.Millisecond, 128
	// A process that needs a period below minPeriodSlotCount is not paced: early collections would cost it much CPU time.
	minPeriodSlotCount = 4
	// usableFraction is the part of the distance from the live heap to Go's goal that a period may allocate. The rest is for the collection.
	usableFraction = 0.8
	// rateSlotCount is the number of slots over which the allocation rate is smoothed.
	rateSlotCount = 4
)

// heapState is a sample of the runtime's metrics. allocatedBytes is cumulative.
type heapState struct{ liveBytes, usedBytes, goalBytes, allocatedBytes float64 }

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return heapState{liveBytes: getValue(0), usedBytes: getValue(1), goalBytes: getValue(2), allocatedBytes: getValue(3)}
}

// pacer decides in which slots to collect.
type pacer struct{ allocatedBytes, bytesPerSlot float64 }

// isCollectionDue must be called once at the start of each slot.
func (p *pacer) isCollectionDue(slot int64, heap heapState) bool {
	p.bytesPerSlot += (heap.allocatedBytes - p.allocatedBytes - p.bytesPerSlot) / rateSlotCount
	p.allocatedBytes = heap.allocatedBytes
	// After periodSlotCount slots comes the first that is a multiple of a higher power of two.
	periodSlotCount, usableBytes := slot&-slot, usableFraction*(heap.goalBytes-heap.liveBytes)
	if minPeriodSlotCount*p.bytesPerSlot > usableBytes {
		return false
	}
	return periodSlotCount >= maxPeriodSlotCount || heap.usedBytes-heap.liveBytes+float64(periodSlotCount)*p.bytesPerSlot > usableBytes
}

// Run paces the collections of the process until ctx ends. Go still collects whenever a burst of allocations reaches its goal.
func Run(ctx context.Context) {
	p := pacer{allocatedBytes: readHeapState().allocatedBytes}
	for timeutil.SleepUntilTick(ctx, slotDuration) {
		if p.isCollectionDue(time.Now().Add(slotDuration/2).UnixNano()/int64(slotDuration), readHeapState()) {
			runtime.GC()
		}
	}
}
