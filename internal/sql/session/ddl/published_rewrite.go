package ddl

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/changefeed/publication"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
)

// RetireRewrittenTables follows the rewrites of a statement, and describes them for change feeds. A feed cannot tell the
// transaction's later writes from the conversion of a key. So unless the commit is next, it adds a second Rewrite of such a table,
// which leaves the converted rows unchanged under the prefix of the first. unwrittenCopies has the tables that only a rewrite has written.
//
// A slot may later follow a publication that does not exist yet, so hasSlot counts like the publication of every table.
func (e *Executor) RetireRewrittenTables(
	ctx context.Context, rewrites []Rewrite, unwrittenCopies []*catalog.Relation, isCommitNext bool, hasSlot func() (bool, error),
) (err error) {
	isPublished := publication.FindPublishedTables(e.Editor.Snapshot())
	for _, rewrite := range rewrites {
		current := e.Editor.Snapshot().LookupID(rewrite.Previous.ID)
		convertsKey := rewrite.convertsKeyOf(rewrite.Previous.Table, current.Table) || rewrite.convertsKeyOf(current.Table, current.Table)
		isSeparated := isCommitNext || isPublished[current.ID] || isPublished[current.GetParentID()]
		if convertsKey && !isSeparated {
			if isSeparated, err = hasSlot(); err != nil {
				return err
			}
		}
		isUnwritten := slices.ContainsFunc(unwrittenCopies, func(table *catalog.Relation) bool { return table.Table.ID == rewrite.Previous.Table.ID })
		err = e.Editor.RetireTable(catalog.RetiredTable{
			Relation: rewrite.Previous, IsKeyConverted: convertsKey && isSeparated, IsConversionMixed: convertsKey && !isSeparated,
			IsUnwritten: isUnwritten, FilledColumnIDs: rewrite.filledIDs, LabelInsertions: mapLabelInsertions(rewrite.Previous.Table, current.Table),
			Conversions: e.encodeConversions(rewrite, current.Table),
		})
		if err == nil && convertsKey && isSeparated && !isCommitNext {
			err = e.copyTable(ctx, current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encodeConversions returns catalog.RetiredTable.Conversions for the rewrite that results in current.
func (e *Executor) encodeConversions(rewrite Rewrite, current *schema.Table) map[schema.ColumnID][]byte {
	const maxConversionBytes = 64 << 10
	conversions := map[schema.ColumnID][]byte{}
	for _, column := range current.Columns {
		node, isSet := rewrite.values[column.ID]
		if !isSet || column.Generated != "" {
			continue
		}
		conversions[column.ID] = nil
		// The rewrite has succeeded, so an error must not fail its statement. It ends only a stream whose filter needs the value.
		if value, err := planner.BindConversion(e.Catalog, rewrite.Previous.Table, node, column); err == nil && value.IsRepeatable() {
			encoded, err := cbor.Marshal(catalog.Conversion{Value: value, TimeZone: e.Environment.TimeZone, DateOrder: e.Environment.DateOrder})
			if err == nil && len(encoded) <= maxConversionBytes {
				conversions[column.ID] = encoded
			}
		}
	}
	return conversions
}

// mapLabelInsertions returns catalog.RetiredTable.LabelInsertions for the statement that turns previous into current.
func mapLabelInsertions(previous, current *schema.Table) map[schema.ColumnID]int {
	insertions := map[schema.ColumnID]int{}
	for _, column := range previous.Columns {
		if ordinal := current.FindColumnByID(column.ID); ordinal >= 0 && column.Type.IsSameEnum(current.Columns[ordinal].Type) {
			labels, nextLabels, index := column.Type.Enum.Labels, current.Columns[ordinal].Type.Enum.Labels, 0
			for index < len(labels) && (len(labels) == len(nextLabels) || labels[index] == nextLabels[index]) {
				index++
			}
			insertions[column.ID] = index
		}
	}
	return insertions
}

// copyTable is rewriteTable for unchanged rows, which also keep their hidden keys.
func (e *Executor) copyTable(ctx context.Context, relation *catalog.Relation) error {
	if err := e.rewriteTable(ctx, relation, nil); err != nil || !relation.Table.HasHiddenKey() {
		return err
	}
	insert, key := e.Rewrites[len(e.Rewrites)-1].Insert.GetInsertStmt(), relation.Table.Columns[relation.Table.PrimaryKey[0]]
	query := insert.SelectStmt.GetSelectStmt()
	insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(planner.HiddenKeyTarget, -1))
	query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(newColumnReference(key.Name), -1))
	return nil
}

// convertsKeyOf reports whether the rewrite sets a column of current that is in the key of table, or any if table has no key.
func (r Rewrite) convertsKeyOf(table, current *schema.Table) bool {
	keyIDs := publication.ListKeyIDs(table)
	return slices.ContainsFunc(current.Columns, func(column schema.Column) bool {
		_, isSet := r.values[column.ID]
		return isSet && column.Generated == "" && (keyIDs == nil || slices.Contains(keyIDs, column.ID))
	})
}
