package system

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// isPartitioned reports whether c is a partitioned table, or an index of one.
func (c *class) isPartitioned() bool { return c.relation.IsPartitioned() }

// getKindCode returns pg_class.relkind.
func (c *class) getKindCode() string {
	if c.isPartitioned() {
		return map[string]string{"r": "p", "i": "I"}[c.kind]
	}
	return c.kind
}

// findParent returns the partitioned table or index of which c is a partition.
func findParent(state State, c class) (parent class, isFound bool) {
	relation := state.Snapshot().LookupID(c.relation.GetParentID())
	if relation == nil {
		return class{}, false
	}
	classes := describeRelation(state, relation)
	position := slices.IndexFunc(classes, func(candidate class) bool {
		if c.index == nil || candidate.index == nil {
			return c.index == candidate.index
		}
		// A storage key has no number, and both tables have it.
		return c.index.ParentNumber == candidate.index.Number && (c.index.Number == 0 || c.index.ParentNumber != 0)
	})
	if position < 0 {
		return class{}, false
	}
	return classes[position], true
}

// listChildren returns the partitions of the table or index c.
func listChildren(state State, c class) (children []class) {
	for _, partition := range state.Snapshot().ListPartitions(c.relation) {
		for _, candidate := range describeRelation(state, partition) {
			if parent, isFound := findParent(state, candidate); isFound && parent.oid == c.oid {
				children = append(children, candidate)
			}
		}
	}
	return children
}

// getDisplayedTable returns the definition of a stored table for the system catalogs. An index of a partitioned one has the state of its parts.
func getDisplayedTable(snapshot *catalog.Snapshot, relation *catalog.Relation) *schema.Table {
	partitioned := snapshot.GetPartitioned(snapshot.LookupID(relation.ID))
	if partitioned == nil {
		return ddl.GetBuiltTable(snapshot, relation)
	}
	table := relation.Table.Clone()
	for i, index := range partitioned.Table.Indexes {
		table.Indexes[i].IsDamaged = index.IsDamaged
		table.Indexes[i].IsBuilding = index.IsBuilding && slices.ContainsFunc(partitioned.Partitions, func(part catalog.Partition) bool {
			built := ddl.GetBuiltTable(snapshot, part.Relation)
			position := built.FindAttachedIndex(index.Number)
			return position < 0 || built.Indexes[position].IsBuilding
		})
	}
	return table
}

// describePartitioning completes values, the row of c in pg_class.
func describePartitioning(state State, c class, values row) {
	if values["relkind"] = c.getKindCode(); c.isPartitioned() {
		values["relhassubclass"] = len(state.Snapshot().ListPartitions(c.relation)) > 0
		if c.index == nil {
			values["relam"] = 0
		}
	}
	if _, isPartition := findParent(state, c); isPartition {
		if values["relispartition"] = true; c.index == nil {
			values["relpartbound"] = ddl.FormatBound(c.table, state.Settings().TimeZone)
		}
	}
}

// describeInheritedConstraint completes values, the row of a constraint of table in pg_constraint.
func describeInheritedConstraint(state State, table class, described constraint, values row) {
	parent, isInherited := findParent(state, table)
	if key := described.foreignKey; isInherited && key != nil {
		if isInherited = key.IsInherited(); isInherited {
			values["conparentid"] = parent.oid + firstCheckPart + int64(key.ParentNumber-1)
		}
	} else if isInherited && described.index == nil {
		isInherited = slices.ContainsFunc(parent.table.Checks, func(check schema.Check) bool { return check.Name == described.name })
	} else if isInherited {
		if parent, isInherited = findParent(state, *described.index); isInherited && parent.index.Origin != schema.OriginCreateIndex {
			values["conparentid"] = parent.oid + 1
		}
	}
	if isInherited {
		values["conislocal"], values["coninhcount"] = false, 1
	}
}

func definePartitionTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_inherits", `inhrelid oid, inhparent oid, inhseqno int4=1, inhdetachpending bool=f`,
			listForClasses(listClasses, func(state State, child class) []row {
				if parent, isFound := findParent(state, child); isFound {
					return []row{{"inhrelid": child.oid, "inhparent": parent.oid}}
				}
				return nil
			})),
		defineTable(catalogSchema, "pg_partitioned_table", `partrelid oid, partstrat char=r, partnatts int2=1, partdefid oid=0, partattrs int2vector,
			partclass _oid={0}, partcollation _oid={0}, partexprs text`, listForClasses(listTables, describePartitionKey)),
		defineTable(clusterSchema, "partition_policies", `table_name text, partition_interval interval, partition_retention interval, partition_premake int4,
			covered_until timestamptz`, listForClasses(listTables, describePolicy)),
	}
}

func describePartitionKey(state State, table class) []row {
	partitioned := state.Snapshot().GetPartitioned(table.relation)
	if partitioned == nil {
		return nil
	}
	values := row{"partrelid": table.oid, "partattrs": listAttributeNumbers(table.table, []int{partitioned.KeyOrdinal})}
	if index := partitioned.FindDefault(); index != tablepartition.NotFound {
		values["partdefid"] = partitioned.Members[index].OID
	}
	return []row{values}
}

func describePolicy(state State, table class) []row {
	if !table.isPartitioned() || table.table.PartitionKey.Policy == nil {
		return nil
	}
	policy := table.table.PartitionKey.Policy
	values := row{
		"table_name": table.relation.FormatName(), "partition_interval": types.NewInterval(policy.Interval), "partition_premake": policy.PremakeCount,
		"covered_until": state.Snapshot().GetPartitioned(table.relation).FindCoverageEnd(state.Cluster().GetTime()),
	}
	if policy.Retention != (types.Interval{}) {
		values["partition_retention"] = types.NewInterval(policy.Retention)
	}
	return []row{values}
}

// definePartitionFunctions includes the arrays from which the planner derives the rows of pg_partition_ancestors and pg_partition_tree.
func definePartitionFunctions() []*expr.Function {
	// define passes the class of the first argument to describe, if that is partitioned or a partition.
	define := func(signature string, describe func(state State, c class, ancestors []class) any) []*expr.Function {
		return defineFunctions(signature, func(state State, arguments []types.Datum) (any, error) {
			c, _ := findClass(state, arguments[0].Int())
			if parent, isFound := findParent(state, c); isFound {
				return describe(state, c, []class{c, parent}), nil
			} else if c.isPartitioned() {
				return describe(state, c, []class{c}), nil
			}
			return nil, nil
		})
	}
	listOIDs := func(classes []class) types.Datum {
		oids := make([]types.Datum, len(classes))
		for i, listed := range classes {
			oids[i] = types.NewInt(listed.oid)
		}
		return types.NewArray(oids)
	}
	return slices.Concat(
		define("pg_get_partkeydef(oid) text", func(_ State, c class, _ []class) any {
			if c.getKindCode() != "p" {
				return nil
			}
			return "RANGE (" + expr.QuoteIdentifier(c.table.Columns[c.table.GetPartitionKeyOrdinal()].Name) + ")"
		}),
		define("pg_get_partition_constraintdef(oid) text", func(state State, c class, _ []class) any {
			if c.getKindCode() != "r" {
				return nil
			}
			return nullIfEmpty(ddl.FormatPartitionConstraint(state.Snapshot(), c.relation, state.Settings().TimeZone))
		}),
		define("pg_partition_root(regclass) regclass", func(_ State, _ class, ancestors []class) any { return ancestors[len(ancestors)-1].oid }),
		define("tessel_is_partition_leaf(regclass) bool", func(_ State, c class, _ []class) any { return !c.isPartitioned() }),
		define("tessel_partition_ancestors(regclass) _regclass", func(_ State, _ class, ancestors []class) any { return listOIDs(ancestors) }),
		define("tessel_partition_tree(regclass) _regclass", func(state State, c class, _ []class) any {
			return listOIDs(append([]class{c}, listChildren(state, c)...))
		}),
	)
}
