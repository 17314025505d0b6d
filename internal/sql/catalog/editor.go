package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// TrySplitAt waits for at most splitTimeout, and for the statement's remaining time divided by splitTimeoutDivisor.
const (
	splitTimeout        = 3 * time.Second
	splitTimeoutDivisor = 4
)

// Editor changes the catalog inside a transaction, which must then call PrepareCommit and FinishCommit.
type Editor struct {
	// ctx is checked by each change, because each copies the snapshot and a statement may make thousands.
	ctx         context.Context
	catalog     *Catalog
	transaction *txn.Transaction
	snapshot    *Snapshot
	// checkChange is nil without LimitGrowth.
	checkChange func(*Snapshot) error
	// abandonmentLog precedes each read and write of rows on which a change relies. Later abandonments mark the changed tables.
	abandonmentLog *protocol.AbandonmentLog
}

// NewEditor returns an editor of snapshot, the catalog as transaction sees it. Its changes fail once ctx has ended.
func (c *Catalog) NewEditor(ctx context.Context, transaction *txn.Transaction, snapshot *Snapshot) *Editor {
	return &Editor{ctx: ctx, catalog: c, transaction: transaction, snapshot: snapshot, abandonmentLog: c.meta.GetAbandonmentLog()}
}

// Snapshot returns the catalog with the changes so far.
func (e *Editor) Snapshot() *Snapshot { return e.snapshot }

// GetTime returns the time of the transaction's snapshot, as a timestamptz.
func (e *Editor) GetTime() int64 {
	return types.TimestampFromTime(e.transaction.GetStatementTS().Time())
}

// AllocateID returns an ID that is never returned again, even if the transaction rolls back.
func (e *Editor) AllocateID(ctx context.Context) (keys.TableID, error) {
	return e.catalog.reserveIDs(ctx, 1)
}

// ReserveStorage returns a new key prefix that other transactions may write. Its rows are deleted
// unless the editor's transaction commits a definition that refers to it.
func (e *Editor) ReserveStorage(ctx context.Context) (keys.TableID, error) {
	id, err := e.AllocateID(ctx)
	if err != nil {
		return 0, err
	}
	record := restorationRecord{HeldTS: e.transaction.ReadTS(), StorageIDs: []keys.TableID{id}}
	err = e.catalog.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		return writeValue(transaction, newSystemKey(restorationsTableID, id), record)
	})
	if err != nil {
		return 0, txn.HideUnknownOutcome(err)
	}
	// This conflicts with the abandonment of the record.
	return id, e.transaction.Delete(newSystemKey(droppedTableID, id))
}

// Put creates the relation, or replaces the one with its ID.
func (e *Editor) Put(definition Relation) error {
	if err := e.ctx.Err(); err != nil {
		return err
	}
	if previous := e.snapshot.byID[definition.ID]; previous != nil {
		definition.RewriteCount = max(definition.RewriteCount, previous.RewriteCount)
	}
	e.recordIntactTable(&definition)
	if err := definition.checkCopiedTypes(); err != nil {
		return err
	}
	encoded, err := encodeValue(definition)
	if err := cmp.Or(err, checkDefinitionSize(definition.Name, len(encoded))); err != nil {
		return err
	}
	relation, err := decodeRelation(encoded)
	if err != nil {
		return err
	}
	changed := e.snapshot.without(relation.ID)
	if changed.add(relation); e.checkChange != nil {
		if err := e.checkChange(changed); err != nil {
			return err
		}
	}
	if err := e.dropStorage(e.snapshot.byID[relation.ID], relation); err != nil {
		return err
	}
	e.snapshot = changed
	return e.transaction.Put(newSystemKey(relationsTableID, relation.ID), encoded)
}

// Drop removes the relation. A table's rows stay readable at older timestamps until GC passes them.
func (e *Editor) Drop(relation *Relation) error {
	if err := e.ctx.Err(); err != nil {
		return err
	}
	e.snapshot = e.snapshot.without(relation.ID)
	if err := e.dropStorage(relation, nil); err != nil {
		return err
	}
	return e.transaction.Delete(newSystemKey(relationsTableID, relation.ID))
}

// dropStorage schedules the deletion of the key spans that previous has and next lacks. Either may be nil.
// The counter of a sequence is kept, because an older transaction may still use it and must not see it restart.
func (e *Editor) dropStorage(previous, next *Relation) error {
	storageIDs := subtractStorage(previous, next)
	if err := markDropped(e.transaction, storageIDs); err != nil || len(storageIDs) == 0 || !slices.Contains(storageIDs, previous.Table.ID) {
		return err
	}
	return e.RetireTable(RetiredTable{Relation: previous})
}

func markDropped(transaction *txn.Transaction, storageIDs []keys.TableID) error {
	for _, id := range storageIDs {
		if err := transaction.Put(newSystemKey(droppedTableID, id), []byte{formatVersion}); err != nil {
			return err
		}
	}
	return nil
}

func subtractStorage(relation, other *Relation) []keys.TableID {
	otherIDs := other.listStorageIDs()
	return slices.DeleteFunc(relation.listStorageIDs(), func(id keys.TableID) bool { return slices.Contains(otherIDs, id) })
}

// RunChange commits what edit changes, in a transaction of its own. It calls edit again after a conflict.
// Other commits of changes wait meanwhile, as for GetCommitFootprint.
// It locks no table, so a write under the previous definitions must remain valid after the change.
func (c *Catalog) RunChange(ctx context.Context, edit func(context.Context, *Editor) error) error {
	turn, err := c.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer turn.Close()
	if _, err := turn.LockRows(ctx, []keys.Key{getCommitKey()}, txn.LockOptions{Mode: protocol.RowLockExclusive}); err != nil {
		return err
	}
	var editor *Editor
	err = c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		snapshot, err := c.GetSnapshot(ctx, transaction.ReadTS())
		if err != nil {
			return err
		}
		editor = c.NewEditor(ctx, transaction, snapshot)
		if err := edit(ctx, editor); err != nil {
			return err
		}
		return c.PrepareCommit(transaction, 0, func(context.Context) error { return nil })
	})
	if turn.Close(); err == nil {
		c.FinishCommit(ctx, editor.snapshot)
	}
	return err
}

// PrepareCommit must directly precede the commit of a transaction that has used an Editor.
// lockTS is 0, or follows the transaction's last raise of the watermark. afterPrewrite is as in txn.Transaction.
func (c *Catalog) PrepareCommit(transaction *txn.Transaction, lockTS protocol.Timestamp, afterPrewrite func(context.Context) error) error {
	// The first snapshot may precede the previous version: on a new cluster, the version key is a new row and need not conflict.
	version := max(transaction.GetStatementTS(), lockTS)
	transaction.HasLowestKeyAsPrimary = true // That is the version key.
	transaction.AfterPrewrite = func(ctx context.Context) error {
		if err := afterPrewrite(ctx); err != nil {
			return err
		}
		now, err := c.meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		if c.meta.CatalogWatermark() >= version {
			return c.meta.RaiseCatalogWatermark(ctx, now) // Another change has raised it without committing.
		}
		return c.meta.RaiseCatalogWatermark(ctx, version)
	}
	return writeValue(transaction, getVersionKey(), version)
}

// FinishCommit follows the commit of the changes in snapshot. It starts each new table and index in a region of its own.
func (c *Catalog) FinishCommit(ctx context.Context, snapshot *Snapshot) {
	c.signalDrop()
	c.preloadSignal.Notify()
	var splitKeys []keys.Key
	for _, relation := range snapshot.ListRelations() {
		for _, id := range subtractStorage(relation, snapshot.WithoutUncommittedChanges().byID[relation.ID]) {
			splitKeys = append(splitKeys, keys.TablePrefix(id))
		}
	}
	c.TrySplitAt(ctx, splitKeys)
}

// TrySplitAt starts a region at each of splitKeys. That is an optimization, so it leaves most of the
// time until the deadline of ctx to its caller, and a failure is only logged.
func (c *Catalog) TrySplitAt(ctx context.Context, splitKeys []keys.Key) {
	if len(splitKeys) == 0 {
		return
	}
	timeout := splitTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/splitTimeoutDivisor)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := c.meta.SplitAt(ctx, splitKeys...); err != nil {
		c.logger.Warn("cannot split the region of a new table or index", "error", err)
	}
}
