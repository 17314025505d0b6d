package catalog

import (
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// RetiredTable is a table under a key prefix that a commit has replaced or dropped. The prefix has the rows from just before that
// statement, with the transaction's earlier writes. So a change feed can follow a table through all statements of one commit.
type RetiredTable struct {
	*Relation
	// IsKeyConverted is set if the rewrite has changed the values by which a subscriber finds a row. The transaction has then
	// not written the next prefix: that has exactly the converted rows.
	IsKeyConverted bool
	// IsConversionMixed replaces IsKeyConverted if the next prefix may also have later writes of the transaction.
	IsConversionMixed bool
	// IsUnwritten is set if the prefix is known to have exactly the result of an earlier rewrite in the transaction.
	IsUnwritten bool
	// FilledColumnIDs has the columns that the rewrite has filled from a volatile default or USING, which a subscriber cannot repeat.
	FilledColumnIDs []schema.ColumnID
	// LabelInsertions has each column that keeps its enum in the rewrite, with the index of the label that the rewrite inserts, or else the number of labels.
	LabelInsertions map[schema.ColumnID]int
	// Conversions has each column that the rewrite has computed, with its encoded Conversion, or with no bytes if it has none. Release 0.5.2 has left it nil.
	Conversions map[schema.ColumnID][]byte
}

// Conversion repeats the computation of a column in a rewrite.
type Conversion struct {
	// Value takes a row of the RetiredTable.
	Value     *expr.Expr
	TimeZone  expr.TimeZone
	DateOrder types.DateOrder
}

// retirementRecord is the value in droppedTableID for the rows of a table. Earlier releases have written empty ones.
type retirementRecord struct {
	Definition        []byte
	IsKeyConverted    bool                       `cbor:",omitempty"`
	IsUnwritten       bool                       `cbor:",omitempty"`
	FilledColumnIDs   []schema.ColumnID          `cbor:",omitempty"`
	IsConversionMixed bool                       `cbor:",omitempty"`
	LabelInsertions   map[schema.ColumnID]int    `cbor:",omitempty"`
	Conversions       map[schema.ColumnID][]byte `cbor:",omitempty"`
}

// RetireTable schedules the deletion of the table's rows. A later call for the same prefix replaces the description.
func (e *Editor) RetireTable(table RetiredTable) error {
	record := retirementRecord{[]byte(table.encoded), table.IsKeyConverted, table.IsUnwritten, table.FilledColumnIDs, table.IsConversionMixed, table.LabelInsertions, table.Conversions}
	return writeValue(e.transaction, newSystemKey(droppedTableID, table.Table.ID), record)
}

// GetRetirementSpan returns the keys whose values DecodeRetiredTable takes. Those of one table ascend in the order of its statements,
// and each is written by the commit that it describes.
func GetRetirementSpan() keys.Span { return keys.TableSpan(droppedTableID) }

// DecodeRetiredTable returns no Relation for a value that describes no table.
func DecodeRetiredTable(value []byte) (table RetiredTable, err error) {
	var record retirementRecord
	if len(value) > 1 {
		if err = decodeValue(value, &record); err == nil {
			table.Relation, err = decodeRelation(record.Definition)
		}
	}
	table.IsKeyConverted, table.IsUnwritten, table.FilledColumnIDs = record.IsKeyConverted, record.IsUnwritten, record.FilledColumnIDs
	table.IsConversionMixed, table.LabelInsertions, table.Conversions = record.IsConversionMixed, record.LabelInsertions, record.Conversions
	return table, err
}
