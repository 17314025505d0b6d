package system

import (
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/types"
)

// extensionOID is that of the extension to which the schema tessel belongs. pg_dump omits a built-in extension and its members.
const extensionOID = 11_002

// The values of pg_depend.deptype.
const (
	normalDependency    = "n"
	ownedDependency     = "a"
	identityDependency  = "i"
	extensionDependency = "e"
)

func defineDependencyTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_depend", `classid oid, objid oid, objsubid int4=0, refclassid oid, refobjid oid, refobjsubid int4, deptype char`, listDependencies),
		defineTable(catalogSchema, "pg_extension", `oid oid, extname name, extowner oid=10, extnamespace oid=11, extrelocatable bool=f, extversion text=1.0,
			extconfig _oid, extcondition _text`, listFixedRows(row{"oid": extensionOID, "extname": clusterSchema})),
	}
}

// objectAddress names a row of a table of pg_catalog.
type objectAddress struct {
	catalogName string
	oid         int64
	columnID    schema.ColumnID
}

// dependencyList collects the rows of pg_depend from which pg_dump orders its output.
type dependencyList struct {
	state State
	rows  []row
}

func (l *dependencyList) add(dependent, referenced objectAddress, kind string) {
	registry := l.state.Registry()
	l.rows = append(l.rows, row{
		"classid": registry.LookupTable(catalogSchema, dependent.catalogName).getOID(), "objid": dependent.oid,
		"refclassid": registry.LookupTable(catalogSchema, referenced.catalogName).getOID(), "refobjid": referenced.oid,
		"refobjsubid": int(referenced.columnID), "deptype": kind,
	})
}

func getAddress(relation *catalog.Relation) objectAddress {
	if relation.UserType != nil {
		return objectAddress{catalogName: "pg_type", oid: getOID(relation)}
	}
	return objectAddress{catalogName: "pg_class", oid: getOID(relation)}
}

// addNames ignores an error, because stored SQL that no longer binds has no known dependencies.
func (l *dependencyList) addNames(dependent objectAddress) func([]planner.QualifiedName, error) {
	return func(names []planner.QualifiedName, _ error) {
		for _, name := range names {
			if referenced := l.state.Snapshot().Lookup(name.Schema, name.Name); referenced != nil {
				l.add(dependent, getAddress(referenced), normalDependency)
			}
		}
	}
}

func (l *dependencyList) addRelation(relation *catalog.Relation, all []*catalog.Relation) {
	address := getAddress(relation)
	l.addNames(address)(ddl.ListNamedTypes(l.state.Names(), relation))
	if table := ddl.GetDefiningTable(relation); table != nil {
		for _, column := range table.Columns {
			if used := findUserType(l.state, getColumnTypeOID(l.state, column)); used != nil {
				l.add(address, getAddress(used), normalDependency)
			}
		}
	}
	switch {
	case relation.Sequence != nil && relation.Sequence.OwnerID != 0:
		owner, kind := l.state.Snapshot().LookupID(relation.Sequence.OwnerID), ownedDependency
		ordinal := slices.IndexFunc(owner.Table.Columns, func(column schema.Column) bool { return column.ID == relation.Sequence.OwnerColumnID })
		if owner.Table.Columns[ordinal].Identity != schema.IdentityNone {
			kind = identityDependency
		}
		l.add(address, objectAddress{"pg_class", getOID(owner), owner.Table.GetAttributeNumber(ordinal)}, kind)
	case relation.View != nil:
		l.addNames(address)(planner.ListRelationsInView(l.state.Names(), relation.View.Query))
		for _, used := range all {
			if used.HasColumns() && slices.Contains(relation.View.Dependencies, used.FormatName()) {
				l.add(address, getAddress(used), normalDependency)
			}
		}
	case relation.Table != nil:
		table := describeRelation(l.state, relation)[0]
		for i, column := range slices.DeleteFunc(table.columns, func(column schema.Column) bool { return getVisibleDefault(column) == "" }) {
			l.addNames(objectAddress{catalogName: "pg_attrdef", oid: getDefaultOID(table, i)})(planner.ListRelationsInDefault(l.state.Names(), column))
		}
	}
}

func listDependencies(state State) ([]row, error) {
	list, extension := dependencyList{state: state}, objectAddress{catalogName: "pg_extension", oid: extensionOID}
	list.add(objectAddress{catalogName: "pg_namespace", oid: fixedSchemaOIDs[clusterSchema]}, extension, extensionDependency)
	for _, table := range state.Registry().tables {
		if table.Schema == clusterSchema {
			list.add(objectAddress{catalogName: "pg_class", oid: table.getOID()}, extension, extensionDependency)
		}
	}
	all := state.Snapshot().ListObjects()
	for _, relation := range all {
		if state.SearchPath().CanSee(relation.Schema) && relation.Publication == nil {
			list.addRelation(relation, all)
		}
	}
	return list.rows, nil
}

// formatDefaultAccessList implements acldefault for tables, sequences and schemas. Other objects have no privileges.
func formatDefaultAccessList(state State, arguments []types.Datum) (any, error) {
	example, isKnown := map[string]*catalog.Relation{
		"r": {Table: &schema.Table{}}, "s": {Sequence: &catalog.Sequence{}}, "n": {Namespace: &catalog.Namespace{}},
	}[arguments[0].Text()]
	if !isKnown {
		return types.NewArray(nil), nil
	}
	owner := catalog.RoleID(arguments[1].Int())
	return types.NewArray([]types.Datum{formatAccessEntry(state, owner, ddl.GetAllPrivileges(example), owner)}), nil
}
