package ddl

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// NewConstraints are those that one statement has added to a table with older rows. They stay pending until the commit.
// Validate lets a later statement of the transaction treat them as valid. The commit does not rely on it.
//
// A validation covers the committed rows and the writes before the definition. dml.Writer checks the later writes,
// so no ROLLBACK TO and no later schema change outdates it.
type NewConstraints struct {
	table       privateTable
	snapshot    *catalog.Snapshot
	writes      txn.Savepoint
	isValidated bool
}

// RecordConstraints follows the statement of transaction that has added pending to snapshot.
func RecordConstraints(transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending) *NewConstraints {
	return &NewConstraints{table: privateTable{pending: pending}, snapshot: snapshot, writes: transaction.Savepoint()}
}

// GetStorageID returns the key prefix of the constrained rows.
func (c *NewConstraints) GetStorageID() keys.TableID { return c.table.pending.Relation.Table.ID }

// Validate fails if the rows violate c. Otherwise buffer reads all entries of the unique indexes from now on. The table
// is locked, so a call after a successful one does nothing.
func (c *NewConstraints) Validate(ctx context.Context, builder *Builder, buffer *dml.Buffer) error {
	if c.isValidated {
		return nil
	}
	transaction := buffer.Transaction
	build := privateBuild{Builder: builder, transaction: transaction.FreezeAt(c.writes), snapshot: c.snapshot}
	build.transaction.AdvanceSnapshot(transaction.TableLockTS) // The snapshot of REPEATABLE READ may precede the lock.
	if err := c.defineTable(ctx, builder, transaction); err != nil {
		return err
	}
	if err := build.addRows(ctx, c.table); err != nil {
		return err
	}
	entriesTS, err := builder.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	c.isValidated = true
	for i, index := range c.table.pending.Indexes {
		buffer.SetEntryReader(index.ID, func(ctx context.Context, entryKeys []keys.Key) ([][]byte, error) {
			privateKeys := make([]keys.Key, len(entryKeys))
			for j, key := range entryKeys {
				privateKeys[j] = replacePrefix(key, c.table.indexIDs[i])
			}
			return transaction.PeekStored(ctx, privateKeys, entriesTS)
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

func replacePrefix(key keys.Key, storageID keys.TableID) keys.Key {
	return append(keys.TablePrefix(storageID), key[keys.TablePrefixLength:]...)
}
