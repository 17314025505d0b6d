package protocol

import (
	"slices"
	"time"
)

// SubtractRunningTime returns the timestamp that precedes end by duration, if the time in gaps, which are ascending and disjoint, does not count.
func SubtractRunningTime(end Timestamp, duration time.Duration, gaps []*ClockGap) Timestamp {
	start := end.Add(-duration)
	for _, gap := range slices.Backward(gaps) {
		if gapStart, gapEnd := Timestamp(gap.StartTs), min(Timestamp(gap.EndTs), end); gapStart < gapEnd && start < gapEnd {
			start = start.Add(-gapEnd.Sub(gapStart))
		}
	}
	return start
}
