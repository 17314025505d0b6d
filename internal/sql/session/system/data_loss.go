package system

func defineDataLossTable() *Table {
	return defineTable(clusterSchema, "data_loss", "name text, kind text", func(state State) (rows []row, err error) {
		for _, relation := range listVisibleRelations(state) {
			if state.Cluster().Catalog.NeedsOperator(relation) {
				rows = append(rows, row{"name": formatRelationName(state, getOID(relation)), "kind": relation.GetKindName()})
			}
		}
		return rows, nil
	})
}
