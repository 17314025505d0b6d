package catalog

import (
	"context"
	"math"
	"sync"

	"tessel/internal/keys"
)

// SetvalCall is a call of setval in one attempt of a transaction.
type SetvalCall struct {
	// Relation is the definition after the call, for the caller to store.
	Relation *Relation

	mu sync.Mutex
	// No other transaction has been given a value of the counter from MinIndex up to endIndex since the first attempt of the call.
	// Those from nextIndex on were taken only by earlier attempts, so this one returns them again. mu guards both.
	nextIndex, endIndex uint64
}

// reuseIndex returns the next value of the counter of sequence that an earlier attempt has taken after the call. s may be nil.
func (s *SetvalCall) reuseIndex(sequence *Sequence) (index uint64, isFound bool) {
	if s == nil || *s.Relation.Sequence != *sequence {
		return 0, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextIndex == s.endIndex {
		return 0, false
	}
	s.nextIndex++
	return s.nextIndex - 1, true
}

// recordIndex records that the transaction has taken index from the counter of sequence. s may be nil.
func (s *SetvalCall) recordIndex(sequence *Sequence, index uint64) {
	if s == nil || *s.Relation.Sequence != *sequence {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if index == s.endIndex {
		s.nextIndex, s.endIndex = index+1, index+1
	}
}

// getNextIndex returns the value of the counter that nextval must use after setval(value, isUsed), if there is one.
func (s *Sequence) getNextIndex(value int64, isUsed bool) (index uint64, isFound bool) {
	index, isFound = s.countSteps(value)
	switch {
	case isUsed && !s.IsOriginUsed:
		index++
		isFound = isFound && index > 0
	case !isUsed && s.IsOriginUsed:
		isFound = isFound && index > 0
		index--
	}
	// A higher index could overflow the counter.
	return index, isFound && index <= math.MaxInt64 && s.Minimum <= value && value <= s.Maximum
}

// findUnusedIndex returns the lowest known value of a counter, at least minIndex, from which on none had been taken at some time during
// the first attempt of a call. The values that earlier attempts have taken after it count as used, and so does a block that meta has lost.
// sharing is the Previous of the definition with that counter.
func (e *Editor) findUnusedIndex(ctx context.Context, counterID keys.TableID, sharing PreviousCounter, minIndex uint64, earlier *SetvalCall) (uint64, error) {
	if earlier != nil && earlier.Relation.Sequence.Previous.ID == counterID {
		return max(minIndex, earlier.Relation.Sequence.Previous.SharedIndex, earlier.endIndex), nil
	}
	reservedCount, err := e.catalog.Counters.releasePool(ctx, counterID, sharing)
	return max(minIndex, reservedCount), err
}

// SetSequenceValue computes the definition after a setval. Other transactions use the previous one until that commits.
// So if no gateway has returned a value that follows value, both definitions share the counter, and cannot return the same one.
// Otherwise a new counter returns again the values that may be used, and shares only the later ones.
// earlier is nil, or this call in an earlier attempt of the transaction, which may have moved the counters past value.
func (e *Editor) SetSequenceValue(ctx context.Context, relation Relation, value int64, isUsed bool, earlier *SetvalCall) (_ *SetvalCall, err error) {
	minIndex, isFound := relation.Sequence.getNextIndex(value, isUsed)
	if !isFound || !e.catalog.isSequenceIntact(relation.Sequence) {
		restarted, err := e.startCounter(ctx, relation, value, isUsed)
		return &SetvalCall{Relation: restarted}, err
	}
	if earlier != nil && earlier.Relation.Sequence.MinIndex > minIndex {
		earlier = nil
	}
	sequence := *relation.Sequence
	sequence.MinIndex, relation.Sequence = minIndex, &sequence
	call, unusedIndex := &SetvalCall{Relation: &relation, nextIndex: minIndex, endIndex: minIndex}, minIndex
	if earlier != nil && earlier.Relation.Sequence.CounterID == sequence.CounterID {
		call.endIndex = max(minIndex, earlier.endIndex)
	} else if unusedIndex, err = e.findUnusedIndex(ctx, sequence.CounterID, sequence.Previous, minIndex, earlier); err != nil {
		return nil, err
	}
	if replacedID := sequence.CounterID; unusedIndex > minIndex {
		if sequence.CounterID, err = e.AllocateID(ctx); err != nil {
			return nil, err
		}
		// No other transaction can use a counter that this one has started.
		if committed := e.snapshot.WithoutUncommittedChanges().LookupID(relation.ID); committed != nil && committed.Sequence.CounterID == replacedID {
			sequence.Previous = PreviousCounter{ID: replacedID, SharedIndex: unusedIndex}
			return call, nil
		}
	}
	if previous := &sequence.Previous; previous.ID != 0 {
		// The call also moves back over the values that were taken from that counter before it.
		sharedIndex := max(minIndex, previous.SharedIndex)
		if unusedIndex, err = e.findUnusedIndex(ctx, previous.ID, PreviousCounter{}, sharedIndex, earlier); unusedIndex > sharedIndex {
			previous.SharedIndex = unusedIndex
		}
	}
	return call, err
}
