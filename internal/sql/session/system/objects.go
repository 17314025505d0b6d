package system

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The schemas.
const (
	catalogSchema     = "pg_catalog"
	informationSchema = "information_schema"
	clusterSchema     = "tessel"
)

// Object IDs. Those that PostgreSQL fixes have its values.
const (
	databaseOID         = 5
	heapOID             = 2
	btreeOID            = 403
	firstSystemTableOID = 12_000
)

// fixedTableOIDs holds the tables of pg_catalog whose object IDs pg_dump has as constants.
var fixedTableOIDs = map[string]uint32{
	"pg_type": 1247, "pg_class": 1259, "pg_attrdef": 2604, "pg_constraint": 2606, "pg_namespace": 2615, "pg_extension": 3079, "pg_collation": 3456,
	"pg_publication": 6104,
}

// SequenceColumns describes the one row of a sequence.
var SequenceColumns = []planner.Column{{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {Name: "is_called", Type: types.Bool}}

func (t *Table) getOID() int64 { return int64(t.OID) }

// The object ID of a stored relation is its ID shifted left. The low bits number its parts.
const (
	partBits       = catalog.OIDPartBits
	firstCheckPart = 2
	// Each index has two parts: itself and its constraint.
	firstIndexPart = firstCheckPart + ddl.MaxCheckCount
)

func getOID(relation *catalog.Relation) int64 { return relation.GetOID() }

// GetRelationOID returns the pg_class.oid of relation.
func GetRelationOID(relation *catalog.Relation) uint32 { return uint32(getOID(relation)) }

// findOwner returns the stored relation that the object with the ID oid is or belongs to, or nil.
func findOwner(state State, oid int64) *catalog.Relation {
	if relation := state.Snapshot().LookupID(keys.TableID(oid >> partBits)); relation != nil && relation.HasColumns() && state.SearchPath().CanSee(relation.Schema) {
		return relation
	}
	return nil
}

// findRelation returns the stored relation with the object ID oid, or nil.
func findRelation(state State, oid int64) *catalog.Relation {
	if relation := findOwner(state, oid); relation != nil && getOID(relation) == oid {
		return relation
	}
	return nil
}

// class is what pg_class lists: a stored relation, an index or a virtual table.
type class struct {
	oid              int64
	schemaName, name string
	// kind is pg_class.relkind.
	kind string
	// columns omits hidden ones. Their IDs are the attribute numbers.
	columns []schema.Column
	// table is set for a stored table and for an index, which also has index.
	table *schema.Table
	index *schema.Index
	// relation is the stored relation that the class is or belongs to, or nil.
	relation *catalog.Relation
}

func listClasses(state State) []class {
	var classes []class
	for _, table := range state.Registry().tables {
		classes = append(classes, describeVirtualTable(table))
	}
	for _, relation := range listVisibleRelations(state) {
		classes = append(classes, describeRelation(state, relation)...)
	}
	return classes
}

// findClass returns the class with the object ID oid.
func findClass(state State, oid int64) (class, bool) {
	if index := slices.IndexFunc(state.Registry().tables, func(table *Table) bool { return table.getOID() == oid }); index >= 0 {
		return describeVirtualTable(state.Registry().tables[index]), true
	}
	if relation := findOwner(state, oid); relation != nil {
		for _, candidate := range describeRelation(state, relation) {
			if candidate.oid == oid {
				return candidate, true
			}
		}
	}
	return class{}, false
}

func (c *class) addColumn(column schema.Column) {
	column.ID = schema.ColumnID(len(c.columns) + 1)
	c.columns = append(c.columns, column)
}

// isVisible reports whether the name of c denotes it without a schema.
func (c *class) isVisible(state State) bool {
	return c.schemaName == catalogSchema || c.relation != nil && state.SearchPath().FindSchema(state.Snapshot(), "", c.name) == c.schemaName
}

func (c *class) getOwnerID() catalog.RoleID {
	if c.relation == nil {
		return catalog.AdministratorID
	}
	return c.relation.Owner
}

func formatQualifiedName(schemaName, name string) string {
	return expr.QuoteIdentifier(schemaName) + "." + expr.QuoteIdentifier(name)
}

// listVisibleRelations omits the temporary relations of other sessions.
func listVisibleRelations(state State) []*catalog.Relation {
	path := state.SearchPath()
	return slices.DeleteFunc(state.Snapshot().ListRelations(), func(relation *catalog.Relation) bool { return !path.CanSee(relation.Schema) })
}

func describeVirtualTable(table *Table) class {
	described := class{oid: table.getOID(), schemaName: table.Schema, name: table.Name, kind: "v"}
	for _, column := range table.Columns {
		if column.Name != planner.TableOIDColumn {
			described.addColumn(schema.Column{Name: column.Name, Type: column.Type})
		}
	}
	return described
}

// describeRelation returns the class of relation, followed by those of its indexes.
func describeRelation(state State, relation *catalog.Relation) []class {
	table := getDisplayedTable(state.Snapshot(), relation)
	described := class{oid: getOID(relation), relation: relation, schemaName: relation.Schema, name: relation.Name, kind: "S", table: table}
	if relation.View != nil {
		described.kind = "v"
		for _, column := range relation.View.Columns {
			described.addColumn(schema.Column{Name: column.Name, Type: column.Type})
		}
	}
	if table == nil {
		return []class{described}
	}
	described.kind = "r"
	for ordinal, column := range table.Columns {
		if column.ID = table.GetAttributeNumber(ordinal); !column.IsHidden {
			described.columns = append(described.columns, column)
		}
	}
	return append([]class{described}, listIndexes(described)...)
}

// listIndexes returns the classes of a stored table's declared primary key and secondary indexes.
func listIndexes(owner class) (classes []class) {
	table, indexes := owner.table, owner.table.Indexes
	firstNumber := schema.ObjectNumber(1)
	if table.PrimaryKeyName != "" {
		primaryKey := schema.Index{Name: table.PrimaryKeyName, IsUnique: true, Columns: table.PrimaryKey, Origin: schema.OriginPrimaryKey}
		indexes, firstNumber = append([]schema.Index{primaryKey}, indexes...), primaryKey.Number
	}
	for _, index := range indexes {
		if index.IsReferencedKey() {
			continue
		}
		described := class{oid: owner.oid + firstIndexPart + 2*int64(index.Number-firstNumber), relation: owner.relation, schemaName: owner.schemaName, name: index.Name, kind: "i", table: table, index: &index}
		for _, ordinal := range slices.Concat(index.Columns, index.Included) {
			described.addColumn(table.GetIndexColumn(&index, ordinal))
		}
		classes = append(classes, described)
	}
	return classes
}

// listTables returns the classes of the stored tables.
func listTables(state State) []class {
	tables := slices.DeleteFunc(listClasses(state), func(candidate class) bool { return candidate.kind != "r" })
	for i, table := range tables {
		tables[i] = describeRelation(state, qualifyTable(state, table.relation))[0]
	}
	return tables
}

// qualifyTable returns a table with expressions that the session can resolve. One that no longer binds stays as it is stored.
func qualifyTable(state State, relation *catalog.Relation) *catalog.Relation {
	if needsQualifiedNames(state) {
		if table, err := planner.QualifyTable(state.Names(), relation.Table); err == nil {
			qualified := *relation
			qualified.Table = table
			return &qualified
		}
	}
	return relation
}

// resolveRelationName returns the object ID of a relation whose name is written as in SQL.
func resolveRelationName(state State, text string) (oid int64, err error) {
	// nextval takes this path for every row.
	names := strings.Split(text, ".")
	if strings.Trim(text, "abcdefghijklmnopqrstuvwxyz0123456789_.") != "" || slices.Contains(names, "") {
		if names, err = parser.ParseQualifiedName(text); err != nil {
			return 0, err
		}
	}
	if schemaName, name := strings.Join(names[:len(names)-1], "."), names[len(names)-1]; len(names) <= 2 {
		if table := state.Registry().LookupTable(schemaName, name); table != nil {
			return table.getOID(), nil
		}
		snapshot := state.Snapshot()
		schemaName = state.SearchPath().FindSchema(snapshot, schemaName, name)
		if relation := snapshot.Lookup(schemaName, name); relation != nil && relation.HasColumns() {
			return getOID(relation), nil
		}
		if owner := snapshot.FindIndexOwner(schemaName, name); owner != nil {
			classes := describeRelation(state, owner)
			return classes[slices.IndexFunc(classes, func(candidate class) bool { return candidate.name == name })].oid, nil
		}
	}
	return 0, sqlerror.New(sqlerror.UndefinedTable, "relation %q does not exist", strings.Join(names, "."))
}

func formatKeyColumns(index class) string {
	names := make([]string, len(index.columns))
	for i := range names {
		names[i] = formatIndexColumn(index, i)
	}
	keyCount := len(index.index.Columns)
	text := "(" + strings.Join(names[:keyCount], ", ") + ")"
	if keyCount < len(names) {
		text += " INCLUDE (" + strings.Join(names[keyCount:], ", ") + ")"
	}
	return text
}

func formatIndexColumn(index class, position int) string {
	if position < len(index.index.Columns) && index.index.Columns[position] < 0 {
		return "(" + index.columns[position].Name + ")"
	}
	return expr.QuoteIdentifier(index.columns[position].Name)
}

func formatIndexDefinition(index class) string {
	command := "CREATE INDEX "
	if index.index.IsUnique {
		command = "CREATE UNIQUE INDEX "
	}
	if command += expr.QuoteIdentifier(index.name) + " ON "; index.isPartitioned() {
		command += "ONLY "
	}
	command += formatQualifiedName(index.schemaName, index.table.Name) + " USING btree " + formatKeyColumns(index)
	if index.index.Predicate != "" {
		command += " WHERE (" + index.index.Predicate + ")"
	}
	return command
}

// constraint is a primary key, a unique constraint, a CHECK or a foreign key.
type constraint struct {
	oid  int64
	name string
	// keywords is PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY. argument follows it in the definition.
	keywords, argument string
	isValid            bool
	// index is set for a primary key and a unique constraint.
	index      *class
	foreignKey *catalog.ForeignKey
}

func listConstraints(state State, table class) (constraints []constraint) {
	for _, index := range listIndexes(table) {
		keywords := map[schema.IndexOrigin]string{schema.OriginPrimaryKey: "PRIMARY KEY", schema.OriginUniqueConstraint: "UNIQUE"}[index.index.Origin]
		if keywords != "" {
			constraints = append(constraints, constraint{index.oid + 1, index.name, keywords, formatKeyColumns(index), !index.index.IsBuilding, &index, nil})
		}
	}
	for _, check := range table.table.Checks {
		oid := table.oid + firstCheckPart + int64(check.Number-1)
		constraints = append(constraints, constraint{oid, check.Name, "CHECK", "(" + check.Expression + ")", !check.IsValidating, nil, nil})
	}
	for _, stored := range table.table.ForeignKeys {
		key := state.Snapshot().FindForeignKey(table.relation.ID, stored.Name)
		constraints = append(constraints, constraint{table.oid + firstCheckPart + int64(key.Number-1), key.Name, "FOREIGN KEY", formatForeignKey(state, key), !key.IsNotValid, nil, key})
	}
	return constraints
}

// isUnfinishedCheck reports whether c is a CHECK whose build has not succeeded, and so must not reach a dump.
func (c constraint) isUnfinishedCheck() bool { return c.keywords == "CHECK" && !c.isValid }

// listOrdinals returns the columns of table that c constrains.
func (c constraint) listOrdinals(table *schema.Table) (ordinals []int) {
	if c.index != nil {
		return c.index.index.Columns
	} else if c.foreignKey != nil {
		return c.foreignKey.ChildOrdinals
	}
	node, err := parser.ParseExpression(c.argument)
	if err != nil {
		return nil
	}
	for _, name := range parser.ListColumnNames(node) {
		if ordinal, isFound := table.FindColumn(name); isFound {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}
