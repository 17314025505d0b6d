package catalog

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/txn"
)

// Editor changes the catalog inside a transaction, which must then commit through CommitChange.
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
	return e.catalog.allocateID(ctx)
}

func (c *Catalog) allocateID(ctx context.Context) (keys.TableID, error) {
	index, err := c.reserveValues(ctx, relationIDCounter, 1)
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
	if err := e.dropStorage(e.snapshot.byID[relation.ID], relation); err != nil {
		return err
	}
	e.snapshot = e.snapshot.without(relation.ID)
	e.snapshot.add(relation)
	return e.transaction.Put(newSystemKey(relationsTableID, relation.ID), encoded)
}

// Drop removes the relation. A table's rows stay readable at older timestamps until GC passes them.
func (e *Editor) Drop(relation *Relation) error {
	e.snapshot = e.snapshot.without(relation.ID)
	if err := e.dropStorage(relation, nil); err != nil {
		return err
	}
	return e.transaction.Delete(newSystemKey(relationsTableID, relation.ID))
}

// dropStorage schedules the deletion of the key spans that previous has and next lacks. Either may be nil.
// The counter of a sequence is kept, because an older transaction may still use it and must not see it restart.
func (e *Editor) dropStorage(previous, next *Relation) error {
	return markDropped(e.transaction, subtractStorage(previous, next))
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
