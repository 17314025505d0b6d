package catalog

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sqlerror"
)

// LossCheck fails work that has written rows before an abandonment that may have lost them, and that would commit or publish
// them after it. A table's mark cannot do that: it follows only the commit, which may also have removed the source of those rows.
type LossCheck struct {
	catalog *Catalog
	// startEpoch is that of the last abandonment before the first write.
	startEpoch uint64
}

// BeginLossCheck precedes the first write of a transaction, a build or a restore.
func (c *Catalog) BeginLossCheck() LossCheck {
	return LossCheck{catalog: c, startEpoch: c.meta.GetAbandonmentLog().GetLastEpoch()}
}

// CheckStorage fails with SQLSTATE 40000 if an abandonment since the start may have lost the catalog or one of some key prefixes.
// The caller must have fetched a timestamp since its last write. operation names it in the error.
func (l LossCheck) CheckStorage(operation string, listStorageIDs func() []keys.TableID) error {
	if findDataLoss(l.catalog.meta.GetAbandonmentLog(), l.startEpoch, listStorageIDs) == nil {
		return nil
	}
	return sqlerror.New(sqlerror.TransactionRollback, "the %s may have lost rows when a node was abandoned", operation).WithHint("Run it again.")
}

// CheckCommit is CheckStorage for a transaction that has written writtenTables, and that commits the changes of snapshot.
// It also fails if one of writtenTables has an earlier loss that is not accepted.
func (l LossCheck) CheckCommit(snapshot *Snapshot, writtenTables []*Relation) error {
	if l.catalog.meta.GetAbandonmentLog() == nil {
		return nil
	}
	err := l.CheckStorage("transaction", func() (storageIDs []keys.TableID) {
		relations := slices.Clone(writtenTables)
		for _, id := range listChangedIDs(snapshot.WithoutUncommittedChanges().byID, snapshot.byID) {
			relations = append(relations, snapshot.byID[id])
		}
		for _, relation := range relations {
			storageIDs = append(storageIDs, relation.listStorageIDs()...)
		}
		return storageIDs
	})
	for i := 0; i < len(writtenTables) && err == nil; i++ {
		if current := snapshot.byID[writtenTables[i].ID]; current != nil {
			err = l.catalog.CheckTableIntact(current.Table)
		}
	}
	return err
}
