package session

import (
	"slices"

	"tessel/internal/keys"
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
	committedCatalog := x.snapshot.WithoutUncommittedChanges()
	for _, id := range planned.tableIDs {
		// ROLLBACK TO may undo the transaction's own TRUNCATE or RENAME, so only the committed definition counts.
		committed := committedCatalog.LookupID(id)
		if committed == nil || committed.Table.ID != x.snapshot.LookupID(id).Table.ID {
			continue
		}
		if committed.IsPartitioned() {
			x.partitionReads = t.getPartitionReads()
		}
		index := slices.IndexFunc(t.tableReads, func(read tablelock.TableRead) bool {
			return read.Table == committed && (!committed.IsPartitioned() || read.Catalog == committedCatalog) // Another catalog may have other partitions.
		})
		if index >= 0 {
			t.tableReads[index].ReadTS = min(t.tableReads[index].ReadTS, x.getReadTS())
			continue
		}
		t.tableReads = append(t.tableReads, tablelock.TableRead{Table: committed, ReadTS: x.getReadTS(), Catalog: committedCatalog})
	}
}

func (t *transaction) getPartitionReads() *tablelock.PartitionReads {
	if t.partitionReads == nil {
		t.partitionReads = &tablelock.PartitionReads{}
	}
	return t.partitionReads
}

// ObservePartition implements exec.PartitionObserver. It is recordTableReads for a partition, which only the execution selects.
func (x *execution) ObservePartition(oid int64) {
	if x.partitionReads == nil || x.source != nil {
		return
	}
	id := keys.TableID(oid >> catalog.OIDPartBits)
	if committed := x.snapshot.WithoutUncommittedChanges().LookupID(id); committed != nil && !x.snapshot.IsNewTable(x.snapshot.LookupID(id)) {
		x.partitionReads.Add(committed, x.snapshot.WithoutUncommittedChanges())
	}
}

// checkReadsBeforeWrite fails with catalog.ErrTableChanged unless a statement in the transaction's catalog finds the data of earlier reads.
func (t *transaction) checkReadsBeforeWrite(reads []tablelock.TableRead, partitions *tablelock.PartitionReads) error {
	committed := t.snapshot.WithoutUncommittedChanges()
	if partitions.HasRemoved(committed) {
		return catalog.ErrTableChanged
	}
	return tablelock.UsedTables{Reads: reads, Partitions: partitions}.Check(committed)
}

func (x *execution) getReadTS() protocol.Timestamp {
	if x.pinned != nil {
		return x.pinned.rows.ReadTS()
	}
	return x.session.transaction.buffer.Transaction.GetStatementTS()
}

// recordRewrite precedes a write of table. assignedColumns is empty, except for an UPDATE. It omits the backfill of new columns.
func (t *transaction) recordRewrite(table *catalog.Relation, assignedColumns []int) {
	t.unwrittenCopies = slices.DeleteFunc(t.unwrittenCopies, func(other *catalog.Relation) bool { return other.ID == table.ID || table.IsPartitioned() })
	if !t.snapshot.HasUncommittedChanges() || t.snapshot.IsNewTable(table) || slices.Contains(t.rewrittenIDs, table.ID) {
		return
	}
	lastColumnID := t.snapshot.WithoutUncommittedChanges().LookupID(table.ID).Table.LastColumnID
	if len(assignedColumns) == 0 || slices.ContainsFunc(assignedColumns, func(ordinal int) bool { return table.Table.Columns[ordinal].ID <= lastColumnID }) {
		for _, stored := range t.snapshot.AddPartitions([]*catalog.Relation{table}) {
			t.rewrittenIDs = append(t.rewrittenIDs, stored.ID)
		}
	}
}

// countRewrites raises the RewriteCount of each changed table, and of each partition of one, that the transaction has written
// before the change, or that is in rewrittenIDs. A default partition counts as changed if it has taken over the range of a removed one.
func (t *transaction) countRewrites(editor *catalog.Editor) error {
	base := t.snapshot.WithoutUncommittedChanges()
	changed := base.AddPartitions(t.snapshot.ListChangedTables())
	for _, table := range changed {
		if parentID := table.GetParentID(); t.snapshot.LookupID(table.ID).GetParentID() != parentID {
			if successor := base.FindDefaultPartition(parentID); successor != nil && !slices.Contains(changed, successor) {
				changed = append(changed, successor)
			}
		}
	}
	for _, committed := range changed {
		current := t.snapshot.LookupID(committed.ID)
		if current != nil && (slices.Contains(t.rewrittenIDs, committed.ID) || slices.ContainsFunc(t.writtenTables, committed.HasDefinitionOf)) {
			rewritten := *current
			rewritten.RewriteCount++
			if err := editor.Put(rewritten); err != nil {
				return err
			}
		}
	}
	return nil
}
