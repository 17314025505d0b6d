package subscription

import (
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// A change that precedes the publisher's ALTER ... TYPE ... USING must not follow the same statement here. If the publication has all actions,
// the comparison after the rewrite finds such a row. Otherwise the publisher may have updated or removed it by then.

const revertHint = "Change column %q back to the type %s here, with the inverse of any USING, and run ENABLE. Repeat the change once the subscription has caught up or stopped again."

// GetConversionVersion returns the SourceTable.LocalConversionVersion of local.
func GetConversionVersion(local *catalog.Relation) (version schema.Version) {
	for _, column := range local.Table.Columns {
		version = max(version, column.ConversionVersion)
	}
	return version
}

// isConversionUnverifiable reports whether local, a column here, has been converted since state, and a comparison could miss an unconverted row.
func isConversionUnverifiable(state catalog.SourceTable, table *PublishedTable, local *schema.Column) bool {
	return local.ConversionVersion > state.LocalConversionVersion && !table.HasActions("udt")
}

// findColumn returns the published column called name.
func (t *PublishedTable) findColumn(name string) (column Column, isFound bool) {
	index := slices.IndexFunc(t.Columns, func(other Column) bool { return other.Name == name })
	if index < 0 {
		return column, false
	}
	return t.Columns[index], true
}

// CheckConversionOrder fails if a change with the given columns may precede the publisher's counterpart of a conversion of local.
// It follows that counterpart if the publisher has rewritten the table, and the change has the resulting type.
// If the column here lacks that type, its conversion has been reverted. local and table may be nil.
func CheckConversionOrder(state catalog.SourceTable, local *catalog.Relation, table *PublishedTable, columns []Column) *sqlerror.Error {
	if table == nil || table.HasActions("udt") {
		return nil
	}
	for _, column := range columns {
		received, err := matchColumn(local, column)
		if err != nil || !isConversionUnverifiable(state, table, received) {
			continue
		}
		current, isPublished := table.findColumn(column.Name)
		if _, mismatch := matchColumn(local, current); !isPublished || mismatch != nil || state.IsUnverified() && current == column {
			continue
		}
		gap := NewGapError(table.FormatName(), fmt.Sprintf("a pending change with a value of column %q that ALTER TABLE ... USING has not converted", column.Name))
		return gap.WithHint("Give the column its new type on the publisher. "+revertHint+" %s", column.Name, column.Type.Name, gap.Hint)
	}
	return nil
}

// MatchPendingColumns is MatchTable for the columns of the change at commitLSN. It also accepts one that has been widened since on both sides, unless USING
// may have converted the rows here: the pending value is then treated like the stored ones. table may be nil.
func MatchPendingColumns(
	snapshot *catalog.Snapshot, relation *pglogrepl.RelationMessage, columns []Column, commitLSN pglogrepl.LSN, state catalog.SourceTable, table *PublishedTable,
) (*catalog.Relation, error) {
	if table == nil {
		return MatchTable(snapshot, relation.Namespace, relation.RelationName, columns)
	}
	local, err := MatchTable(snapshot, relation.Namespace, relation.RelationName, nil)
	for i := 0; i < len(columns) && err == nil; i++ {
		err = matchPendingColumn(local, columns[i], uint64(commitLSN) < state.AcceptedLSN, state, table)
	}
	return local, err
}

// matchPendingColumn takes isAccepted for a change that precedes the table's acceptance with copy_data = false, which has canceled the comparison.
func matchPendingColumn(local *catalog.Relation, pending Column, isAccepted bool, state catalog.SourceTable, table *PublishedTable) error {
	_, mismatch := matchColumn(local, pending)
	current, isPublished := table.findColumn(pending.Name)
	if !isPublished || current == pending {
		return mismatch
	}
	received, err := matchColumn(local, current)
	if err != nil {
		return mismatch
	}
	isAcceptedConversion := isAccepted && received.ConversionVersion != 0
	isWidened := received.ConversionVersion <= state.LocalConversionVersion && !isAcceptedConversion && types.IsWidening(pending.Type.Builtin, received.Type)
	// For an archive, that acceptance is the remedy of the error of CheckConversionOrder.
	if isWidened || mismatch == nil && (!isAcceptedConversion || table.keepsRemovedRows()) {
		return nil
	}
	return sqlerror.New(sqlerror.DatatypeMismatch, "column %q of table %q has the type %s here, and %s in a pending change",
		pending.Name, local.FormatName(), received.Type, pending.Type.Name).WithHint(revertHint, pending.Name, pending.Type.Name)
}
