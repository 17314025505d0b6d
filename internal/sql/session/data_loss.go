package session

import (
	"tessel/internal/schema"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// checkUniqueIndexesIntact fails if a damaged index of table may accept a duplicate, or refuse a new value.
func checkUniqueIndexesIntact(table *schema.Table) error {
	for i := range table.Indexes {
		if index := &table.Indexes[i]; index.IsDamaged && index.IsUnique {
			return sqlerror.New(sqlerror.IndexCorrupted, "unique index %q differs from table %q, so it cannot check new rows", index.Name, table.FormatName()).
				WithHint("ALTER TABLE ... SET (accept_data_loss) builds it again from the rows.")
		}
	}
	return nil
}

// checkTablesIntact fails if planned uses a table that may have lost writes, also through a view, or needs a damaged index.
func (x *execution) checkTablesIntact(planned *cachedPlan) error {
	if write := planned.Write; write != nil && write.Kind != planner.Delete {
		if err := checkUniqueIndexesIntact(write.Table); err != nil {
			return err
		}
	}
	cluster := x.Cluster()
	if cluster.Meta.GetAbandonmentLog() == nil {
		return nil
	}
	for _, dependency := range planned.Dependencies {
		if err := dependency.VisitStoredTables(cluster.Catalog.CheckTableIntact); err != nil {
			return err
		}
	}
	return nil
}
