package gcpacer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listCollections returns the slots from 1,000 to 2,000 in which a process that starts at firstSlot collects, and
// the number of times that it reaches Go's goal instead. Its goal is 1,000 bytes above its live heap.
func listCollections(firstSlot int64, bytesPerSlot float64) (slots []int64, goalCount int) {
	var p pacer
	heap := heapState{liveBytes: 500, usedBytes: 500, goalBytes: 1500}
	for slot := firstSlot; slot < 2000; slot++ {
		heap.usedBytes, heap.allocatedBytes = heap.usedBytes+bytesPerSlot, heap.allocatedBytes+bytesPerSlot
		if heap.usedBytes >= heap.goalBytes {
			if heap.usedBytes = heap.liveBytes; slot >= 1000 {
				goalCount++
			}
		}
		if p.isCollectionDue(slot, heap) {
			if heap.usedBytes = heap.liveBytes; slot >= 1000 {
				slots = append(slots, slot)
			}
		}
	}
	return slots, goalCount
}

func TestProcessesCollectInTheSameSlotsBeforeTheirGoal(t *testing.T) {
	for bytesPerSlot, periodSlotCount := range map[float64]int64{0: 128, 5: 128, 26: 16, 49: 16, 51: 8, 190: 4} {
		var expected []int64
		for slot := int64(1000); slot < 2000; slot++ {
			if slot%periodSlotCount == 0 {
				expected = append(expected, slot)
			}
		}
		for firstSlot := int64(700); firstSlot < 720; firstSlot++ {
			slots, goalCount := listCollections(firstSlot, bytesPerSlot)
			require.Equal(t, expected, slots, "%g bytes a slot from slot %d", bytesPerSlot, firstSlot)
			require.Zero(t, goalCount)
		}
	}
}

func TestProcessThatFillsItsHeapQuicklyIsNotPaced(t *testing.T) {
	slots, goalCount := listCollections(1, 250)
	require.Empty(t, slots)
	require.Equal(t, 250, goalCount)
}
