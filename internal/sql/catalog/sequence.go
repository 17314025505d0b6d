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

// getLastIndex returns the number of whole increments from Origin to the limit of s.
func (s *Sequence) getLastIndex() uint64 {
	limit := s.Maximum
	if s.Increment < 0 {
		limit = s.Minimum
	}
	lastIndex, _ := s.countSteps(limit)
	return lastIndex
}

// countRemaining returns the number of values that s has after index.
func (s *Sequence) countRemaining(index uint64) uint64 {
	lastIndex := s.getLastIndex()
	return lastIndex - min(index, lastIndex)
}

// isSequenceIntact reports whether the catalog has lost no writes since the counter of sequence was started.
func (s *services) isSequenceIntact(sequence *Sequence) bool {
	return sequence.isIntactIn(s.getTimeline())
}

func (s *Sequence) isIntactIn(timeline uint64) bool { return !s.NeedsSetval && s.Timeline >= timeline }

func (s *services) checkSequenceIntact(relation *Relation) error {
	if s.isSequenceIntact(relation.Sequence) {
		return nil
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "sequence %q may repeat values, because the catalog may have lost writes", relation.Name).
		WithHint("Call setval with a value above all that the sequence has returned.")
}

// NextValue returns an unused value of a sequence. cache is the session's if the sequence has a CacheSize above 1, or else
// the statement's. setval is nil, or the transaction's last such call on the sequence.
func (cs *Counters) NextValue(ctx context.Context, relation *Relation, cache *SequenceCache, setval *SetvalCall) (_ int64, err error) {
	if err := cs.checkSequenceIntact(relation); err != nil {
		return 0, err
	}
	sequence := relation.Sequence
	index, isReused := setval.reuseIndex(sequence)
	if !isReused {
		if index, err = cs.takeIndex(ctx, relation, cache); err != nil {
			return 0, err
		}
		setval.recordIndex(sequence, index)
	}
	if sequence.IsOriginUsed {
		index++
	}
	if index > sequence.getLastIndex() {
		return 0, sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "nextval: reached the limit of sequence %q", relation.Name)
	}
	return sequence.Origin + int64(index)*sequence.Increment, nil
}

// ReadLastValue returns the last value that any session has taken from a sequence, or without isCalled its next one.
// The values that a failover of meta has skipped count as taken.
func (cs *Counters) ReadLastValue(ctx context.Context, relation *Relation) (value int64, isCalled bool, err error) {
	if err := cs.checkSequenceIntact(relation); err != nil {
		return 0, false, err
	}
	sequence := relation.Sequence
	usedCount, err := cs.releasePool(ctx, sequence.CounterID, sequence.Previous)
	if usedCount = max(usedCount, sequence.MinIndex); sequence.IsOriginUsed {
		usedCount++
	}
	return sequence.Origin + int64(min(max(usedCount, 1)-1, sequence.getLastIndex()))*sequence.Increment, usedCount > 0, err
}

// RestartSequence stores a sequence that continues from origin. An ID of 0 creates the relation.
func (e *Editor) RestartSequence(ctx context.Context, relation Relation, origin int64, isOriginUsed bool) error {
	restarted, err := e.startCounter(ctx, relation, origin, isOriginUsed)
	if err != nil {
		return err
	}
	return e.Put(*restarted)
}

// startCounter returns a definition that continues from origin. Its new counter voids all cached values.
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
	sequence.Timeline, sequence.NeedsSetval = e.catalog.getTimeline(), false
	relation.ID, relation.Sequence = cmp.Or(relation.ID, sequence.CounterID), &sequence
	return &relation, nil
}

// FindOwnedSequence returns the oldest sequence that the column called columnName of table owns, or nil.
func (s *Snapshot) FindOwnedSequence(table *Relation, columnName string) (oldest *Relation) {
	ordinal, isFound := table.Table.FindColumn(columnName)
	for _, relation := range s.byID {
		sequence := relation.Sequence
		if isFound && sequence != nil && sequence.OwnerID == table.ID && sequence.OwnerColumnID == table.Table.Columns[ordinal].ID &&
			(oldest == nil || relation.ID < oldest.ID) {
			oldest = relation
		}
	}
	return oldest
}
