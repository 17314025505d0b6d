package ddl

import (
	"context"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func (e *Executor) renameIndex(ctx context.Context, statement *pg.RenameStmt) error {
	owner, err := e.lookupIndexOwner(statement.Relation, statement.MissingOk)
	if sqlerror.GetCode(err) == sqlerror.UndefinedObject {
		return sqlerror.New(sqlerror.UndefinedTable, "relation %q does not exist", statement.Relation.Relname)
	} else if owner == nil {
		return err
	}
	return e.editTable(ctx, owner, false, func(builder *tableBuilder) error {
		return builder.renameIndex(statement.Relation.Relname, statement.Newname)
	})
}

// renameIndex also renames the constraint of the index.
func (b *tableBuilder) renameIndex(oldName, newName string) error {
	if _, err := b.checkNewName(b.relation.Schema, newName, false); err != nil {
		return err
	}
	position := slices.IndexFunc(b.table.Indexes, func(index schema.Index) bool { return index.Name == oldName })
	if position < 0 || b.table.Indexes[position].IsConstraintNamed(oldName) {
		if err := b.checkNewConstraintName(newName); err != nil {
			return err
		}
		b.moveComment("constraint", oldName, newName)
	}
	if b.moveComment("index", oldName, newName); position < 0 {
		b.table.PrimaryKeyName = newName
	} else {
		b.table.Indexes[position].Name = newName
	}
	return nil
}

func (b *tableBuilder) renameConstraint(oldName, newName string) error {
	position := slices.IndexFunc(b.table.Checks, func(check schema.Check) bool { return check.Name == oldName })
	switch {
	case !hasConstraint(b.table, oldName):
		return sqlerror.New(sqlerror.UndefinedObject, "constraint %q for table %q does not exist", oldName, b.table.Name)
	case position < 0 && b.table.FindForeignKey(oldName) < 0:
		return b.renameIndex(oldName, newName)
	case position >= 0 && b.table.Checks[position].IsValidating:
		return sqlerror.Unsupported("renaming the constraint %q while it is being validated", oldName)
	}
	if err := b.checkNewConstraintName(newName); err != nil {
		return err
	}
	b.moveComment("constraint", oldName, newName)
	if position < 0 {
		b.table.ForeignKeys[b.table.FindForeignKey(oldName)].Name = newName
		return nil
	}
	b.table.Checks[position].Name = newName
	b.previous = b.table.Clone() // The expression is stored SQL, under any name.
	return nil
}

func (b *tableBuilder) checkNewConstraintName(name string) error {
	if hasConstraint(b.table, name) {
		return sqlerror.New(sqlerror.DuplicateObject, "constraint %q for relation %q already exists", name, b.table.Name)
	}
	return nil
}

// moveComment leaves the old entry to removeOrphanedComments.
func (b *tableBuilder) moveComment(kindName, oldName, newName string) {
	if text := b.relation.Comments[catalog.FormatPartKey(kindName, oldName)]; text != "" {
		b.relation.Comments = maps.Clone(b.relation.Comments)
		b.relation.Comments[catalog.FormatPartKey(kindName, newName)] = text
	}
}
