package tablelock

import (
	"context"

	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// RunLockedChange makes one attempt at a change outside of any session. Like a statement, it calls edit, and then locks the
// tables that this has changed. validate, whose transaction has the edit, may then read them.
func (m *Manager) RunLockedChange(
	ctx context.Context, edit func(*catalog.Editor) error, validate func(*txn.Transaction, *catalog.Snapshot) error,
) error {
	holder := m.NewParticipant(0)
	defer holder.Close()
	defer holder.EndTransaction()
	if _, err := holder.WaitForHolder(ctx, WaitLimit{}); err != nil {
		return err
	}
	transaction, err := m.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Close()
	snapshot, err := m.catalog.GetSnapshot(ctx, transaction.ReadTS())
	if err != nil {
		return err
	}
	editor := m.catalog.NewEditor(ctx, transaction, snapshot)
	if err := edit(editor); err != nil || !editor.Snapshot().HasUncommittedChanges() {
		return err
	}
	if _, err := holder.LockTables(ctx, editor.Snapshot().ListChangedTables(), WaitLimit{}); err != nil {
		return err
	} else if err := holder.QueueBehindHolder(ctx, WaitLimit{}); err != nil {
		return err
	}
	transaction.TableLockTS = holder.GetLockTS()
	if err := validate(transaction, editor.Snapshot()); err != nil {
		return err
	} else if err := holder.PrepareCommit(transaction); err != nil {
		return err
	} else if _, err := transaction.Commit(ctx, nil); err != nil {
		return err
	}
	holder.EndTransaction()
	m.catalog.FinishCommit(ctx, editor.Snapshot())
	return nil
}
