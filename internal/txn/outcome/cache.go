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

// Cache holds at least the last generationSize decided outcomes. "Pending" is never cached: it
// holds only for the read timestamp at which it was found. The zero value is empty.
type Cache struct {
	mutex sync.Mutex
	// Both generations are by start_ts.
	current, previous map[protocol.Timestamp]mvcc.Outcome
	// recent is a ring buffer with the start_ts of the last outcomes, of addedCount in all.
	recent     [recentOutcomeCount]protocol.Timestamp
	addedCount uint64
}

// Add caches outcome if it is decided.
func (c *Cache) Add(startTS protocol.Timestamp, outcome mvcc.Outcome) {
	if !outcome.IsDecided() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == generationSize {
		c.current, c.previous = map[protocol.Timestamp]mvcc.Outcome{}, c.current
	}
	c.current[startTS] = outcome
	c.recent[c.addedCount%recentOutcomeCount] = startTS
	c.addedCount++
}

func (c *Cache) find(startTS protocol.Timestamp) (outcome mvcc.Outcome, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findLocked(startTS)
}

func (c *Cache) findLocked(startTS protocol.Timestamp) (outcome mvcc.Outcome, isFound bool) {
	if outcome, isFound = c.current[startTS]; !isFound {
		outcome, isFound = c.previous[startTS]
	}
	return outcome, isFound
}

// findAll returns the outcome of each transaction that is cached, and the indexes of the others, which are pending.
func (c *Cache) findAll(transactions []mvcc.Transaction) (outcomes []mvcc.Outcome, missingIndexes []int) {
	outcomes = make([]mvcc.Outcome, len(transactions))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, transaction := range transactions {
		var isFound bool
		if outcomes[i], isFound = c.findLocked(transaction.StartTS); !isFound {
			outcomes[i].Status, missingIndexes = mvcc.StatusPending, append(missingIndexes, i)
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

// FindResolution returns the cached outcome of the transaction at startTS, or nil.
func (c *Cache) FindResolution(startTS protocol.Timestamp) *protocol.Resolution {
	if outcome, isFound := c.find(startTS); isFound {
		return outcome.NewResolution(startTS)
	}
	return nil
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
