package catalog

import (
	"slices"
	"unicode/utf8"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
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
				WithHint("The catalog has lost a change of that type. Repeat the ALTER COLUMN ... TYPE, or the ALTER TYPE ... ADD VALUE, whose error tells how to name a lost label.")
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

// CountLostLabels returns how many labels enum lacks for the rows of the tables that have not been accepted since a loss of the catalog.
func (e *Editor) CountLostLabels(enum types.Enum) (lostCount int, err error) {
	for _, relation := range e.snapshot.ListRelations() {
		table := relation.Table
		if table == nil || e.catalog.getTimeline() <= table.AcceptedEpoch>>protocol.TimelineBits ||
			!slices.ContainsFunc(table.Columns, func(column schema.Column) bool { return column.Type.Enum == enum }) {
			continue
		}
		codec := rowcodec.New(table)
		labelCount, err := e.catalog.findMaximum(e.ctx, e.transaction.GetStatementTS(), keys.TableSpan(table.ID), func(row mvcc.Mutation) (labelCount uint64, err error) {
			values, err := codec.DecodeRow(row.Key, row.Value)
			for i := 0; i < len(table.Columns) && err == nil; i++ {
				if columnType := table.Columns[i].Type; columnType.Enum == enum {
					labelCount = max(labelCount, countNeededLabels(values[i], columnType))
				}
			}
			return labelCount, err
		})
		if err != nil {
			return 0, err
		}
		lostCount = max(lostCount, int(labelCount)-len(enum.Labels))
	}
	return lostCount, nil
}

// countNeededLabels returns the least number of labels with which an enum, or an array of it, has value.
func countNeededLabels(value types.Datum, valueType types.Type) (labelCount uint64) {
	if value.IsNull() {
		return 0
	} else if !valueType.IsArray {
		return uint64(value.Int()) + 1
	}
	for _, element := range value.Elements() {
		labelCount = max(labelCount, countNeededLabels(element, valueType.Element()))
	}
	return labelCount
}
