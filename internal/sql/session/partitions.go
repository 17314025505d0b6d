package session

import (
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/dml"
)

// A statement on a partitioned table is admitted as a writer of that table. It becomes a writer of a partition only
// when it gets to a row there, so a lock on a partition stops no transaction that writes the others.

// partitionUser implements dml.PartitionUser.
type partitionUser struct{ *execution }

// newRouting returns the zero value unless table is partitioned or a partition.
func (x *execution) newRouting(table *catalog.Relation) dml.Routing {
	snapshot := x.session.transaction.snapshot
	if table.IsPartitioned() {
		return dml.Routing{Partitioned: snapshot.GetPartitioned(table), User: partitionUser{x}}
	} else if parentID := table.GetParentID(); parentID != 0 {
		return dml.Routing{Partitioned: snapshot.GetPartitioned(snapshot.LookupID(parentID))}
	}
	return dml.Routing{}
}

func (u partitionUser) NextRowID() (int64, error) {
	return u.Cluster().Catalog.Counters.NextRowID(u.ctx)
}

func (u partitionUser) BindChecks(partition, parent *catalog.Relation, table *schema.Table) ([]planner.Check, error) {
	if err := checkUniqueIndexesIntact(table); err != nil {
		return nil, err
	}
	checks, err := planner.BindChecks(u.Names(), table)
	if partition.Owner != parent.Owner {
		environment := u.restrictToOwner(u.environment, partition)
		for i := range checks {
			checks[i].Environment = environment
		}
	}
	return checks, err
}

// UsePartition is admitStatement and beginWrite in the middle of a statement, which can no longer move to a newer snapshot.
func (u partitionUser) UsePartition(table *catalog.Relation) error {
	s, t := u.session, &u.session.transaction
	s.mu.Lock() // The statement's query may be calling checkNotTruncated.
	if !slices.Contains(t.writtenTables, table) {
		t.writtenTables = append(t.writtenTables, table)
	}
	s.mu.Unlock()
	u.ObservePartition(table.GetOID()) // Unlike a write, a read outlasts ROLLBACK TO.
	if err := u.Cluster().Catalog.CheckTableIntact(table.Table); err != nil || s.tableLocks.IsHolder() {
		return err // A holder has locked all partitions before the statement.
	}
	checkedTS, hasWaited, err := s.tableLocks.UseTables(u.ctx, []keys.TableID{table.ID}, s.getWaitLimit())
	if err != nil || !hasWaited {
		return err
	}
	t.closeWindow() // The next query must see the commit of the holder.
	return s.checkDefinitionsAt(u.ctx, checkedTS)
}

// useOwners calls UsePartition for the tables of rowKeys, if format is that of a partitioned table.
func (x *execution) useOwners(format catalog.RowFormat, rowKeys ...keys.Key) (err error) {
	var previous *catalog.Relation
	for i := 0; i < len(rowKeys) && format.Partitioned != nil && err == nil; i++ {
		if owner := format.FindOwner(rowKeys[i]); owner != previous {
			previous, err = owner, partitionUser{x}.UsePartition(owner)
		}
	}
	return err
}

// getLockedFormat returns the format of the table of lock.
func (x *execution) getLockedFormat(lock planner.Lock) catalog.RowFormat {
	return x.snapshot.GetRowFormat(x.snapshot.LookupTable(lock.Table))
}

// MaintainPartitions carries out the partition policies until ctx ends.
func (e *Engine) MaintainPartitions(ctx context.Context) {
	maintainer := ddl.PartitionMaintainer{
		Builder: e.newBuilder(&expr.Environment{}, 0), NewExecutor: e.newSystemExecutor, IsConflict: isConflict, Logger: e.config.Logger,
	}
	maintainer.Run(ctx)
}
