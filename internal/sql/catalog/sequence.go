package catalog

import (
	"cmp"
	"context"
	"math"

	"tessel/internal/keys"
	"tessel/internal/sqlerror"
)

// countSteps returns the number of whole increments from Origin to value, and whether they end exactly there.
func (s *Sequence) countSteps(value int64) (stepCount uint64, isExact bool) {
	// Unsigned arithmetic holds any distance between two int64 values.
	step, distance, isAhead := uint64(s.Increment), uint64(value-s.Origin), value >= s.Origin
	if s.Increment < 0 {
		step, distance, isAhead = -step, -distance, value <= s.Origin
	}
	return distance / step, isAhead && distance%step == 0
}

// NextValue returns an unused value of a sequence. Values are in order on each gateway, and may have gaps.
// takenCount is the number of values that the statement has taken before. It must call TrimBlock at its end.
func (c *Catalog) NextValue(ctx context.Context, relation *Relation, takenCount uint64) (int64, error) {
	sequence := relation.Sequence
	limit := sequence.Maximum
	if sequence.Increment < 0 {
		limit = sequence.Minimum
	}
	lastIndex, _ := sequence.countSteps(limit)
	index, err := c.takeValue(ctx, sequence.CounterID, sequence.MinIndex, lastIndex, takenCount)
	if err != nil {
		return 0, err
	}
	if sequence.IsOriginUsed {
		index++
	}
	if index > lastIndex {
		return 0, sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "nextval: reached the limit of sequence %q", relation.Name)
	}
	return sequence.Origin + int64(index)*sequence.Increment, nil
}

// TrimBlock releases the rest of an oversized block, after a statement that has taken takenCount values. A failure only leaves a gap.
func (c *Catalog) TrimBlock(ctx context.Context, counterID keys.TableID, takenCount uint64) {
	if takenCount <= minBurstBlockCount {
		return
	}
	if block, err := c.acquireBlock(ctx, counterID); err == nil {
		defer block.permit.Release()
		if block.isOversized {
			_, _ = c.releaseBlock(ctx, counterID, block)
		}
	}
}

// RestartSequence stores a sequence that continues from origin. An ID of 0 creates the relation.
func (e *Editor) RestartSequence(ctx context.Context, relation Relation, origin int64, isOriginUsed bool) error {
	restarted, err := e.startCounter(ctx, relation, origin, isOriginUsed)
	if err != nil {
		return err
	}
	return e.Put(*restarted)
}

// startCounter returns a definition that continues from origin. Its new counter voids the blocks of all gateways.
func (e *Editor) startCounter(ctx context.Context, relation Relation, origin int64, isOriginUsed bool) (_ *Relation, err error) {
	sequence := *relation.Sequence
	if origin < sequence.Minimum || origin > sequence.Maximum {
		return nil, sqlerror.New(sqlerror.NumericValueOutOfRange, "value %d is out of bounds for sequence %q (%d..%d)",
			origin, relation.Name, sequence.Minimum, sequence.Maximum)
	}
	if sequence.CounterID, err = e.AllocateID(ctx); err != nil {
		return nil, err
	}
	sequence.Origin, sequence.IsOriginUsed, sequence.MinIndex = origin, isOriginUsed, 0
	relation.ID, relation.Sequence = cmp.Or(relation.ID, sequence.CounterID), &sequence
	return &relation, nil
}

// SetSequenceValue returns the definition after a setval, for the caller to store. Other transactions use the previous one until that commits.
// So if no gateway has returned a value that follows value, both definitions share the counter, and cannot return the same one.
// earlier is nil, or the result of this call in an earlier attempt of the transaction, which may have moved the shared counter past value.
func (e *Editor) SetSequenceValue(ctx context.Context, relation Relation, value int64, isUsed bool, earlier *Sequence) (*Relation, error) {
	sequence := *relation.Sequence
	minIndex, isExact := sequence.countSteps(value)
	switch {
	case isUsed && !sequence.IsOriginUsed:
		minIndex++
		isExact = isExact && minIndex > 0
	case !isUsed && sequence.IsOriginUsed:
		isExact = isExact && minIndex > 0
		minIndex--
	}
	// A higher minIndex could overflow the counter.
	if isExact && minIndex <= math.MaxInt64 && sequence.Minimum <= value && value <= sequence.Maximum {
		isForward := earlier != nil && earlier.CounterID == sequence.CounterID && earlier.MinIndex <= minIndex
		if !isForward {
			var err error
			if isForward, err = e.catalog.isUnusedFrom(ctx, sequence.CounterID, minIndex); err != nil {
				return nil, err
			}
		}
		if isForward {
			sequence.MinIndex, relation.Sequence = minIndex, &sequence
			return &relation, nil
		}
	}
	return e.startCounter(ctx, relation, value, isUsed)
}
