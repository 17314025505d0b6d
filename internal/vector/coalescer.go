package vector

import "tessel/internal/types"

// Coalescer joins short batches for a consumer that has a high cost for each. It keeps fewer than BatchSize/2 rows, and less than MaxBatchBytes.
type Coalescer struct {
	// Next receives the rows in their order.
	Next func(*Batch) error

	pending *Batch
	// valueBytes is the MeasureValues of pending.
	valueBytes int64
}

// NewCoalescer returns a coalescer for batches with columnTypes.
func NewCoalescer(columnTypes []types.Type, next func(*Batch) error) *Coalescer {
	return &Coalescer{Next: next, pending: NewBatch(columnTypes)}
}

// Add passes batch on, or copies its rows.
func (c *Coalescer) Add(batch *Batch) error {
	if c.pending.RowCount == 0 && batch.RowCount >= BatchSize/2 {
		return c.Next(batch)
	}
	c.pending.AppendCoded(batch, BatchSize)
	if c.valueBytes += batch.MeasureValues(); c.pending.RowCount < BatchSize/2 && c.valueBytes < MaxBatchBytes {
		return nil
	}
	return c.Flush()
}

// Flush passes on the rows that Add has kept.
func (c *Coalescer) Flush() error {
	if c.pending.RowCount == 0 {
		return nil
	}
	defer c.Reset()
	return c.Next(c.pending)
}

// Reset discards those rows.
func (c *Coalescer) Reset() {
	c.pending.Reset()
	c.valueBytes = 0
}
