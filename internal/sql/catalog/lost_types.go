package catalog

import (
	"unicode/utf8"

	"tessel/internal/mvcc"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The widening of a column and the addition of an enum's last label change no row. After the catalog has lost one, rows may have
// values that the restored type lacks. No query can find those reliably, because the executor and the formats trust the type.

// checkStoredRow fails if row, which belongs to the table of codec, has such a value.
func checkStoredRow(codec *rowcodec.Codec, row mvcc.Mutation) error {
	values, err := codec.DecodeRow(row.Key, row.Value)
	if err != nil {
		return err
	}
	table := codec.Table()
	for i := range table.Columns {
		if column := &table.Columns[i]; !isValueOfType(values[i], column.Type) {
			return sqlerror.New(sqlerror.DatatypeMismatch, "column %q of table %q has a value that its type %s lacks", column.Name, table.FormatName(), column.Type).
				WithHint("The catalog has lost a change of that type. Repeat the ALTER COLUMN ... TYPE, or each ALTER TYPE ... ADD VALUE in the original order.")
		}
	}
	return nil
}

func isValueOfType(value types.Datum, valueType types.Type) bool {
	switch {
	case value.IsNull():
		return true
	case valueType.IsArray:
		for _, element := range value.Elements() {
			if !isValueOfType(element, valueType.Element()) {
				return false
			}
		}
		return true
	case valueType.Kind == types.KindEnum:
		return value.Int() < int64(len(valueType.Enum.Labels))
	case valueType.IsInteger():
		minimum, maximum := valueType.IntRange()
		return minimum <= value.Int() && value.Int() <= maximum
	case valueType.Kind == types.KindVarchar:
		return valueType.MaxLength() == 0 || utf8.RuneCountInString(value.Text()) <= valueType.MaxLength()
	case valueType.Kind == types.KindNumeric:
		_, err := types.ApplyModifier(valueType, value, false)
		return err == nil
	default:
		return true
	}
}
