package tablelock

import (
	"context"
	"errors"

	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// RunLockedChange makes one attempt at a change outside of any session. Like a statement, it calls edit, and then locks the
// tables that this has changed. validate, whose transaction has the edit, may then read them.
// It fails with catalog.ErrTableChanged rather than wait for a holder, which may be idle while other changes are due.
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
	tables, footprint := editor.Snapshot().ListChangedTables(), editor.Snapshot().ComputeFootprint(snapshot)
	if _, err := holder.LockDefinitions(ctx, footprint, WaitLimit{IsNoWait: true}); errors.Is(err, errLockNotAvailable) {
		return catalog.ErrTableChanged
	} else if err != nil {
		return err
	} else if _, err := holder.LockTables(ctx, tables, footprint, WaitLimit{}); err != nil {
		return err
	}
	transaction.TableLockTS = holder.GetLockTS()
	if err := validate(transaction, editor.Snapshot()); err != nil {
		return err
	}
	rebased, err := holder.rebaseInTurn(ctx, transaction, editor.Snapshot())
	if err != nil {
		return err
	} else if err := holder.PrepareCommit(transaction); err != nil {
		return err
	} else if _, err := transaction.Commit(ctx, nil); err != nil {
		return err
	}
	holder.EndTransaction()
	m.catalog.FinishCommit(ctx, rebased)
	return nil
}

// rebaseInTurn waits until no other change is committing, and moves transaction, whose catalog is changed, to the present.
func (p *Participant) rebaseInTurn(ctx context.Context, transaction *txn.Transaction, changed *catalog.Snapshot) (*catalog.Snapshot, error) {
	m := p.manager
	if _, err := p.LockDefinitions(ctx, catalog.GetCommitFootprint(), WaitLimit{}); err != nil {
		return nil, err
	}
	now, err := m.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	current, err := m.catalog.GetSnapshot(ctx, now)
	if err != nil {
		return nil, err
	}
	rebased := p.Rebase(changed, current, catalog.AdministratorID)
	if rebased == nil {
		return nil, catalog.ErrTableChanged
	}
	transaction.AdvanceSnapshot(now)
	return rebased, m.catalog.NewEditor(ctx, transaction, rebased).StoreRebasedRoles()
}
