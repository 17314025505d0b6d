package dml

import (
	"cmp"
	"fmt"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// maxDetailLength is the number of characters of each value that an error shows.
const maxDetailLength = 64

// maxEncodedRowBytes bounds a row before it is encoded, because its columns may share one value. The exact limit applies when it is written.
const maxEncodedRowBytes = 8 * txn.MaxRowBytes

// checkRow enforces the NOT NULL and CHECK constraints.
func (w *Writer) checkRow(row []types.Datum) error {
	table, sizeBytes := w.Table.Table, 0
	for ordinal := range table.Columns {
		if sizeBytes += len(row[ordinal].Text()); sizeBytes > maxEncodedRowBytes {
			return &txn.TooLargeError{Subject: "row", SizeBytes: sizeBytes, LimitBytes: txn.MaxRowBytes}
		}
		if column := &table.Columns[ordinal]; row[ordinal].IsNull() && (column.NotNull || table.HasNotNullCheck(column.ID)) {
			violation := sqlerror.New(sqlerror.NotNullViolation, "null value in column %q of relation %q violates not-null constraint",
				column.Name, table.Name)
			violation.ColumnName = column.Name
			return w.addFailingRow(violation, row)
		} else if row[ordinal].IsNull() && column.Domain != nil && column.Domain.NotNull {
			return planner.NewDomainViolation(column.Domain, "")
		}
	}
	for _, check := range w.listChecks() {
		holds, err := check.Condition.Evaluate(cmp.Or(check.Environment, w.Environment), row)
		if err != nil && !w.CanRead() {
			return sqlerror.New(sqlerror.GetCode(err), "check constraint %q of relation %q could not be evaluated", check.Name, table.Name)
		} else if err != nil {
			return err
		}
		if !holds.IsNull() && !holds.Bool() {
			if check.Domain != nil {
				return planner.NewDomainViolation(check.Domain, check.Name)
			}
			violation := sqlerror.New(sqlerror.CheckViolation, "new row for relation %q violates check constraint %q", table.Name, check.Name)
			violation.ConstraintName = check.Name
			return w.addFailingRow(violation, row)
		}
	}
	return w.checkBound(row)
}

func (w *Writer) addFailingRow(violation *sqlerror.Error, row []types.Datum) error {
	var texts []string
	for ordinal, column := range w.Write.Table.Columns {
		if !column.IsHidden {
			texts = append(texts, w.formatValue(column.Type, row[ordinal]))
		}
	}
	return w.addRowDetail(violation, w.Table, "Failing row contains (%s).", strings.Join(texts, ", "))
}

func (w *Writer) formatValue(valueType types.Type, value types.Datum) string {
	if value.IsNull() {
		return "null"
	}
	return fmt.Sprintf("%.*s", maxDetailLength, types.FormatForMessage(valueType, value, w.Environment.TimeZone.Location))
}

// addRowDetail names table in violation, and adds a detail with row values if the role may read the statement's target.
func (w *Writer) addRowDetail(violation *sqlerror.Error, table *catalog.Relation, format string, arguments ...any) error {
	violation.SchemaName, violation.TableName, violation.RelationID = table.Schema, table.Name, uint64(w.getFormat().Table.ID)
	if !w.CanRead() {
		return violation
	}
	return violation.WithDetail(format, arguments...)
}

// NewUniqueViolation returns the error for inserting key, which exists in the table or in one of its indexes.
func NewUniqueViolation(relation *catalog.Relation, key keys.Key) *sqlerror.Error {
	table := relation.Table
	index := &schema.Index{Name: table.PrimaryKeyName, Columns: table.PrimaryKey}
	if codec := relation.FindIndex(keys.DecodeTableID(key)); codec != nil && !codec.Index.IsReferencedKey() {
		index = codec.Index
	}
	violation := sqlerror.New(sqlerror.UniqueViolation, "duplicate key value violates unique constraint %q", index.Name)
	violation.SchemaName, violation.TableName, violation.RelationID, violation.ConstraintName = relation.Schema, table.Name, uint64(relation.ID), index.Name
	return violation.WithDetail("Key (%s)=%s already exists.", strings.Join(table.ListColumnNames(index), ", "), relation.FormatKey(key))
}
