package rowcodec

import "tessel/internal/schema"

// FindLastColumnID returns the highest ID of any field in the stored value of a row, or 0. It needs no schema.
func FindLastColumnID(value []byte) (last schema.ColumnID) {
	reader := newFieldReader(value)
	for reader.advance(); reader.columnID != endColumnID; reader.advance() {
		last = schema.ColumnID(reader.columnID)
	}
	return last
}
