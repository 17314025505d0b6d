package tablelock

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
)

var errWrittenBeforeLock = errors.Join(clustererror.NewSerializationFailure(
	"This transaction replaces the data of a table, and another one has written rows that it read before it locked that table.").
	WithHint("Start the transaction with LOCK TABLE."), catalog.ErrTableChanged)

// TableRead is the first statement of a transaction that has read, updated, deleted or locked rows of Table.
type TableRead struct {
	Table  *catalog.Relation
	ReadTS protocol.Timestamp
	// Catalog is the committed one of that statement.
	Catalog *catalog.Snapshot
}

// addPartitionReads returns reads, followed by a read of each partition that one of their tables has in snapshot.
// One that has been attached or replaced since has rows that the read has missed, whatever their age, and so has a ReadTS of 0.
// A partition that has left its table since the read counts too, unless both its ID and its name are gone.
func addPartitionReads(snapshot *catalog.Snapshot, reads []TableRead) []TableRead {
	all := slices.Clip(reads)
	for _, read := range reads {
		for _, partition := range snapshot.ListPartitions(read.Table) {
			added := TableRead{Table: partition, ReadTS: read.ReadTS}
			if earlier := read.Catalog.LookupID(partition.ID); earlier != nil && (earlier.GetParentID() != read.Table.ID || !partition.HasRowsOf(earlier)) {
				added.ReadTS = 0
			}
			all = append(all, added)
		}
		for _, partition := range read.Catalog.ListPartitions(read.Table) {
			current := snapshot.LookupID(partition.ID)
			if current.GetParentID() != read.Table.ID && (current != nil || snapshot.LookupTable(partition.Table) != nil) {
				all = append(all, TableRead{Table: partition, ReadTS: read.ReadTS})
			}
		}
	}
	return all
}

// CheckEarlyReads keeps a copy that precedes the lock of its source from losing a write. It fails if snapshot replaces the data
// of a table that was written between the transaction's read and the lock. If written has the table that
// now has the name, the new rows may derive from any of reads, so the same holds for all of them.
func (p *Participant) CheckEarlyReads(ctx context.Context, snapshot *catalog.Snapshot, reads []TableRead, written []*catalog.Relation) error {
	committed := snapshot.WithoutUncommittedChanges()
	reads = addPartitionReads(committed, reads)
	for _, previous := range snapshot.ListChangedTables() {
		next := snapshot.Lookup(previous.Schema, previous.Name)
		if next.KeepsColumnsOf(previous) {
			continue
		}
		isRebuilt := next != nil && slices.ContainsFunc(written, func(table *catalog.Relation) bool { return table.ID == next.ID })
		drainedTS := p.getDrainedTS(previous.ID)
		for _, read := range reads {
			isSameTable := read.Table.ID == previous.ID || committed.LookupTable(read.Table.Table) == previous
			if read.ReadTS >= drainedTS || !isRebuilt && !isSameTable {
				continue
			}
			// Another migration leaves no commit under the key prefix that was read.
			if read.ReadTS == 0 || !committed.HasDataOf(read.Table) {
				return errWrittenBeforeLock
			}
			if err := p.manager.checkUnwritten(ctx, read, drainedTS); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkUnwritten fails if the table of read has a commit in (read.ReadTS, endTS].
func (m *Manager) checkUnwritten(ctx context.Context, read TableRead, endTS protocol.Timestamp) error {
	span := keys.TableSpan(read.Table.Table.ID)
	if err := m.waitForResolutions(ctx, span, endTS); err != nil {
		return err
	}
	isWritten, err := m.transactions.HasWriteBetween(ctx, span, read.ReadTS, endTS)
	if err == nil && isWritten {
		return errWrittenBeforeLock
	}
	return err
}
