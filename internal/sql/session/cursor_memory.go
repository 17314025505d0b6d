package session

import (
	"slices"

	"tessel/internal/plan"
)

const (
	// cursorBytes estimates the goroutines of a suspended query, with batches of up to maxSmallBatchRowCount rows.
	cursorBytes, maxSmallBatchRowCount = 64 << 10, 16
	// cursorBatchBytes estimates what larger batches add to it.
	cursorBatchBytes = 448 << 10
)

// generatesRows reports whether node can hold large batches that neither its result nor the pages of its scans reveal.
func generatesRows(node *plan.Node) bool {
	switch node.Kind {
	case plan.KindScan, plan.KindGet, plan.KindGather, plan.KindValues, plan.KindFilter, plan.KindProject, plan.KindAggregate, plan.KindSort, plan.KindLimit:
		return slices.ContainsFunc(node.Inputs, generatesRows)
	default:
		return true
	}
}

// chargeBatches charges cursorBatchBytes once, even if it returns an error.
func (c *cursor) chargeBatches() error {
	if c.hasLargeBatches {
		return nil
	}
	c.hasLargeBatches = true
	if err := c.source.session.engine.cursorMemory.Add(cursorBatchBytes); err != nil {
		return err
	}
	return nil
}

// releaseCursor returns the charges of openCursor, chargeBatches and bufferRows.
func (s *Session) releaseCursor(closed *cursor) {
	closed.memory.Clear()
	s.memory.heldBytes -= cursorBytes
	_ = s.memory.account.Add(-cursorBytes) // Only growth fails.
	if closed.hasLargeBatches {
		_ = s.engine.cursorMemory.Add(-cursorBatchBytes)
	}
}
