package ddl

import (
	"cmp"
	"context"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// privateBuild builds definitions that have not committed, for the snapshot of transaction with that one's own writes.
// The lock on their tables keeps the result exact.
type privateBuild struct {
	*Builder
	transaction *txn.Transaction
	// snapshot has the definitions as pending, so that no validation relies on them.
	snapshot *catalog.Snapshot
}

type privateTable struct {
	pending Pending
	// valid is the definition to commit. In it, the pending indexes have indexIDs, which nothing else refers to.
	valid    *catalog.Relation
	indexIDs []keys.TableID
}

// BuildBeforeCommit builds all that is pending in editor, as the last step of transaction, whose snapshot must follow the lock on those tables.
func (b *Builder) BuildBeforeCommit(ctx context.Context, transaction *txn.Transaction, editor *catalog.Editor) error {
	build := privateBuild{Builder: b, transaction: transaction, snapshot: editor.Snapshot()}
	for _, pending := range ListPending(build.snapshot) {
		table, err := definePrivateTable(ctx, editor, pending)
		if err != nil {
			return err
		}
		if err := build.addRows(ctx, table); err != nil {
			return err
		}
	}
	return nil
}

// definePrivateTable makes pending valid in editor. Its indexes get new key prefixes, without the entries that the transaction has written.
func definePrivateTable(ctx context.Context, editor *catalog.Editor, pending Pending) (_ privateTable, err error) {
	newIDs := map[keys.TableID]keys.TableID{}
	indexIDs := make([]keys.TableID, len(pending.Indexes))
	for i, index := range pending.Indexes {
		if indexIDs[i], err = editor.ReserveStorage(ctx); err != nil {
			return privateTable{}, err
		}
		newIDs[index.ID] = indexIDs[i]
	}
	err = editTable(ctx, editor, pending.Relation, func(table *schema.Table) {
		pending.markValid(table)
		for i, index := range table.Indexes {
			table.Indexes[i].ID = cmp.Or(newIDs[index.ID], index.ID)
		}
	})
	return privateTable{pending, editor.Snapshot().LookupID(pending.Relation.ID), indexIDs}, err
}

// addRows validates and indexes the rows of table.
func (p *privateBuild) addRows(ctx context.Context, table privateTable) error {
	err := p.validateChecks(ctx, p.transaction, p.snapshot, table.pending)
	for i := 0; i < len(table.indexIDs) && err == nil; i++ {
		err = p.writePrivateEntries(ctx, p.transaction, table.valid, table.indexIDs[i])
	}
	return err
}
