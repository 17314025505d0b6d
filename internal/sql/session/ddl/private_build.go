package ddl

import (
	"cmp"
	"context"
	"math"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// privateBuild builds definitions that have not committed, and that writers therefore do not maintain. After each of
// its rounds, the indexes and constraints are exact for the snapshot of transaction with that one's own writes.
type privateBuild struct {
	*Builder
	transaction *txn.Transaction
	// snapshot has the definitions as pending, so that no validation relies on them.
	snapshot *catalog.Snapshot
	tables   []privateTable
	// checkEntry, if not nil, can refuse an entry before its insertion. It is called concurrently.
	checkEntry func(rowcodec.Entry) error
}

type privateTable struct {
	pending Pending
	// valid is the definition to commit. In it, the pending indexes have indexIDs, which nothing else refers to.
	valid    *catalog.Relation
	indexIDs []keys.TableID
}

// BuildBeforeCommit builds all that is pending in editor, as the last step of transaction. It covers the rows of one snapshot,
// and then, in rounds, those that have changed meanwhile. lock must be held, and covers the changed tables from the last round on.
func (b *Builder) BuildBeforeCommit(ctx context.Context, transaction *txn.Transaction, editor *catalog.Editor, lock *catalog.TableLock) error {
	build := privateBuild{Builder: b, transaction: transaction, snapshot: editor.Snapshot()}
	if err := build.coverAllRows(ctx, editor); err != nil {
		return err
	}
	// Writers wait for the last round, so rounds are added for as long as they shrink.
	for previousCount, changeCount := math.MaxInt, math.MaxInt-1; 0 < changeCount && changeCount < previousCount; {
		now, err := b.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		previousCount = changeCount
		if changeCount, err = build.coverChanges(ctx, now); err != nil {
			return err
		}
	}
	if err := b.Catalog.LockChangedTables(ctx, lock, build.snapshot); err != nil {
		return err
	}
	_, err := build.coverChanges(ctx, lock.DrainedTS())
	return err
}

// coverAllRows is the first round.
func (p *privateBuild) coverAllRows(ctx context.Context, editor *catalog.Editor) error {
	now, err := p.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	p.transaction.AdvanceSnapshot(now)
	for _, pending := range ListPending(p.snapshot) {
		table, err := definePrivateTable(ctx, editor, pending)
		if err != nil {
			return err
		}
		p.tables = append(p.tables, table)
		if err := p.addRows(ctx, table, getRowSpans(table.valid)); err != nil {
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

// coverChanges advances the snapshot to readTS, and returns the number of rows that have changed.
func (p *privateBuild) coverChanges(ctx context.Context, readTS protocol.Timestamp) (changeCount int, err error) {
	previous := p.transaction.Freeze()
	if readTS <= previous.ReadTS() {
		return 0, nil
	}
	p.transaction.AdvanceSnapshot(readTS)
	for _, table := range p.tables {
		count, err := p.replaceChangedRows(ctx, table, previous)
		if err != nil {
			return 0, err
		}
		changeCount += count
	}
	return changeCount, nil
}

// replaceChangedRows is the round for one table that follows the round for previous.
func (p *privateBuild) replaceChangedRows(ctx context.Context, table privateTable, previous *txn.Transaction) (changeCount int, err error) {
	visitChanges := func(visit func(keys.SpanSet) error) error {
		return p.Transactions.VisitChangedKeys(ctx, keys.TableSpan(table.valid.Table.ID), previous.ReadTS(), p.transaction.GetStatementTS(), visit)
	}
	// All old entries go first, because a unique value may have passed from one row to another.
	err = visitChanges(func(spans keys.SpanSet) error {
		changeCount += len(spans.Spans())
		return p.writeEntries(ctx, previous, table, spans, p.deletePrivateRun)
	})
	if err == nil && changeCount > 0 {
		err = visitChanges(func(spans keys.SpanSet) error { return p.addRows(ctx, table, spans) })
	}
	return changeCount, err
}

// addRows validates and indexes the rows in spans.
func (p *privateBuild) addRows(ctx context.Context, table privateTable, spans keys.SpanSet) error {
	if err := p.validateChecks(ctx, p.transaction, p.snapshot, table.pending, spans); err != nil {
		return err
	}
	return p.writeEntries(ctx, p.transaction, table, spans, func(ctx context.Context, run []rowcodec.Entry) error {
		for i := 0; p.checkEntry != nil && i < len(run); i++ {
			if err := p.checkEntry(run[i]); err != nil {
				return err
			}
		}
		return p.insertPrivateRun(ctx, table.valid, run)
	})
}

// writeEntries is writePrivateEntries for each pending index of table.
func (p *privateBuild) writeEntries(
	ctx context.Context, rows *txn.Transaction, table privateTable, spans keys.SpanSet, commit func(context.Context, []rowcodec.Entry) error,
) (err error) {
	for i := 0; i < len(table.indexIDs) && err == nil; i++ {
		err = p.writePrivateEntries(ctx, rows, table.valid, table.indexIDs[i], spans, commit)
	}
	return err
}
