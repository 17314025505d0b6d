package catalog

import (
	"cmp"
	"context"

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

// listCounterIDs returns the stored counters that s uses.
func (s *Sequence) listCounterIDs() []keys.TableID {
	if s.Previous.ID == 0 {
		return []keys.TableID{s.CounterID}
	}
	return []keys.TableID{s.CounterID, s.Previous.ID}
}

// NextValue returns an unused value of a sequence. Values are in order on each gateway, and may have gaps.
// takenCount is the number of values that the statement has taken before. It must call TrimBlock at its end.
// setval is nil, or the transaction's last such call on the sequence.
func (c *Catalog) NextValue(ctx context.Context, relation *Relation, takenCount uint64, setval *SetvalCall) (_ int64, err error) {
	sequence := relation.Sequence
	limit := sequence.Maximum
	if sequence.Increment < 0 {
		limit = sequence.Minimum
	}
	lastIndex, _ := sequence.countSteps(limit)
	index, isReused := setval.reuseIndex(sequence)
	if !isReused {
		if index, err = c.takeBoundedValue(ctx, *sequence, lastIndex, takenCount); err != nil {
			return 0, err
		}
		setval.recordIndex(sequence, index)
	}
	if sequence.IsOriginUsed {
		index++
	}
	if index > lastIndex {
		return 0, sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "nextval: reached the limit of sequence %q", relation.Name)
	}
	return sequence.Origin + int64(index)*sequence.Increment, nil
}

// takeBoundedValue is takeValue for the values from the counter's bound on.
func (c *Catalog) takeBoundedValue(ctx context.Context, sequence Sequence, lastValue, takenCount uint64) (uint64, error) {
	for {
		timeline := c.getTimeline()
		bound, err := c.getBound(ctx, sequence.CounterID, timeline)
		if err != nil {
			return 0, err
		}
		sequence.MinIndex = max(sequence.MinIndex, bound.MinIndex)
		// A reservation that has waited for a new timeline may repeat a lost one.
		if value, err := c.takeValue(ctx, &sequence, lastValue, takenCount); err != nil || c.getTimeline() <= timeline {
			return value, err
		}
	}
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
	sequence.Origin, sequence.IsOriginUsed, sequence.MinIndex, sequence.Previous = origin, isOriginUsed, 0, PreviousCounter{}
	relation.ID, relation.Sequence = cmp.Or(relation.ID, sequence.CounterID), &sequence
	return &relation, nil
}
