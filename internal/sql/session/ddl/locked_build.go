package ddl

import (
	"bytes"
	"cmp"
	"context"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// BuildLocked builds pending as the last step of transaction, which has locked the table and has all its commits
// at drainedTS. The entries can exceed the size of a transaction, so they are committed in runs, under a key
// prefix that nothing else refers to. That replaces the one with the entries that transaction has written itself.
func (b *Builder) BuildLocked(
	ctx context.Context, transaction *txn.Transaction, editor *catalog.Editor, pending Pending, drainedTS protocol.Timestamp,
) error {
	transaction.AdvanceSnapshot(drainedTS)
	if err := b.validateChecks(ctx, transaction, editor.Snapshot(), pending); err != nil {
		return err
	}
	newIDs := map[keys.TableID]keys.TableID{}
	for _, index := range pending.Indexes {
		id, err := editor.ReserveStorage(ctx)
		if err != nil {
			return err
		}
		newIDs[index.ID] = id
	}
	err := editTable(ctx, editor, pending.Relation, func(table *schema.Table) {
		pending.markValid(table)
		for i, index := range table.Indexes {
			table.Indexes[i].ID = cmp.Or(newIDs[index.ID], index.ID)
		}
	})
	if err != nil {
		return err
	}
	for _, id := range newIDs {
		if err := b.backfillLocked(ctx, transaction, editor.Snapshot().LookupID(pending.Relation.ID), id); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) backfillLocked(ctx context.Context, rows *txn.Transaction, relation *catalog.Relation, indexID keys.TableID) error {
	memory := b.Memory.NewBoundedAccount(maxPassBytes)
	defer memory.Clear()
	for span := keys.TableSpan(relation.Table.ID); !span.IsEmpty(); memory.Clear() {
		entries, resumeKey, err := b.collectEntries(ctx, rows, relation, indexID, span, memory)
		if err != nil {
			return err
		}
		err = b.commitRuns(ctx, entries, span, func(ctx context.Context, _ int, run []rowcodec.Entry) error {
			return b.commitLockedRun(ctx, relation, run)
		})
		if err != nil {
			return err
		}
		span.Start = resumeKey
	}
	return nil
}

// commitLockedRun writes run, whose keys only an earlier pass or an earlier attempt can have written.
func (b *Builder) commitLockedRun(ctx context.Context, relation *catalog.Relation, run []rowcodec.Entry) error {
	for attempt := 0; ; attempt++ {
		transaction, err := b.Transactions.Begin(ctx)
		if err != nil {
			return err
		}
		if attempt > 0 {
			run, err = removeStoredEntries(ctx, transaction, relation, run)
		}
		if err == nil {
			err = commitRun(ctx, transaction, run)
		}
		transaction.Close()
		if attempt == maxConflictCount || !isRepeatable(err) && !clustererror.HasType[*txn.DuplicateKeyError](err) {
			return txn.HideUnknownOutcome(err)
		}
	}
}

// removeStoredEntries returns the entries of the sorted run that are not stored yet. It fails if two rows have one key.
func removeStoredEntries(ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, run []rowcodec.Entry) ([]rowcodec.Entry, error) {
	entryKeys := make([]keys.Key, len(run))
	for i, entry := range run {
		entryKeys[i] = entry.Key
	}
	values, err := transaction.BatchGet(ctx, entryKeys)
	if err != nil {
		return nil, err
	}
	missing := make([]rowcodec.Entry, 0, len(run))
	for i, entry := range run {
		switch {
		case i > 0 && bytes.Equal(entry.Key, run[i-1].Key), values[i] != nil && !bytes.Equal(values[i], entry.Value):
			return nil, dml.NewUniqueViolation(relation, entry.Key)
		case values[i] == nil:
			missing = append(missing, entry)
		}
	}
	return missing, nil
}
