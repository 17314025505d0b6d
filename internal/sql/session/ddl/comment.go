package ddl

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func (e *Executor) setComment(statement *pg.CommentStmt) error {
	relation, key, err := e.findCommentTarget(statement)
	if err != nil {
		return err
	}
	changed := *relation
	changed.Comments = map[string]string{}
	maps.Copy(changed.Comments, relation.Comments)
	if changed.Comments[key] = statement.Comment; statement.Comment == "" {
		delete(changed.Comments, key)
	}
	return e.Editor.Put(changed)
}

// findCommentTarget returns the relation that holds a comment, and its key in Relation.Comments.
func (e *Executor) findCommentTarget(statement *pg.CommentStmt) (relation *catalog.Relation, key string, err error) {
	kindName, names := strings.ToLower(formatEnum(statement.Objtype.String(), "OBJECT_")), statement.Object.GetList().GetItems()
	switch kindName {
	case "schema":
		relation, err = e.lookupOwnedSchema(statement.Object.GetString_().Sval, false)
	case "table", "view", "sequence":
		relation, err = e.lookupOwned(convertNames(names), kindName, false)
	case "type", "domain":
		relation, err = e.lookupOwnedType(statement.Object.GetTypeName().Names, statement.Objtype, false)
	case "index":
		relation, err = e.lookupIndexOwner(convertNames(names), false)
		key = catalog.FormatPartKey("index", convertNames(names).Relname)
	case "column", "tabconstraint":
		if len(names) < 2 {
			return nil, "", sqlerror.New(sqlerror.SyntaxError, "column name must be qualified")
		}
		if relation, err = e.lookupOwned(convertNames(names[:len(names)-1]), "", false); err == nil {
			key, err = findPartKey(relation, kindName, convertNames(names).Relname)
		}
	default:
		err = sqlerror.Unsupported("COMMENT ON %s", strings.ToUpper(kindName))
	}
	return relation, key, err
}

func findPartKey(relation *catalog.Relation, kindName, name string) (string, error) {
	switch table := relation.Table; {
	case kindName != "column" && table != nil && hasConstraint(table, name):
		return catalog.FormatPartKey("constraint", name), nil
	case kindName != "column":
		return "", sqlerror.New(sqlerror.UndefinedObject, "constraint %q for table %q does not exist", name, relation.Name)
	case table != nil:
		if ordinal, isFound := table.FindColumn(name); isFound {
			return catalog.FormatPartKey("column", table.Columns[ordinal].ID), nil
		}
	case relation.View != nil:
		if index := slices.IndexFunc(relation.View.Columns, func(column catalog.ViewColumn) bool { return column.Name == name }); index >= 0 {
			return catalog.FormatPartKey("column", index+1), nil
		}
	}
	return "", sqlerror.New(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", name, relation.Name)
}

// removeOrphanedComments removes those of the columns, indexes and constraints that the table has lost, which a later one must not inherit.
func (b *tableBuilder) removeOrphanedComments() {
	keys := []string{"", catalog.FormatPartKey("index", b.table.PrimaryKeyName), catalog.FormatPartKey("constraint", b.table.PrimaryKeyName)}
	for _, column := range b.table.Columns {
		keys = append(keys, catalog.FormatPartKey("column", column.ID))
	}
	for _, index := range b.table.Indexes {
		if keys = append(keys, catalog.FormatPartKey("index", index.Name)); index.IsConstraintNamed(index.Name) {
			keys = append(keys, catalog.FormatPartKey("constraint", index.Name))
		}
	}
	for _, check := range b.table.Checks {
		keys = append(keys, catalog.FormatPartKey("constraint", check.Name))
	}
	for _, key := range b.table.ForeignKeys {
		keys = append(keys, catalog.FormatPartKey("constraint", key.Name))
	}
	b.relation.Comments = maps.Clone(b.relation.Comments)
	maps.DeleteFunc(b.relation.Comments, func(key, _ string) bool { return !slices.Contains(keys, key) })
}
