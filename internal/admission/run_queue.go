package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// An entry's deadline is delayFactor times the time that its work has used after it was queued, and at most maxDelay.
	delayFactor = 10
	maxDelay    = time.Second
	// overloadFactor times more waiting statements than processors are an overload.
	overloadFactor = 8
	// maxFavoredTime is the used time from which work gains nothing by its age, because it may not end soon.
	maxFavoredTime = 2 * time.Second
)

// runQueue orders work that waits for a processor. The zero value is empty.
//
// The earliest deadline is first, so short work passes long work by a bounded amount. In an overload, that
// would advance hundreds of similar statements in step, and all would time out together. Most turns then
// go to one statement of the oldest cohort, and a few to the shortest work and to long work.
type runQueue[T comparable] struct {
	// entries is sorted by deadline. Equal deadlines stay in the order of their arrival.
	entries   []runQueueEntry[T]
	turnCount uint
}

type runQueueEntry[T comparable] struct {
	item                T
	deadline, startTime time.Time
	usedTime            time.Duration
}

func (q *runQueue[T]) push(item T, startTime time.Time, usedTime time.Duration) {
	deadline := time.Now().Add(min(delayFactor*usedTime, maxDelay))
	index := sort.Search(len(q.entries), func(i int) bool { return q.entries[i].deadline.After(deadline) })
	q.entries = slices.Insert(q.entries, index, runQueueEntry[T]{item: item, deadline: deadline, startTime: startTime, usedTime: usedTime})
}

// pop removes the next item of a queue that is not empty.
func (q *runQueue[T]) pop(isOverloaded bool) T {
	index := 0
	if q.turnCount++; isOverloaded {
		index = q.chooseInOverload()
	}
	item := q.entries[index].item
	q.entries = slices.Delete(q.entries, index, index+1)
	return item
}

func (q *runQueue[T]) chooseInOverload() int {
	const turnPeriod, shortestTurn, longTurn = 16, 0, 8
	switch q.turnCount % turnPeriod {
	case shortestTurn:
		return q.findFirst(func(a, b *runQueueEntry[T]) bool {
			return a.usedTime < b.usedTime || a.usedTime == b.usedTime && a.startTime.After(b.startTime)
		})
	case longTurn:
		if index := slices.IndexFunc(q.entries, runQueueEntry[T].isLong); index >= 0 {
			return index
		}
	}
	oldest := &q.entries[q.findFirst(func(a, b *runQueueEntry[T]) bool {
		return !a.isLong() && (b.isLong() || a.startTime.Before(b.startTime))
	})]
	cohortEnd := findCohortEnd(oldest.startTime)
	isInCohort := func(entry *runQueueEntry[T]) bool { return !entry.isLong() && !entry.startTime.After(cohortEnd) }
	return q.findFirst(func(a, b *runQueueEntry[T]) bool {
		return isInCohort(a) && (!isInCohort(b) || a.startTime.After(b.startTime))
	})
}

func (e runQueueEntry[T]) isLong() bool { return e.usedTime >= maxFavoredTime }

// findFirst returns the index of the first entry that no other precedes.
func (q *runQueue[T]) findFirst(precedes func(a, b *runQueueEntry[T]) bool) (index int) {
	for i := range q.entries {
		if precedes(&q.entries[i], &q.entries[index]) {
			index = i
		}
	}
	return index
}

// remove reports whether item was queued.
func (q *runQueue[T]) remove(item T) bool {
	index := slices.IndexFunc(q.entries, func(entry runQueueEntry[T]) bool { return entry.item == item })
	if index >= 0 {
		q.entries = slices.Delete(q.entries, index, index+1)
	}
	return index >= 0
}
