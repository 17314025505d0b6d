package spill

import (
	"tessel/internal/types"
	"tessel/internal/vector"
)

// VisitRows decodes the result of vector.Batch.AppendEncoded at extent. visit may keep its argument.
func (f *File) VisitRows(extent Extent, columnTypes []types.Type, visit func([]types.Datum) error) error {
	data, err := f.Read(extent)
	for len(data) > 0 && err == nil {
		batch := vector.NewBatch(columnTypes)
		data, err = batch.Decode(data)
		for i := 0; i < batch.RowCount && err == nil; i++ {
			err = visit(batch.GetRow(i, nil))
		}
	}
	return err
}
