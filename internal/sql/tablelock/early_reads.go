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
}

// CheckEarlyReads keeps a copy that precedes the lock of its source from losing a write. It fails if snapshot replaces the data
// of a table that was written between the transaction's read and the lock. If written has the table that
// now has the name, the new rows may derive from any of reads, so the same holds for all of them.
func (p *Participant) CheckEarlyReads(ctx context.Context, snapshot *catalog.Snapshot, reads []TableRead, written []*catalog.Relation) error {
	for _, previous := range snapshot.ListChangedTables() {
		next := snapshot.Lookup(previous.Schema, previous.Name)
		if next.KeepsColumnsOf(previous) {
			continue
		}
		isRebuilt := next != nil && slices.ContainsFunc(written, func(table *catalog.Relation) bool { return table.ID == next.ID })
		drainedTS := p.getDrainedTS(previous.ID)
		for _, read := range reads {
			if read.ReadTS < drainedTS && (isRebuilt || read.Table.ID == previous.ID) {
				if err := p.manager.checkUnwritten(ctx, read, drainedTS); err != nil {
					return err
				}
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
