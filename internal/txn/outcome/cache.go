package outcome

import (
	"sync"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

const (
	generationSize     = 8192
	recentOutcomeCount = 1024
)

// Cache holds at least the last generationSize outcomes. The zero value is empty.
type Cache struct {
	mutex sync.Mutex
	// Both generations are by start_ts.
	current, previous map[protocol.Timestamp]mvcc.Outcome
	// recent is a ring buffer with the start_ts of the last outcomes that have decided more members, of addedCount in all.
	recent     [recentOutcomeCount]protocol.Timestamp
	addedCount uint64
}

// Add merges outcome into the cache, if it is closed or pending.
func (c *Cache) Add(startTS protocol.Timestamp, outcome mvcc.Outcome) {
	if !outcome.IsDecided() && (outcome.Status != mvcc.StatusPending || outcome == mvcc.Outcome{Status: mvcc.StatusPending}) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.findLocked(startTS)
	if outcome = known.Merge(outcome); outcome == known {
		return
	}
	if c.current == nil || len(c.current) == generationSize {
		c.current, c.previous = map[protocol.Timestamp]mvcc.Outcome{}, c.current
	}
	if c.current[startTS] = outcome; outcome.GetRevision() > known.GetRevision() {
		c.recent[c.addedCount%recentOutcomeCount] = startTS
		c.addedCount++
	}
}

// Find returns what is known about the transaction at startTS, which is at least that it is pending.
func (c *Cache) Find(startTS protocol.Timestamp) mvcc.Outcome {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findLocked(startTS)
}

func (c *Cache) findLocked(startTS protocol.Timestamp) mvcc.Outcome {
	outcome, isFound := c.current[startTS]
	if !isFound {
		if outcome, isFound = c.previous[startTS]; !isFound {
			outcome.Status = mvcc.StatusPending
		}
	}
	return outcome
}

// findAll returns what is known about each transaction, and the indexes of those for which that is incomplete at readTS.
func (c *Cache) findAll(transactions []mvcc.Transaction, readTS protocol.Timestamp) (outcomes []mvcc.Outcome, missingIndexes []int) {
	outcomes = make([]mvcc.Outcome, len(transactions))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, transaction := range transactions {
		if outcomes[i] = c.findLocked(transaction.StartTS); !outcomes[i].IsCompleteAt(readTS) {
			missingIndexes = append(missingIndexes, i)
		}
	}
	return outcomes, missingIndexes
}

// Record adds outcomes that a gateway has reported to the cache.
func (c *Cache) Record(resolutions ...*protocol.Resolution) {
	for _, resolution := range resolutions {
		c.Add(protocol.Timestamp(resolution.GetStartTs()), mvcc.DecodeResolution(resolution))
	}
}

// ListDecidedSince implements mvcc.ResolutionSource.
func (c *Cache) ListDecidedSince(position uint64, maxCount int) (decided []protocol.Timestamp, nextPosition uint64, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addedCount-position > uint64(min(maxCount, recentOutcomeCount)) {
		return nil, c.addedCount, false
	}
	for ; position < c.addedCount; position++ {
		decided = append(decided, c.recent[position%recentOutcomeCount])
	}
	return decided, position, true
}
