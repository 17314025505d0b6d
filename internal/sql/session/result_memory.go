package session

import (
	"context"

	"tessel/internal/admission"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// writeRows sends the leading columns of batch to the client.
func (x *execution) writeRows(batch *vector.Batch) error {
	return x.encodeInParts(batch, x.writer.GetColumns(), 1, x.writer.WriteRows)
}

// encodeInParts passes batch to encode in parts, between which the statement can be canceled. A long row is a part
// of its own, and the pool is charged for the copyCount copies that encode makes of it.
func (x *execution) encodeInParts(batch *vector.Batch, columns []planner.Column, copyCount int64, encode func(*vector.Batch) error) error {
	if hasShortOutput(batch, columns) {
		return encode(batch)
	}
	memory := admission.MemoryAccount{Pool: x.session.engine.config.Memory}
	defer memory.Clear()
	var end int
	for start := 0; start < batch.RowCount; start = end {
		if x.ctx.Err() != nil {
			return context.Cause(x.ctx)
		}
		sizeBytes, storedBytes := measureRow(batch, columns, start)
		if err := types.CheckOutputSize(sizeBytes); err != nil {
			return err
		}
		// The query's own charge for a value allows for its encoding.
		if addedBytes := int64(sizeBytes - storedBytes); addedBytes > admission.MaxUnadmittedSize {
			if err := memory.Resize(copyCount * addedBytes); err != nil {
				return err
			}
		}
		for end = start + 1; end < batch.RowCount; end++ {
			rowBytes, _ := measureRow(batch, columns, end)
			if sizeBytes += rowBytes; sizeBytes > vector.MaxBatchBytes {
				break
			}
		}
		if err := encode(batch.Slice(start, end)); err != nil {
			return err
		}
	}
	return nil
}

// hasShortOutput reports whether all rows of batch together need no charge.
func hasShortOutput(batch *vector.Batch, columns []planner.Column) bool {
	sizeBytes := batch.MeasureValues()
	for i, column := range columns {
		values, expansion := batch.Columns[i].Values(), 0
		switch {
		case column.Type.Kind != types.KindChar && column.Type.Kind != types.KindNumeric:
		case values.Storage() != vector.StorageDatums:
			expansion = max(column.Type.MaxLength(), values.Scale)
		default:
			for _, value := range values.Datums {
				expansion = max(expansion, types.MeasureExpansion(column.Type, value))
			}
		}
		sizeBytes += int64(expansion * batch.RowCount)
	}
	return sizeBytes <= admission.MaxUnadmittedSize
}

// measureRow returns the bytes of an encoded row, and those of its longest value without padding.
func measureRow(batch *vector.Batch, columns []planner.Column, row int) (sizeBytes, storedBytes int) {
	for i, column := range columns {
		value := batch.Columns[i].Get(row)
		valueBytes := types.MeasureOutput(column.Type, value)
		sizeBytes, storedBytes = sizeBytes+valueBytes, max(storedBytes, min(valueBytes, 2*len(value.Text())))
	}
	return sizeBytes, storedBytes
}
