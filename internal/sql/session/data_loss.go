package session

// checkTablesIntact fails if planned uses a table that may have lost writes, also through a view.
func (x *execution) checkTablesIntact(planned *cachedPlan) error {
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
