package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// splitTimeout bounds the wait for a new table's own region.
const splitTimeout = 3 * time.Second

var (
	errCatalogChanged = clustererror.NewSerializationFailure("A concurrent transaction has changed the catalog.")
	errLockExpired    = clustererror.NewSerializationFailure("The lock on a table that this transaction changes has expired.")
	errLockConflict   = clustererror.NewSerializationFailure("A concurrent transaction has locked a table that this one needs besides those that it has locked.")
	errTableWritten   = clustererror.NewSerializationFailure("A concurrent transaction has written a table that this one has read and changes.")
)

// IsConflict reports whether err means that a transaction has lost against a change of the catalog, or
// that its own change has lost. Nothing was written, and the transaction may run again.
func IsConflict(err error) bool {
	return slices.ContainsFunc([]error{ErrTableChanged, errCatalogChanged, errLockExpired, errLockConflict, errTableWritten}, func(conflict error) bool {
		return errors.Is(err, conflict)
	})
}

// TableRead is a statement's read of a table.
type TableRead struct {
	// Table is the definition that the statement has used.
	Table  *Relation
	ReadTS protocol.Timestamp
}

// Change is a transaction that has used an Editor.
type Change struct {
	Transaction *txn.Transaction
	// Snapshot is the result of the Editor.
	Snapshot *Snapshot
	// WrittenTables and Reads describe the transaction's use of rows.
	WrittenTables []*Relation
	Reads         []TableRead
	// Locks receives the locks of the changed tables.
	Locks *TableLocks
}

// CommitChange commits change. After a failure its tables may stay locked, so that a rerun meets no concurrent writer.
func (c *Catalog) CommitChange(ctx context.Context, change Change) (protocol.Timestamp, error) {
	changedTables := change.Snapshot.ListChangedTables()
	if unlocked := change.listUnlockedWrites(); c.observation.Load().hasLockOn(unlocked) {
		if err := c.waitWithoutLocks(ctx, change.Locks, unlocked); err != nil {
			return 0, err
		}
	}
	if err := c.LockTables(ctx, change.Locks, changedTables); err != nil {
		return 0, err
	}
	if err := c.checkReads(ctx, change, changedTables); err != nil {
		return 0, err
	}
	if err := c.prepareCommit(change.Transaction, change.Snapshot, change.Locks); err != nil {
		return 0, err
	}
	unlocked := change.listUnlockedWrites()
	commitTS, err := change.Transaction.Commit(ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		return c.CheckWrites(ctx, unlocked, oracleCommitTS)
	})
	if err == nil || errors.Is(err, errLockExpired) {
		change.Locks.Release()
	}
	if err == nil {
		c.finishCommit(ctx, change.Snapshot)
	}
	return commitTS, err
}

// listUnlockedWrites returns the written tables for which the change is a writer like any other.
func (c Change) listUnlockedWrites() []*Relation {
	return slices.DeleteFunc(slices.Clone(c.WrittenTables), func(table *Relation) bool {
		committed := c.Snapshot.WithoutUncommittedChanges().byID[table.ID]
		return committed == nil || committed != c.Snapshot.byID[table.ID] || c.Locks.hasRelation(table.ID)
	})
}

// checkReads fails if one of the locked changedTables was written after the change had read it.
func (c *Catalog) checkReads(ctx context.Context, change Change, changedTables []*Relation) error {
	for _, table := range changedTables {
		readTS := findOldestRead(change.Reads, table, change.Snapshot.byID[table.ID])
		if readTS >= change.Locks.drainedTS[table.Table.ID] {
			continue
		}
		if isWritten, err := c.transactions.HasWriteAfter(ctx, keys.TableSpan(table.Table.ID), readTS); err != nil {
			return err
		} else if isWritten {
			return errTableWritten
		}
	}
	return nil
}

// findOldestRead returns the time since which a table that changes from previous to next must not have been
// written, or protocol.MaxTimestamp. A read that precedes the change counts only if the change hides data:
// after any other, a concurrent write is still found under its names.
func findOldestRead(reads []TableRead, previous, next *Relation) protocol.Timestamp {
	oldestTS := protocol.MaxTimestamp
	for _, read := range reads {
		if read.Table.Table.ID == previous.Table.ID && (read.Table != previous || hidesData(previous, next)) {
			oldestTS = min(oldestTS, read.ReadTS)
		}
	}
	return oldestTS
}

// hidesData reports whether next, which may be nil, drops or renames the rows or a column of previous.
func hidesData(previous, next *Relation) bool {
	return next == nil || next.Table.ID != previous.Table.ID || next.Name != previous.Name ||
		slices.ContainsFunc(previous.Table.Columns, func(old schema.Column) bool {
			return !slices.ContainsFunc(next.Table.Columns, func(column schema.Column) bool { return column.ID == old.ID && column.Name == old.Name })
		})
}

// RunChange commits what edit changes, in a transaction of its own. It calls edit again after a conflict.
// It locks no table, so a write under the previous definitions must remain valid after the change.
func (c *Catalog) RunChange(ctx context.Context, edit func(context.Context, *Editor) error) error {
	var editor *Editor
	err := c.runTransaction(ctx, func(transaction *txn.Transaction) error {
		snapshot, err := c.GetSnapshot(ctx, transaction.ReadTS())
		if err != nil {
			return err
		}
		editor = c.NewEditor(transaction, snapshot)
		if err := edit(ctx, editor); err != nil {
			return err
		}
		return c.prepareCommit(transaction, editor.snapshot, &TableLocks{})
	})
	if err == nil {
		c.finishCommit(ctx, editor.snapshot)
	}
	return err
}

// prepareCommit writes the version key, and has the commit check that snapshot's base and locks are still valid.
func (c *Catalog) prepareCommit(transaction *txn.Transaction, snapshot *Snapshot, locks *TableLocks) error {
	transaction.HasLowestKeyAsPrimary = true // That is the version key.
	transaction.AfterPrewrite = func(ctx context.Context) error {
		if current, err := c.FetchCurrentSnapshot(ctx); err != nil {
			return err
		} else if current.version != snapshot.version {
			return errCatalogChanged
		}
		if areHeld, err := c.areLocksHeld(ctx, locks); err != nil {
			return err
		} else if !areHeld {
			return errLockExpired
		}
		return c.raiseWatermark(ctx)
	}
	return writeValue(transaction, getVersionKey(), max(transaction.ReadTS(), snapshot.version+1))
}

// raiseWatermark makes every gateway observe the locks that the caller has placed. Were it raised before
// them, a change that cannot reach the catalog's region would also invalidate every cache.
func (c *Catalog) raiseWatermark(ctx context.Context) error {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return c.meta.RaiseCatalogWatermark(ctx, now)
}

// finishCommit follows the commit of the changes in snapshot. It starts each new table and index in a region of
// its own. That is an optimization, so a failure is only logged.
func (c *Catalog) finishCommit(ctx context.Context, snapshot *Snapshot) {
	c.signalDrop()
	var splitKeys []keys.Key
	for _, relation := range snapshot.ListRelations() {
		for _, id := range subtractStorage(relation, snapshot.WithoutUncommittedChanges().byID[relation.ID]) {
			splitKeys = append(splitKeys, keys.TablePrefix(id))
		}
	}
	if len(splitKeys) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	if err := c.meta.SplitAt(ctx, splitKeys...); err != nil {
		c.logger.Warn("cannot split at the start of a new table", "error", err)
	}
}
