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
	internalDependency  = "i"
	partitionDependency = "P"
	extensionDependency = "e"
)

func defineDependencyTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_depend", `classid oid, objid oid, objsubid int4=0, refclassid oid, refobjid oid, refobjsubid int4, deptype char`, listDependencies),
		defineTable(catalogSchema, "pg_rewrite", `oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled char=O, is_instead bool=t, ev_qual text,
			ev_action text`, listViewRules),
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
			} else if oid, err := resolveRelationName(l.state, formatQualifiedName(name.Schema, name.Name)); err == nil && findOwner(l.state, oid) != nil {
				l.add(dependent, objectAddress{catalogName: "pg_class", oid: oid}, normalDependency) // It is an index.
			}
		}
	}
}

func (l *dependencyList) addRelation(relation *catalog.Relation, all []*catalog.Relation) {
	address := getAddress(relation)
	l.add(address, objectAddress{catalogName: "pg_namespace", oid: getSchemaOID(l.state, relation.Schema)}, normalDependency)
	l.addNames(address)(ddl.ListNamedTypes(l.state.Names(), relation))
	var columns []schema.Column
	if table := ddl.GetDefiningTable(relation); table != nil {
		columns = table.Columns
	} else if relation.View != nil {
		columns = listDeclaredColumns(l.state, describeRelation(l.state, relation)[0])
	}
	for _, column := range columns {
		if used := findUserType(l.state, getColumnTypeOID(l.state, column)); used != nil {
			l.add(address, getAddress(used), normalDependency)
		}
	}
	switch {
	case relation.Sequence != nil && relation.Sequence.OwnerID != 0:
		owner, kind := l.state.Snapshot().LookupID(relation.Sequence.OwnerID), ownedDependency
		ordinal := slices.IndexFunc(owner.Table.Columns, func(column schema.Column) bool { return column.ID == relation.Sequence.OwnerColumnID })
		if owner.Table.Columns[ordinal].Identity != schema.IdentityNone {
			kind = internalDependency
		}
		l.add(address, objectAddress{"pg_class", getOID(owner), owner.Table.GetAttributeNumber(ordinal)}, kind)
	case relation.View != nil:
		l.addView(relation, all)
	case relation.Table != nil:
		l.addTable(describeRelation(l.state, relation))
	case relation.UserType != nil && relation.UserType.IsDomain:
		table := relation.UserType.ToTable()
		l.addNames(address)(planner.ListRelationsInDefault(l.state.Names(), table.Columns[0]))
		l.addConstraints(address, class{oid: address.oid, table: table})
	}
}

// listViewRules serves pg_rewrite. The rule of a view has the view's object ID.
func listViewRules(state State) (rows []row, err error) {
	for _, relation := range listVisibleRelations(state) {
		if relation.View != nil {
			rows = append(rows, row{"oid": getOID(relation), "ev_class": getOID(relation)})
		}
	}
	return rows, nil
}

// addView gives the dependencies of the query to the view's rule. pg_dump can then create the view with its columns, and the query after a primary key.
func (l *dependencyList) addView(view *catalog.Relation, all []*catalog.Relation) {
	rule := objectAddress{catalogName: "pg_rewrite", oid: getOID(view)}
	l.add(rule, getAddress(view), internalDependency)
	l.addNames(rule)(planner.ListRelationsInView(l.state.Names(), view.View.Query))
	for _, used := range all {
		if used.HasColumns() && slices.Contains(view.View.Dependencies, used.FormatName()) {
			l.add(rule, getAddress(used), normalDependency)
		}
	}
	grouped, _ := planner.ListGroupedTablesInView(l.state.Names(), view.View.Query) // As in addNames.
	for _, name := range grouped {
		for _, index := range describeRelation(l.state, l.state.Snapshot().Lookup(name.Schema, name.Name))[1:] {
			if index.index.Origin == schema.OriginPrimaryKey {
				l.add(rule, getDeclaringAddress(index), normalDependency)
			}
		}
	}
}

// getDeclaringAddress returns the constraint of an index, or else the index.
func getDeclaringAddress(index class) objectAddress {
	if index.index.Origin == schema.OriginPrimaryKey || index.index.Origin == schema.OriginUniqueConstraint {
		return objectAddress{catalogName: "pg_constraint", oid: index.oid + 1}
	}
	return index.getAddress()
}

func (c *class) getAddress() objectAddress { return objectAddress{catalogName: "pg_class", oid: c.oid} }

// addTable takes the result of describeRelation.
func (l *dependencyList) addTable(classes []class) {
	table, address := classes[0], classes[0].getAddress()
	if parent, isPartition := findParent(l.state, table); isPartition {
		l.add(address, parent.getAddress(), ownedDependency)
	}
	for i, column := range slices.DeleteFunc(slices.Clone(table.columns), func(column schema.Column) bool { return getVisibleDefault(column) == "" }) {
		defaultAddress := objectAddress{catalogName: "pg_attrdef", oid: getDefaultOID(table, i)}
		l.add(defaultAddress, objectAddress{address.catalogName, address.oid, column.ID}, ownedDependency)
		l.addNames(defaultAddress)(planner.ListRelationsInDefault(l.state.Names(), column))
	}
	for _, index := range classes[1:] {
		if declaring := getDeclaringAddress(index); declaring == index.getAddress() {
			l.add(declaring, address, ownedDependency)
		} else {
			l.add(index.getAddress(), declaring, internalDependency)
		}
		if parent, isPartition := findParent(l.state, index); isPartition {
			l.add(getDeclaringAddress(index), getDeclaringAddress(parent), partitionDependency)
		}
	}
	l.addConstraints(address, table)
}

// addConstraints takes the address and the class of a table, or of the table form of a domain.
func (l *dependencyList) addConstraints(owner objectAddress, table class) {
	for _, described := range listConstraints(l.state, table) {
		address := objectAddress{catalogName: "pg_constraint", oid: described.oid}
		l.add(address, owner, ownedDependency)
		if key := described.foreignKey; key != nil {
			l.add(address, getAddress(key.Parent), normalDependency)
			if index := findReferencedIndex(l.state, key); index.oid != 0 {
				l.add(address, index.getAddress(), normalDependency)
			}
		} else if described.index == nil {
			l.addNames(address)(planner.ListRelationsInCheck(l.state.Names(), table.table, schema.Check{Expression: described.argument}))
		}
	}
}

func (l *dependencyList) addPublication(published *catalog.Relation) {
	address := objectAddress{catalogName: "pg_publication", oid: getOID(published)}
	addMembers := func(catalogName string, rows []row, memberCatalogName, memberColumn string) {
		for _, values := range rows {
			entry := objectAddress{catalogName: catalogName, oid: values["oid"].(int64)}
			l.add(entry, address, ownedDependency)
			l.add(entry, objectAddress{catalogName: memberCatalogName, oid: values[memberColumn].(int64)}, ownedDependency)
		}
	}
	addMembers("pg_publication_rel", describePublishedTables(l.state, published), "pg_class", "prrelid")
	addMembers("pg_publication_namespace", describePublishedSchemas(l.state, published), "pg_namespace", "pnnspid")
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
		if relation.Publication != nil {
			list.addPublication(relation)
		} else if state.SearchPath().CanSee(relation.Schema) && relation.Namespace == nil {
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
