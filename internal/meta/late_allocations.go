package meta

import (
	"sort"
	"time"

	"tessel/internal/protocol"
)

const (
	// lateSampleInterval is the minimum distance of two samples, and so the precision of correctReading.
	lateSampleInterval = time.Millisecond
	// maxLateSampleCount covers 17 minutes in which every reservation is late, in 16 MiB.
	maxLateSampleCount = 1 << 20
)

// lateAllocations samples the timestamps that an oracle has issued behind its clock, while a reservation was late.
// Both fields of the samples ascend.
type lateAllocations []lateSample

type lateSample struct {
	clock, first protocol.Timestamp
}

// dropFuture removes the samples of a step forward that the clock has undone before a reservation saw it.
func (a *lateAllocations) dropFuture(clock protocol.Timestamp) {
	for len(*a) > 0 && (*a)[len(*a)-1].clock > clock {
		*a = (*a)[:len(*a)-1]
	}
}

// record follows each allocation that starts at first.
func (a *lateAllocations) record(clock, first protocol.Timestamp) {
	a.dropFuture(clock)
	if count := len(*a); first < clock && (count == 0 || clock.Sub((*a)[count-1].clock) >= lateSampleInterval) {
		*a = append((*a)[max(count+1-maxLateSampleCount, 0):], lateSample{clock: clock, first: first})
	}
}

// correctReading returns the timestamp that separates those issued until the oracle's clock showed reading from the later ones.
func (o *oracle) correctReading(reading protocol.Timestamp, now time.Time) protocol.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.late.dropFuture(o.readClock(now))
	if index := sort.Search(len(o.late), func(i int) bool { return o.late[i].clock > reading }); index < len(o.late) {
		return min(reading, o.late[index].first-1)
	}
	return reading
}
