package ddl

import (
	"bytes"
	"context"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// No other transaction writes the entries of a privateBuild. They can exceed the size of a transaction, so they are committed in chunks.

// writePrivateEntries commits the entries that the index with indexID has in the snapshot of rows.
func (b *Builder) writePrivateEntries(ctx context.Context, rows *txn.Transaction, relation *catalog.Relation, indexID keys.TableID) error {
	sorter := entrySorter{Builder: b, rows: rows.Freeze(), relation: relation, index: relation.FindIndex(indexID)}
	sorter.finishChunk = func(ctx context.Context, unwritten []txn.Row) error {
		return commitInParts(ctx, unwritten, func(part []txn.Row) error { return b.insertMissingEntries(ctx, relation, part) })
	}
	return sorter.writeAllEntries(ctx)
}

// insertMissingEntries commits those of the sorted entries that are not stored yet. It fails if two rows have one key.
func (b *Builder) insertMissingEntries(ctx context.Context, relation *catalog.Relation, entries []txn.Row) error {
	transaction, err := b.Transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Close()
	entryKeys := make([]keys.Key, len(entries))
	for i, entry := range entries {
		entryKeys[i] = entry.Key
	}
	values, err := transaction.BatchGet(ctx, entryKeys)
	for i := 0; i < len(entries) && err == nil; i++ {
		switch entry := entries[i]; {
		case i > 0 && bytes.Equal(entry.Key, entries[i-1].Key), values[i] != nil && !bytes.Equal(values[i], entry.Value):
			err = dml.NewUniqueViolation(relation, entry.Key)
		case values[i] == nil:
			err = transaction.Put(entry.Key, entry.Value)
		}
	}
	if err == nil {
		_, err = transaction.Commit(ctx, nil)
	}
	return err
}
