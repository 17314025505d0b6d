package ddl

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// changeTable stores the table that change builds from the named one, if that exists.
func (e *Executor) changeTable(ctx context.Context, name *pg.RangeVar, isOptional, cascade bool, change func(*tableBuilder) error) error {
	relation, err := e.lookupOwned(name, "table", isOptional)
	if relation == nil {
		return err
	}
	return e.editTable(ctx, relation, cascade, change)
}

// editTable stores the table that change builds from relation.
func (e *Executor) editTable(ctx context.Context, relation *catalog.Relation, cascade bool, change func(*tableBuilder) error) error {
	builder, err := e.beginChange(ctx, relation)
	if err != nil {
		return err
	}
	ownedSequences := e.listOwnedSequences(relation.ID)
	if err := change(builder); err != nil {
		return err
	}
	if err := builder.finish(); err != nil {
		return err
	}
	if err := e.checkDependentViews(relation.FormatName(), cascade); err != nil {
		return err
	}
	return e.checkSequenceDependents(ctx, ownedSequences, cascade)
}

func (e *Executor) alterTable(ctx context.Context, statement *pg.AlterTableStmt) error {
	commands := slices.Clone(statement.Cmds)
	slices.SortStableFunc(commands, func(a, b *pg.Node) int { return getPass(a.GetAlterTableCmd()) - getPass(b.GetAlterTableCmd()) })
	for _, node := range commands {
		command := node.GetAlterTableCmd()
		var err error
		switch kindName := strings.ToLower(formatEnum(statement.Objtype.String(), "OBJECT_")); {
		case command.Subtype == pg.AlterTableType_AT_ChangeOwner && slices.Contains([]string{"table", "view", "sequence"}, kindName):
			// ALTER TABLE accepts any kind.
			var relation *catalog.Relation
			if relation, err = e.lookupOwned(statement.Relation, strings.TrimPrefix(kindName, "table"), statement.MissingOk); relation != nil {
				err = e.changeOwner(relation, command.Newowner)
			}
		case kindName != "table":
			err = sqlerror.Unsupported("ALTER %s", strings.ToUpper(kindName))
		default:
			err = e.changeTable(ctx, statement.Relation, statement.MissingOk, command.Behavior == pg.DropBehavior_DROP_CASCADE,
				func(builder *tableBuilder) error { return builder.applyCommand(ctx, command) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getPass orders the commands of one ALTER TABLE as PostgreSQL does: removals, changes of types, new columns, and then the others.
func getPass(command *pg.AlterTableCmd) int {
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull:
		return 0
	case pg.AlterTableType_AT_AlterColumnType:
		return 1
	case pg.AlterTableType_AT_AddColumn:
		return 2
	}
	if command.Subtype == pg.AlterTableType_AT_ColumnDefault && command.Def == nil {
		return 0
	}
	return 3
}

// IsReversible reports whether all that node changes can be removed again if its online build fails.
// A new column cannot: other transactions may have written to it.
func IsReversible(node *pg.Node) bool {
	return !slices.ContainsFunc(node.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool {
		action := command.GetAlterTableCmd().Subtype
		return action != pg.AlterTableType_AT_AddConstraint && action != pg.AlterTableType_AT_SetNotNull
	})
}

func (b *tableBuilder) applyCommand(ctx context.Context, command *pg.AlterTableCmd) error {
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return b.addColumnToRows(ctx, command.Def.GetColumnDef(), command.MissingOk)
	case pg.AlterTableType_AT_AddConstraint:
		constraint := command.Def.GetConstraint()
		return b.addConstraint(ctx, constraint, parser.ListNames(constraint.Keys))
	case pg.AlterTableType_AT_AddIdentity:
		return b.addIdentity(ctx, command.Name, command.Def.GetConstraint())
	case pg.AlterTableType_AT_AlterColumnType:
		return b.widenColumn(command.Name, command.Def.GetColumnDef())
	case pg.AlterTableType_AT_DropConstraint:
		return b.dropConstraint(command.Name, command.MissingOk)
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull:
		ordinal, err := b.findColumn(command.Name)
		if err != nil {
			return b.skipOrFail(command.MissingOk, err)
		}
		return b.alterColumn(command, ordinal)
	default:
		return sqlerror.Unsupported("the ALTER TABLE action %s", strings.TrimPrefix(command.Subtype.String(), "AT_"))
	}
}

func (b *tableBuilder) alterColumn(command *pg.AlterTableCmd, ordinal int) (err error) {
	column := &b.table.Columns[ordinal]
	switch {
	case command.Subtype == pg.AlterTableType_AT_SetNotNull:
		b.setNotNull(ordinal)
	case command.Subtype != pg.AlterTableType_AT_ColumnDefault && b.table.IsKeyColumn(ordinal), column.IsHidden:
		return sqlerror.Unsupported("changing the primary key column %q", column.Name)
	case command.Subtype == pg.AlterTableType_AT_DropColumn:
		return b.dropColumn(ordinal)
	case column.Identity != schema.IdentityNone:
		return sqlerror.New(sqlerror.SyntaxError, "column %q of relation %q is an identity column", column.Name, b.table.Name)
	case command.Subtype == pg.AlterTableType_AT_DropNotNull:
		if slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool {
			return index.Origin == schema.OriginPrimaryKey && slices.Contains(index.Columns, ordinal)
		}) {
			return sqlerror.New(sqlerror.InvalidTableDefinition, "column %q is in a primary key", column.Name)
		}
		column.NotNull = false
	case column.Generated != "":
		return sqlerror.New(sqlerror.SyntaxError, "column %q of relation %q is a generated column", column.Name, b.table.Name)
	case command.Def == nil:
		column.Default = ""
	default:
		column.Default, err = b.excerpter.ExtractExpression(command.Def)
		if column.Domain != nil {
			column.Domain = &schema.DomainUse{Name: column.Domain.Name, InheritsNotNull: column.Domain.InheritsNotNull}
		}
	}
	if err == nil && column.Domain != nil {
		_, err = b.inheritFromDomain(column, b.findDomain(column.Domain.Name))
	}
	return err
}

// widenColumn changes the type of a column to one that has all of its values, in the same stored form.
func (b *tableBuilder) widenColumn(name string, definition *pg.ColumnDef) error {
	ordinal, findErr := b.findColumn(name)
	if findErr != nil {
		return findErr
	}
	declared, err := planner.BindColumnType(b.Catalog, definition.TypeName)
	if err != nil {
		return err
	}
	column, target := &b.table.Columns[ordinal], declared.Type
	if declared.IsDomain || column.Domain != nil {
		return sqlerror.Unsupported("changing the type of a column from or to a domain")
	}
	if definition.RawDefault != nil || definition.CollClause != nil || !isWidening(column.Type, target) {
		return sqlerror.Unsupported("changing a column from %s to %s, or with USING or COLLATE,", column.Type, target).
			WithHint("A type can only be widened. Add a column, fill it, and drop the old one.")
	}
	if computed, err := planner.BindComputedValues(b.table); err != nil || computed.ReadsColumn(ordinal) {
		return cmp.Or(err, error(sqlerror.Unsupported("changing the type of a column that an index expression or a generated column uses")))
	}
	column.Type = target
	return nil
}

func isWidening(source, target types.Type) bool {
	isText := func(t types.Type) bool {
		return !t.IsArray && (t.Kind == types.KindText || t.Kind == types.KindVarchar)
	}
	sourcePrecision, sourceScale, hasSourcePrecision := source.PrecisionAndScale()
	targetPrecision, targetScale, hasTargetPrecision := target.PrecisionAndScale()
	switch {
	case isText(source) && isText(target):
		return target.MaxLength() <= 0 || source.MaxLength() > 0 && source.MaxLength() <= target.MaxLength()
	case source.IsInteger() && target.IsInteger():
		return source.Size() <= target.Size()
	case source.IsArray || target.IsArray:
		return source == target
	case hasSourcePrecision && hasTargetPrecision:
		return sourceScale == targetScale && sourcePrecision <= targetPrecision
	default:
		return source == target
	}
}

// addColumnToRows adds a column whose value in the existing rows is its default, evaluated once.
func (b *tableBuilder) addColumnToRows(ctx context.Context, definition *pg.ColumnDef, ifNotExists bool) error {
	if b.hasColumn(definition.Colname) {
		return b.skipOrFail(ifNotExists, b.newColumnExistsError(definition.Colname))
	}
	if err := b.addColumn(ctx, definition); err != nil {
		return err
	}
	ordinal := len(b.table.Columns) - 1
	column := &b.table.Columns[ordinal]
	// The default is read with the settings of this session. A check may refer to a column that is added later.
	withoutChecks := *b.table
	withoutChecks.Checks = nil
	if err := planner.NormalizeTable(b.Catalog, b.Environment, &withoutChecks, b.previous); err != nil {
		return err
	}
	defaultValue, err := planner.BindDefault(b.Catalog, b.table, ordinal)
	if err != nil {
		return err
	}
	if defaultValue.IsVolatile() {
		return sqlerror.Unsupported("ADD COLUMN with a volatile default or a sequence")
	}
	if column.MissingValue, err = defaultValue.Evaluate(b.Environment, nil); err != nil {
		return err
	}
	if column.NotNull && column.MissingValue.IsNull() {
		domain := column.Domain
		column.NotNull = false
		b.setNotNull(ordinal)
		column.Domain = domain
	}
	return nil
}

func (b *tableBuilder) newColumnExistsError(name string) *sqlerror.Error {
	return sqlerror.New(sqlerror.DuplicateColumn, "column %q of relation %q already exists", name, b.table.Name)
}

// dropColumn also drops the column's constraints, indexes and sequence.
func (b *tableBuilder) dropColumn(ordinal int) error {
	checks, err := planner.BindChecks(b.Catalog, b.table)
	if err != nil {
		return err
	}
	computed, err := planner.BindComputedValues(b.table)
	if err != nil {
		return err
	}
	if computed.IsGeneratedFrom(ordinal) {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop column %q because a generated column uses it", b.table.Columns[ordinal].Name)
	}
	for i, index := range slices.Clone(b.table.Indexes) {
		if index.StoresColumn(ordinal) || computed.Indexes[i].ReadsColumn(ordinal) {
			b.removeIndex(index.Name)
		}
	}
	for i, check := range slices.Backward(checks) {
		if slices.Contains(check.Condition.Columns(), ordinal) {
			b.removeComments(check.Name)
			b.table.Checks = slices.Delete(b.table.Checks, i, i+1)
		}
	}
	for _, owned := range b.listOwnedSequences(b.relation.ID) {
		if owned.Sequence.OwnerColumnID == b.table.Columns[ordinal].ID {
			if err := b.Editor.Drop(owned); err != nil {
				return err
			}
		}
	}
	b.table.Columns = slices.Delete(b.table.Columns, ordinal, ordinal+1)
	shiftOrdinals(b.table.PrimaryKey, ordinal)
	for _, index := range b.table.Indexes {
		shiftOrdinals(index.Columns, ordinal)
		shiftOrdinals(index.Included, ordinal)
	}
	return nil
}

func shiftOrdinals(ordinals []int, droppedOrdinal int) {
	for i := range ordinals {
		if ordinals[i] > droppedOrdinal {
			ordinals[i]--
		}
	}
}

func (b *tableBuilder) removeCheck(name string) {
	b.removeComments(name)
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(check schema.Check) bool { return check.Name == name && !check.IsFromDomain })
}

func (b *tableBuilder) dropConstraint(name string, ifExists bool) error {
	if name == b.table.PrimaryKeyName {
		return sqlerror.Unsupported("dropping a primary key")
	}
	if !b.hasConstraint(name) {
		return b.skipOrFail(ifExists, sqlerror.New(sqlerror.UndefinedObject, "constraint %q of relation %q does not exist", name, b.table.Name))
	}
	b.removeCheck(name)
	b.removeIndex(name)
	return nil
}

func (e *Executor) rename(ctx context.Context, statement *pg.RenameStmt) error {
	switch statement.RenameType {
	case pg.ObjectType_OBJECT_TABLE:
		return e.changeTable(ctx, statement.Relation, statement.MissingOk, false, func(builder *tableBuilder) error {
			return builder.renameTable(statement.Newname)
		})
	case pg.ObjectType_OBJECT_COLUMN:
		return e.changeTable(ctx, statement.Relation, statement.MissingOk, false, func(builder *tableBuilder) error {
			return builder.renameColumn(statement.Subname, statement.Newname)
		})
	default:
		return sqlerror.Unsupported("RENAME for the object type %s", formatEnum(statement.RenameType.String(), "OBJECT_"))
	}
}

func (b *tableBuilder) renameTable(newName string) (err error) {
	b.relation.Name, b.table.Name = newName, newName
	for _, text := range b.table.ListRowExpressions() {
		if *text, err = parser.RemoveColumnQualifiers(*text); err != nil {
			return err
		}
	}
	b.previous.Checks = slices.Clone(b.table.Checks) // They remain stored SQL, which this session's settings do not affect.
	_, err = b.checkNewName(b.relation.Schema, newName, false)
	return err
}

func (b *tableBuilder) renameColumn(oldName, newName string) error {
	ordinal, err := b.findColumn(oldName)
	if err != nil {
		return err
	}
	if b.hasColumn(newName) {
		return b.newColumnExistsError(newName)
	}
	b.table.Columns[ordinal].Name = newName
	if _, err := planner.BindComputedValues(b.table); err != nil {
		return sqlerror.Unsupported("renaming a column that an index expression or a generated column uses")
	}
	if _, err := planner.BindChecks(b.Catalog, b.table); err != nil {
		return sqlerror.Unsupported("renaming a column that a CHECK constraint uses")
	}
	return nil
}
