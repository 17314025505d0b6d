package ddl

import (
	"bytes"
	"context"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// No other transaction writes the entries of a privateBuild. They can exceed the size of a transaction, so they are committed in runs.

// writePrivateEntries commits the entries that the index with indexID has in the snapshot of rows.
func (b *Builder) writePrivateEntries(ctx context.Context, rows *txn.Transaction, relation *catalog.Relation, indexID keys.TableID) error {
	memory := b.Memory.NewBoundedAccount(maxPassBytes)
	defer memory.Clear()
	for spans := getRowSpans(relation); !spans.IsEmpty(); memory.Clear() {
		entries, resumeKey, err := b.collectEntries(ctx, rows, relation, indexID, spans, memory)
		if err == nil && len(entries) > 0 {
			err = b.commitRuns(ctx, entries, spans.Spans()[0], func(ctx context.Context, _ int, run []rowcodec.Entry) error {
				return b.insertPrivateRun(ctx, relation, run)
			})
		}
		if err != nil {
			return err
		}
		spans = spans.Subtract(keys.NewSpanSet(keys.Span{Start: keys.Min, End: resumeKey}))
	}
	return nil
}

// insertPrivateRun writes run, whose keys only an earlier pass or an earlier attempt can have written.
func (b *Builder) insertPrivateRun(ctx context.Context, relation *catalog.Relation, run []rowcodec.Entry) error {
	for attempt := 0; ; attempt++ {
		transaction, err := b.Transactions.Begin(ctx)
		if err != nil {
			return err
		}
		missing := run
		if attempt > 0 {
			missing, err = removeStoredEntries(ctx, transaction, relation, run)
		}
		if err == nil {
			err = commitRun(ctx, transaction, missing)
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
