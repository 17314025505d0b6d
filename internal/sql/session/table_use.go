package session

import (
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/tablelock"
)

// recordTableReads notes the committed tables whose rows planned depends on.
func (x *execution) recordTableReads(planned *cachedPlan) {
	x.markEarlyQuery(planned)
	t := &x.session.transaction
	if write := planned.Write; write != nil && write.Kind == planner.Insert && write.OnConflict == nil && planned.Query == nil && planned.Columns == nil {
		return
	}
	for _, id := range planned.tableIDs {
		// ROLLBACK TO may undo the transaction's own TRUNCATE or RENAME, so only the committed definition counts.
		committed := x.snapshot.WithoutUncommittedChanges().LookupID(id)
		if committed == nil || committed.Table.ID != x.snapshot.LookupID(id).Table.ID {
			continue
		}
		if index := slices.IndexFunc(t.tableReads, func(read tablelock.TableRead) bool { return read.Table == committed }); index >= 0 {
			t.tableReads[index].ReadTS = min(t.tableReads[index].ReadTS, x.getReadTS())
			continue
		}
		t.tableReads = append(t.tableReads, tablelock.TableRead{Table: committed, ReadTS: x.getReadTS()})
	}
}

func (x *execution) getReadTS() protocol.Timestamp {
	if x.pinned != nil {
		return x.pinned.rows.ReadTS()
	}
	return x.session.transaction.buffer.Transaction.GetStatementTS()
}

// recordRewrite precedes a write of table. assignedColumns is empty, except for an UPDATE. It omits the backfill of new columns.
func (t *transaction) recordRewrite(table *catalog.Relation, assignedColumns []int) {
	if !t.snapshot.HasUncommittedChanges() || t.snapshot.IsNewTable(table) || slices.Contains(t.rewrittenIDs, table.ID) {
		return
	}
	lastColumnID := t.snapshot.WithoutUncommittedChanges().LookupID(table.ID).Table.LastColumnID
	if len(assignedColumns) == 0 || slices.ContainsFunc(assignedColumns, func(ordinal int) bool { return table.Table.Columns[ordinal].ID <= lastColumnID }) {
		t.rewrittenIDs = append(t.rewrittenIDs, table.ID)
	}
}

// countRewrites raises the RewriteCount of each changed table that the transaction has written before the change, or that is in rewrittenIDs.
func (t *transaction) countRewrites(editor *catalog.Editor) error {
	for _, committed := range t.snapshot.ListChangedTables() {
		current := t.snapshot.LookupID(committed.ID)
		if current != nil && (slices.Contains(t.rewrittenIDs, committed.ID) || slices.Contains(t.writtenTables, committed)) {
			rewritten := *current
			rewritten.RewriteCount++
			if err := editor.Put(rewritten); err != nil {
				return err
			}
		}
	}
	return nil
}
