package catalog

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/txn"
)

// splitTimeout bounds the wait for a new table's own region.
const splitTimeout = 3 * time.Second

// Editor changes the catalog inside a transaction, which must then call PrepareCommit and FinishCommit.
type Editor struct {
	catalog     *Catalog
	transaction *txn.Transaction
	snapshot    *Snapshot
}

// NewEditor returns an editor of snapshot, the catalog as transaction sees it.
func (c *Catalog) NewEditor(transaction *txn.Transaction, snapshot *Snapshot) *Editor {
	return &Editor{catalog: c, transaction: transaction, snapshot: snapshot}
}

// Snapshot returns the catalog with the changes so far.
func (e *Editor) Snapshot() *Snapshot { return e.snapshot }

// AllocateID returns an ID that is never returned again, even if the transaction rolls back.
func (e *Editor) AllocateID(ctx context.Context) (keys.TableID, error) {
	index, err := e.catalog.reserveValues(ctx, relationIDCounter, 1)
	return keys.FirstUserTableID + keys.TableID(index), err
}

// Put creates the relation, or replaces the one with its ID.
func (e *Editor) Put(definition Relation) error {
	encoded, err := encodeValue(definition)
	if err != nil {
		return err
	}
	relation, err := decodeRelation(encoded)
	if err != nil {
		return err
	}
	if previous := e.snapshot.byID[relation.ID]; previous != nil && previous.Table != nil && previous.Table.ID != relation.Table.ID {
		if err := e.dropStorage(previous); err != nil {
			return err
		}
	}
	e.snapshot = e.snapshot.without(relation.ID)
	e.snapshot.add(relation)
	return e.transaction.Put(newSystemKey(relationsTableID, relation.ID), encoded)
}

// Drop removes the relation. A table's rows stay readable at older timestamps until GC passes them.
func (e *Editor) Drop(relation *Relation) error {
	e.snapshot = e.snapshot.without(relation.ID)
	if err := e.dropStorage(relation); err != nil {
		return err
	}
	return e.transaction.Delete(newSystemKey(relationsTableID, relation.ID))
}

// dropStorage schedules the deletion of a table's rows. The counter of a sequence is kept, because an
// older transaction may still use it and must not see it restart.
func (e *Editor) dropStorage(relation *Relation) error {
	if relation.Table == nil {
		return nil
	}
	return e.transaction.Put(newSystemKey(droppedTableID, relation.Table.ID), []byte{formatVersion})
}

// PrepareCommit must directly precede the commit of a transaction that has used an Editor.
func (c *Catalog) PrepareCommit(ctx context.Context, transaction *txn.Transaction) error {
	encoded, err := encodeValue(transaction.ReadTS())
	if err != nil {
		return err
	}
	if err := transaction.Put(getVersionKey(), encoded); err != nil {
		return err
	}
	return c.meta.RaiseCatalogWatermark(ctx, transaction.ReadTS())
}

// FinishCommit follows the commit of the changes in snapshot. It starts each new table in a region of
// its own. That is an optimization, so a failure is only logged.
func (c *Catalog) FinishCommit(ctx context.Context, snapshot *Snapshot) {
	select {
	case c.dropSignal <- struct{}{}:
	default:
	}
	var splitKeys []keys.Key
	for _, relation := range snapshot.ListRelations() {
		if snapshot.IsNewTable(relation) {
			splitKeys = append(splitKeys, keys.TablePrefix(relation.Table.ID))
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
