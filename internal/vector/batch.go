package vector

import "tessel/internal/types"

// BatchSize is the row count that producers aim for. Consumers accept any size.
const BatchSize = 4096

// Batch is RowCount rows in columns. Every column has Length RowCount. A batch
// may have rows and no columns, as the input of count(*) does.
type Batch struct {
	Columns  []*Vector
	RowCount int
}

// NewBatch returns an empty batch of flat columns.
func NewBatch(columnTypes []types.Type) *Batch {
	vectors := make([]Vector, len(columnTypes))
	batch := &Batch{Columns: make([]*Vector, len(columnTypes))}
	for i, columnType := range columnTypes {
		vectors[i].Type = columnType
		batch.Columns[i] = &vectors[i]
	}
	return batch
}

// Reset removes every row and makes the columns flat.
func (b *Batch) Reset() {
	for _, column := range b.Columns {
		column.Reset(column.Type)
	}
	b.RowCount = 0
}

// ResetTypes makes b an empty batch of flat columns, and retains their capacity.
func (b *Batch) ResetTypes(columnTypes []types.Type) {
	b.Columns, b.RowCount = ResizeSlice(b.Columns, len(columnTypes)), 0
	for i, columnType := range columnTypes {
		if b.Columns[i] == nil {
			b.Columns[i] = new(Vector)
		}
		b.Columns[i].Reset(columnType)
	}
}

// GetRow returns the values of row, in the capacity of buffer if it is sufficient.
func (b *Batch) GetRow(row int, buffer []types.Datum) []types.Datum {
	buffer = ResizeSlice(buffer, len(b.Columns))
	for i, column := range b.Columns {
		buffer[i] = column.Get(row)
	}
	return buffer
}

// AppendRow adds one row to a batch of flat columns.
func (b *Batch) AppendRow(values []types.Datum) {
	for i, column := range b.Columns {
		column.AppendDatum(values[i])
	}
	b.RowCount++
}

// Append adds every row of source to a batch of flat columns.
func (b *Batch) Append(source *Batch) {
	for i, column := range b.Columns {
		column.Append(source.Columns[i])
	}
	b.RowCount += source.RowCount
}

// AppendCoded applies Vector.AppendCoded to each column.
func (b *Batch) AppendCoded(source *Batch, maxEntryCount int) {
	for i, column := range b.Columns {
		column.AppendCoded(source.Columns[i], maxEntryCount)
	}
	b.RowCount += source.RowCount
}

// AppendRows adds the given rows of source to a batch of flat columns.
func (b *Batch) AppendRows(source *Batch, rows []uint32) {
	for i, column := range b.Columns {
		column.AppendRows(source.Columns[i], rows)
	}
	b.RowCount += len(rows)
}

// Gather replaces the rows of b with the given rows of source. b must not be source.
func (b *Batch) Gather(source *Batch, rows []uint32) {
	for i, column := range b.Columns {
		column.Gather(source.Columns[i], rows)
	}
	b.RowCount = len(rows)
}

// Clone returns a copy of b that shares only dictionaries.
func (b *Batch) Clone() *Batch {
	clone := &Batch{Columns: make([]*Vector, len(b.Columns)), RowCount: b.RowCount}
	for i, column := range b.Columns {
		clone.Columns[i] = column.Clone()
	}
	return clone
}

// Slice returns rows [start, end) of b without copying. The result is read-only.
func (b *Batch) Slice(start, end int) *Batch {
	if start == 0 && end == b.RowCount {
		return b
	}
	vectors := make([]Vector, len(b.Columns))
	view := &Batch{Columns: make([]*Vector, len(b.Columns)), RowCount: end - start}
	for i, column := range b.Columns {
		vectors[i] = column.Slice(start, end)
		view.Columns[i] = &vectors[i]
	}
	return view
}
