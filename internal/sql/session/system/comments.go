package system

import (
	"cmp"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// comment is a row of pg_description.
type comment struct {
	oid int64
	// catalogName is the table that lists the object.
	catalogName  string
	columnNumber int64
	text         string
}

// listComments returns those of relation and of its parts.
func listComments(state State, relation *catalog.Relation) (comments []comment) {
	if len(relation.Comments) == 0 {
		return nil
	}
	add := func(key string, described comment) {
		if described.text = relation.Comments[key]; described.text != "" {
			comments = append(comments, described)
		}
	}
	if relation.Namespace != nil {
		add("", comment{oid: getSchemaOID(state, relation.Name), catalogName: "pg_namespace"})
		return comments
	}
	if relation.UserType != nil {
		add("", comment{oid: getOID(relation), catalogName: "pg_type"})
		return comments
	}
	classes := describeRelation(state, relation)
	add("", comment{oid: classes[0].oid, catalogName: "pg_class"})
	for _, column := range classes[0].columns {
		id := column.ID
		if relation.Table != nil {
			ordinal, _ := relation.Table.FindColumn(column.Name)
			id = relation.Table.Columns[ordinal].ID
		}
		add(catalog.FormatPartKey("column", id), comment{oid: classes[0].oid, catalogName: "pg_class", columnNumber: int64(column.ID)})
	}
	for _, index := range classes[1:] {
		add(catalog.FormatPartKey("index", index.name), comment{oid: index.oid, catalogName: "pg_class"})
	}
	if relation.Table != nil {
		for _, described := range listConstraints(state, classes[0]) {
			// pg_dump writes the comment even of a CHECK that it omits.
			if !described.isUnfinishedCheck() {
				add(catalog.FormatPartKey("constraint", described.name), comment{oid: described.oid, catalogName: "pg_constraint"})
			}
		}
	}
	return comments
}

func defineCommentTables() []*Table {
	return []*Table{defineTable(catalogSchema, "pg_description", `objoid oid, classoid oid, objsubid int4, description text`, func(state State) (rows []row, err error) {
		for _, relation := range slices.Concat(state.Snapshot().ListSchemas(), state.Snapshot().ListUserTypes(), listVisibleRelations(state)) {
			for _, found := range listComments(state, relation) {
				rows = append(rows, row{
					"objoid": found.oid, "classoid": state.Registry().LookupTable(catalogSchema, found.catalogName).getOID(),
					"objsubid": found.columnNumber, "description": found.text,
				})
			}
		}
		return rows, nil
	})}
}

func defineCommentFunctions() []*expr.Function {
	find := func(state State, oid, columnNumber int64) (any, error) {
		relation := cmp.Or(findOwner(state, oid), findTypeOwner(state, oid))
		if relation == nil {
			relation = state.Snapshot().LookupSchema(findSchemaName(state, oid))
		}
		if relation != nil {
			for _, found := range listComments(state, relation) {
				if found.oid == oid && found.columnNumber == columnNumber {
					return found.text, nil
				}
			}
		}
		return nil, nil
	}
	return slices.Concat(
		defineFunctions("obj_description(oid) text; obj_description(oid, name) text",
			func(state State, arguments []types.Datum) (any, error) { return find(state, arguments[0].Int(), 0) }),
		defineFunctions("col_description(oid, int4) text",
			func(state State, arguments []types.Datum) (any, error) {
				return find(state, arguments[0].Int(), arguments[1].Int())
			}))
}
