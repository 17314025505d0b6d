package system

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
)

// The schemas.
const (
	catalogSchema     = "pg_catalog"
	informationSchema = "information_schema"
	clusterSchema     = "tessel"
	// UserSchema holds every stored relation.
	UserSchema = "public"
)

// Object IDs. Those that PostgreSQL fixes have its values.
const (
	databaseOID         = 5
	heapOID             = 2
	btreeOID            = 403
	firstSystemTableOID = 12_000
)

var schemaOIDs = map[string]int64{catalogSchema: 11, UserSchema: 2200, informationSchema: 11_000, clusterSchema: 11_001}

// The object ID of a stored relation is its ID shifted left. The low bits number its parts.
const (
	partBits       = catalog.OIDPartBits
	defaultPart    = 1
	firstCheckPart = 2
	// Each index has two parts: itself and its constraint.
	firstIndexPart = firstCheckPart + ddl.MaxCheckCount
)

func getOID(relation *catalog.Relation) int64 { return int64(relation.ID) << partBits }

// GetRelationOID returns the pg_class.oid of relation.
func GetRelationOID(relation *catalog.Relation) uint32 { return uint32(getOID(relation)) }

// findOwner returns the stored relation that the object with the ID oid is or belongs to, or nil.
func findOwner(state State, oid int64) *catalog.Relation {
	return state.Snapshot().LookupID(keys.TableID(oid >> partBits))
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
}

func listClasses(state State) []class {
	var classes []class
	for _, table := range state.Registry().tables {
		classes = append(classes, describeVirtualTable(table))
	}
	for _, relation := range state.Snapshot().ListRelations() {
		classes = append(classes, describeRelation(state, relation)...)
	}
	return classes
}

// findClass returns the class with the object ID oid.
func findClass(state State, oid int64) (class, bool) {
	if index := oid - firstSystemTableOID; index >= 0 && index < int64(len(state.Registry().tables)) {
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

func (c *class) isVisible() bool { return c.schemaName == UserSchema || c.schemaName == catalogSchema }

func describeVirtualTable(table *Table) class {
	described := class{oid: int64(table.OID), schemaName: table.Schema, name: table.Name, kind: "v"}
	for _, column := range table.Columns {
		described.addColumn(schema.Column{Name: column.Name, Type: column.Type})
	}
	return described
}

// describeRelation returns the class of relation, followed by those of its indexes.
func describeRelation(state State, relation *catalog.Relation) []class {
	table := ddl.GetBuiltTable(state.Snapshot(), relation)
	described := class{oid: getOID(relation), schemaName: UserSchema, name: relation.Name, kind: "S", table: table}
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
		described := class{oid: owner.oid + firstIndexPart + 2*int64(index.Number-firstNumber), schemaName: UserSchema, name: index.Name, kind: "i", table: table, index: &index}
		for _, ordinal := range index.Columns {
			described.addColumn(schema.Column{Name: table.Columns[ordinal].Name, Type: table.Columns[ordinal].Type})
		}
		classes = append(classes, described)
	}
	return classes
}

// listTables returns the classes of the stored tables.
func listTables(state State) []class {
	return slices.DeleteFunc(listClasses(state), func(candidate class) bool { return candidate.kind != "r" })
}

// resolveRelationName returns the object ID of a relation whose name is written as in SQL.
func resolveRelationName(state State, text string) (int64, error) {
	if relation := state.Snapshot().Lookup(text); relation != nil && text == strings.ToLower(text) {
		// nextval takes this path for every row.
		return getOID(relation), nil
	}
	names, err := parser.ParseQualifiedName(text)
	if err != nil {
		return 0, err
	}
	name := names[len(names)-1]
	for _, candidate := range listClasses(state) {
		if candidate.name == name && ((len(names) == 1 && candidate.isVisible()) || (len(names) == 2 && candidate.schemaName == names[0])) {
			return candidate.oid, nil
		}
	}
	return 0, sqlerror.New(sqlerror.UndefinedTable, "relation %q does not exist", strings.Join(names, "."))
}

func formatKeyColumns(index class) string {
	names := make([]string, len(index.columns))
	for i, column := range index.columns {
		names[i] = expr.QuoteIdentifier(column.Name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

func formatIndexDefinition(index class) string {
	command := "CREATE INDEX "
	if index.index.IsUnique {
		command = "CREATE UNIQUE INDEX "
	}
	return command + expr.QuoteIdentifier(index.name) + " ON public." + expr.QuoteIdentifier(index.table.Name) + " USING btree " + formatKeyColumns(index)
}

// constraint is a primary key, a unique constraint or a CHECK.
type constraint struct {
	oid  int64
	name string
	// keywords is PRIMARY KEY, UNIQUE or CHECK. argument follows it in the definition.
	keywords, argument string
	isValid            bool
	// index is set except for a CHECK.
	index *class
}

func listConstraints(table class) (constraints []constraint) {
	for _, index := range listIndexes(table) {
		keywords := map[schema.IndexOrigin]string{schema.OriginPrimaryKey: "PRIMARY KEY", schema.OriginUniqueConstraint: "UNIQUE"}[index.index.Origin]
		if keywords != "" {
			constraints = append(constraints, constraint{index.oid + 1, index.name, keywords, formatKeyColumns(index), !index.index.IsBuilding, &index})
		}
	}
	for _, check := range table.table.Checks {
		oid := table.oid + firstCheckPart + int64(check.Number-1)
		constraints = append(constraints, constraint{oid, check.Name, "CHECK", "(" + check.Expression + ")", !check.IsValidating, nil})
	}
	return constraints
}
