package ddl

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// NewConstraints are those that one statement has added to a table with older rows. They stay pending until the commit, and other
// writers ignore them until then. Validate lets a later statement of the transaction treat them as valid. The commit does not rely on it.
//
// A validation covers the committed rows and the writes before the definition. dml.Writer checks the later writes,
// so no ROLLBACK TO and no later schema change outdates it.
type NewConstraints struct {
	table    privateTable
	snapshot *catalog.Snapshot
	writes   txn.Savepoint
	// validatedRows is nil before the first validation and after a failed one. At entriesTS, the private indexes have its entries.
	validatedRows *txn.Transaction
	entriesTS     protocol.Timestamp
}

// RecordConstraints follows the statement of transaction that has added pending to snapshot.
func RecordConstraints(transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending) *NewConstraints {
	return &NewConstraints{table: privateTable{pending: pending}, snapshot: snapshot, writes: transaction.Savepoint()}
}

// GetStorageID returns the key prefix of the constrained rows.
func (c *NewConstraints) GetStorageID() keys.TableID { return c.table.pending.Relation.Table.ID }

// Validate fails if the current snapshot of buffer violates c. Otherwise buffer reads all entries of the unique indexes from now on.
// Only the first call reads all rows.
func (c *NewConstraints) Validate(ctx context.Context, builder *Builder, buffer *dml.Buffer) (err error) {
	transaction, previous := buffer.Transaction, c.validatedRows
	if previous != nil && previous.ReadTS() == transaction.GetStatementTS() {
		return nil
	}
	c.validatedRows = nil
	build := privateBuild{Builder: builder, transaction: transaction.FreezeAt(c.writes), snapshot: c.snapshot}
	changeCount := 0
	if previous != nil {
		build.checkEntry = func(entry rowcodec.Entry) error { return c.requireUnwritten(transaction, entry) }
		changeCount, err = build.replaceChangedRows(ctx, c.table, previous)
	} else if err = c.defineTable(ctx, builder, transaction); err == nil {
		err = build.addRows(ctx, c.table, getRowSpans(c.table.valid))
	}
	if err == nil && (previous == nil || changeCount > 0) {
		c.entriesTS, err = builder.Meta.GetTimestamp(ctx)
	}
	if err != nil {
		return err
	}
	c.validatedRows = build.transaction
	for i, index := range c.table.pending.Indexes {
		buffer.SetEntryReader(index.ID, func(ctx context.Context, entryKeys []keys.Key) ([][]byte, error) {
			privateKeys := make([]keys.Key, len(entryKeys))
			for j, key := range entryKeys {
				privateKeys[j] = replacePrefix(key, c.table.indexIDs[i])
			}
			return transaction.PeekStored(ctx, privateKeys, c.entriesTS)
		})
	}
	return nil
}

// defineTable reserves the private indexes. No definition refers to them, so they are deleted after the transaction.
func (c *NewConstraints) defineTable(ctx context.Context, builder *Builder, transaction *txn.Transaction) error {
	defer transaction.RollbackTo(transaction.Savepoint())
	table, err := definePrivateTable(ctx, builder.Catalog.NewEditor(ctx, transaction, c.snapshot), c.table.pending)
	if err == nil {
		c.table = table
	}
	return err
}

// requireUnwritten fails if transaction has inserted or deleted the unique value of entry, the private entry of a concurrent write.
func (c *NewConstraints) requireUnwritten(transaction *txn.Transaction, entry rowcodec.Entry) error {
	index := c.table.pending.Indexes[slices.Index(c.table.indexIDs, keys.DecodeTableID(entry.Key))]
	if entry.IsUnique && transaction.HasWritten(replacePrefix(entry.Key, index.ID)) {
		return dml.NewUniqueViolation(c.table.valid, entry.Key)
	}
	return nil
}

func replacePrefix(key keys.Key, storageID keys.TableID) keys.Key {
	return append(keys.TablePrefix(storageID), key[keys.TablePrefixLength:]...)
}
