package catalog

import (
	"context"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// minPrefetchCount limits the values that a statement takes ahead to this fraction of those that remain.
const minPrefetchCount = 16

// SequenceCache holds values that were taken from the pools and are not used yet. A session has one for the sequences
// with CACHE n. A statement has one for the others, so that it needs no request for each row: all its values count as
// requested during it. The zero value is ready to use, and is safe for concurrent use.
type SequenceCache struct {
	mutex sync.Mutex
	// byRelationID has no entry for a sequence while a caller takes values of it from the pool.
	byRelationID map[keys.TableID]cachedValues
}

// cachedValues is the rest [next, end) of one take.
type cachedValues struct {
	sequence  *Sequence
	next, end uint64
	takeID    uint64
	// usedCount counts the values that the cache has handed out.
	usedCount uint64
}

// Clear discards all values.
func (s *SequenceCache) Clear() { s.removeAll() }

func (s *SequenceCache) removeAll() map[keys.TableID]cachedValues {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	removed := s.byRelationID
	s.byRelationID = nil
	return removed
}

func (s *SequenceCache) removeValues(relationID keys.TableID) cachedValues {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.byRelationID, relationID)
	return s.byRelationID[relationID]
}

func (s *SequenceCache) putValues(relationID keys.TableID, values cachedValues) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byRelationID == nil {
		s.byRelationID = map[keys.TableID]cachedValues{}
	}
	s.byRelationID[relationID] = values
}

// takeIndex returns a value of the counter of a sequence, from its MinIndex on, that has not been returned before.
func (cs *Counters) takeIndex(ctx context.Context, relation *Relation, cache *SequenceCache) (uint64, error) {
	sequence := relation.Sequence
	values := cache.removeValues(relation.ID)
	if values.sequence == nil || values.sequence.CounterID != sequence.CounterID {
		values = cachedValues{sequence: sequence}
	}
	if values.next = max(values.next, sequence.MinIndex); values.next >= values.end {
		result, err := cs.takeFromPool(ctx, relation, cs.planTakeCount(sequence, values))
		if err != nil {
			return 0, err
		}
		values.next, values.end, values.takeID = result.Values.First, result.Values.End, result.TakeId
	}
	values.next++
	values.usedCount++
	cache.putValues(relation.ID, values)
	return values.next - 1, nil
}

// planTakeCount returns the number of values to take after those of previous. Beside other sessions, the unused ones leave a gap.
func (cs *Counters) planTakeCount(sequence *Sequence, previous cachedValues) uint64 {
	remainingCount := sequence.countRemaining(previous.next)
	if sequence.CacheSize > 1 {
		return max(1, min(sequence.CacheSize, remainingCount))
	}
	count := previous.usedCount / 2
	if previous.usedCount == 0 {
		count = cs.getCounter(sequence.CounterID).usualCount.Load()
	}
	return max(1, min(count, maxBlockSize, remainingCount/minPrefetchCount))
}

// ReturnValues empties the cache of a statement. Its values go back to their pools. A failure only leaves a gap.
func (cs *Counters) ReturnValues(ctx context.Context, cache *SequenceCache) {
	for _, values := range cache.removeAll() {
		sequence, unusedCount := values.sequence, values.end-values.next
		cs.getCounter(sequence.CounterID).recordUsedCount(values.usedCount)
		if unusedCount == 0 {
			continue
		}
		unused := &protocol.ReturnValues{TakeId: values.takeID, First: values.next}
		_, err := cs.runPoolCommand(ctx, &protocol.PoolCommand{CounterId: uint32(sequence.CounterID), Kind: &protocol.PoolCommand_Return{Return: unused}})
		if err == nil && unusedCount > max(minBlockSize, sequence.countRemaining(values.next)/minBlockCount) {
			_, _ = cs.releasePool(ctx, sequence.CounterID, sequence.Previous) // A failover or a restore would skip too many.
		}
	}
}
