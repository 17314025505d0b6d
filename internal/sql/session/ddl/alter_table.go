package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// changeTable stores the table that change builds from the named one, if that exists.
func (e *Executor) changeTable(ctx context.Context, name *pg.RangeVar, isOptional, cascade bool, change func(*tableBuilder) error) error {
	relation, err := e.lookupOwned(name, "table", isOptional)
	if relation == nil {
		return err
	}
	e.isOnly = !name.Inh
	return e.editTable(ctx, relation, cascade, change)
}

// editTable stores the table that change builds from relation, and changes its partitions likewise.
func (e *Executor) editTable(ctx context.Context, relation *catalog.Relation, cascade bool, change func(*tableBuilder) error) error {
	if err := e.editOneTable(ctx, relation, cascade, change); err != nil {
		return err
	}
	return e.propagateChange(ctx, relation, cascade)
}

func (e *Executor) editOneTable(ctx context.Context, relation *catalog.Relation, cascade bool, change func(*tableBuilder) error) error {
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
	if err := e.checkDependentViews(relation, cascade); err != nil {
		return err
	}
	return e.checkNamedDependents(ctx, append(ownedSequences, relation), cascade)
}

func (e *Executor) alterTable(ctx context.Context, statement *pg.AlterTableStmt) error {
	if first := statement.Cmds[0].GetAlterTableCmd(); len(statement.Cmds) == 1 && first.Subtype == pg.AlterTableType_AT_ChangeOwner {
		return e.changeRelationOwner(statement, first.Newowner)
	} else if first.Subtype == pg.AlterTableType_AT_AttachPartition || first.Subtype == pg.AlterTableType_AT_DetachPartition {
		return e.alterPartitions(ctx, statement, first)
	}
	if statement.Objtype != pg.ObjectType_OBJECT_TABLE {
		return sqlerror.Unsupported("ALTER %s", formatEnum(statement.Objtype.String(), "OBJECT_"))
	}
	earlier := e.Editor.Snapshot()
	commands, change := slices.Clone(statement.Cmds), rowChange{actionCount: len(statement.Cmds)}
	relation := e.Path.Lookup(earlier, statement.Relation.Schemaname, statement.Relation.Relname)
	if relation != nil && relation.Table != nil && !dropsMissingObject(relation.Table, commands) {
		slices.SortStableFunc(commands, func(a, b *pg.Node) int {
			return getPass(a.GetAlterTableCmd()) - getPass(b.GetAlterTableCmd())
		})
	}
	for _, node := range commands {
		command := node.GetAlterTableCmd()
		e.action = tableAction{command, &change}
		err := e.changeTable(ctx, statement.Relation, statement.MissingOk, command.Behavior == pg.DropBehavior_DROP_CASCADE,
			func(builder *tableBuilder) error {
				builder.rowChange, change.previous = &change, relation.Table
				return builder.applyCommand(ctx, command)
			})
		if err != nil {
			return err
		}
	}
	if e.action = (tableAction{}); relation == nil || relation.Table == nil {
		return nil // IF EXISTS has applied.
	} else if err := e.changeRows(ctx, earlier, relation, &change); err != nil || change.needsRewrite {
		return err
	}
	if slices.ContainsFunc(statement.Cmds, isIrreversible) && len(ListNewConstraints(earlier, e.Editor.Snapshot())) > 0 {
		return sqlerror.Unsupported("an ALTER TABLE that both adds a constraint and drops or changes something").
			WithHint("Send the actions as separate statements.")
	}
	if relation.IsPartitioned() && slices.ContainsFunc(commands, setsOptions) {
		return e.createPolicyPartitions(ctx, relation.ID)
	}
	return nil
}

// The actions of an ALTER TABLE run in PostgreSQL's passes.
const (
	dropPass = iota
	changeTypePass
	addColumnPass
	addKeyPass
	lastPass
)

func getPass(command *pg.AlterTableCmd) int {
	switch action := command.Subtype; {
	case action == pg.AlterTableType_AT_AlterColumnType:
		return changeTypePass
	case action == pg.AlterTableType_AT_AddColumn:
		return addColumnPass
	case len(command.Def.GetConstraint().GetKeys()) > 0:
		return addKeyPass
	case action == pg.AlterTableType_AT_SetNotNull || action == pg.AlterTableType_AT_ValidateConstraint || command.Def != nil:
		return lastPass
	default:
		return dropPass
	}
}

// dropsMissingObject reports whether one of commands drops, without IF EXISTS, what table lacks. PostgreSQL refuses
// such a statement. It runs in the written order, so that the drop can refer to an earlier addition and to no later one.
func dropsMissingObject(table *schema.Table, commands []*pg.Node) bool {
	return slices.ContainsFunc(commands, func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		_, hasTarget := table.FindColumn(command.Name)
		if command.Subtype == pg.AlterTableType_AT_DropConstraint {
			hasTarget = hasConstraint(table, command.Name)
		}
		return getPass(command) == dropPass && !hasTarget && !command.MissingOk
	})
}

func setsOptions(command *pg.Node) bool {
	return command.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_SetRelOptions
}

func isIrreversible(command *pg.Node) bool {
	action := command.GetAlterTableCmd().Subtype
	return action != pg.AlterTableType_AT_AddColumn && action != pg.AlterTableType_AT_AddConstraint && action != pg.AlterTableType_AT_SetNotNull &&
		action != pg.AlterTableType_AT_SetRelOptions
}

func (b *tableBuilder) applyCommand(ctx context.Context, command *pg.AlterTableCmd) error {
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return b.addColumnToRows(ctx, command.Def.GetColumnDef(), command.MissingOk)
	case pg.AlterTableType_AT_AddConstraint:
		constraint := command.Def.GetConstraint()
		return b.addConstraint(ctx, constraint, parser.ListNames(constraint.Keys))
	case pg.AlterTableType_AT_AlterColumnType:
		return b.changeColumnType(command.Name, command.Def.GetColumnDef())
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
		return b.setOptions(ctx, command)
	case pg.AlterTableType_AT_ReplicaIdentity:
		return b.setReplicaIdentity(command.Def.GetReplicaIdentityStmt())
	case pg.AlterTableType_AT_AddIdentity:
		return b.addIdentity(ctx, command.Name, command.Def.GetConstraint())
	case pg.AlterTableType_AT_ValidateConstraint:
		return b.validateConstraint(command.Name, b.rowChange.actionCount == 1)
	case pg.AlterTableType_AT_DropConstraint:
		return b.dropConstraint(command.Name, command.MissingOk)
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull:
		ordinal, err := b.findColumn(command.Name)
		if err != nil {
			return b.skipOrFail(command.MissingOk, err)
		}
		return b.alterColumn(command, ordinal)
	// These only tune PostgreSQL's storage and planner.
	case pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetCompression, pg.AlterTableType_AT_SetOptions:
		if _, err := b.findColumn(command.Name); err != nil {
			return err
		}
		return nil
	case pg.AlterTableType_AT_ClusterOn:
		return nil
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
		return b.newIdentityError(ordinal)
	case command.Subtype == pg.AlterTableType_AT_DropNotNull:
		return b.dropNotNull(ordinal)
	case column.Generated != "":
		return sqlerror.New(sqlerror.SyntaxError, "column %q of relation %q is a generated column", column.Name, b.table.Name)
	case command.Def == nil:
		column.Default = ""
	default:
		b.forgetDefault(ordinal)
		column.Default, err = b.excerpter.ExtractExpression(command.Def)
	}
	return err
}

// forgetDefault precedes a new default for the column at ordinal. Its names are those of the session, even if it has the text of the stored one.
func (b *tableBuilder) forgetDefault(ordinal int) {
	b.table.Columns[ordinal].Default, b.previous = "", b.previous.Clone()
	b.previous.Columns[b.previous.FindColumnByID(b.table.Columns[ordinal].ID)].Default = ""
}

func (b *tableBuilder) newIdentityError(ordinal int) error {
	return sqlerror.New(sqlerror.SyntaxError, "column %q of relation %q is an identity column", b.table.Columns[ordinal].Name, b.table.Name)
}

func (b *tableBuilder) dropNotNull(ordinal int) error {
	column := &b.table.Columns[ordinal]
	if slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool {
		return index.Origin == schema.OriginPrimaryKey && slices.Contains(index.Columns, ordinal)
	}) {
		return sqlerror.New(sqlerror.InvalidTableDefinition, "column %q is in a primary key", column.Name)
	}
	column.NotNull = false
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(check schema.Check) bool { return check.NotNullColumnID == column.ID })
	return nil
}

// addColumnToRows adds a column whose value in the existing rows is its default, evaluated once unless it is volatile.
func (b *tableBuilder) addColumnToRows(ctx context.Context, definition *pg.ColumnDef, ifNotExists bool) error {
	if b.hasColumn(definition.Colname) {
		return b.skipOrFail(ifNotExists, b.newColumnExistsError(definition.Colname))
	}
	if err := b.addColumn(ctx, definition); err != nil {
		return err
	}
	ordinal := len(b.table.Columns) - 1
	column := &b.table.Columns[ordinal]
	// The names in the default are those of this session. A check may refer to a column that is added later.
	withoutChecks := *b.table
	withoutChecks.Checks = nil
	if err := planner.NormalizeTable(b.Catalog, b.Environment, &withoutChecks, b.previous); err != nil {
		return err
	}
	defaultValue, err := planner.BindDefault(b.Catalog, b.table, ordinal)
	if err != nil {
		return err
	}
	if err := b.recordNewColumn(ordinal); err != nil {
		return err
	}
	if defaultValue.IsVolatile() {
		b.rowChange.filledIDs = append(b.rowChange.filledIDs, column.ID)
	}
	column.IsAddedWithStableDefault = !defaultValue.IsVolatile() && !defaultValue.IsRepeatable()
	if defaultValue.IsVolatile() || column.Generated != "" || column.Domain.HasConstraints() {
		b.rowChange.needsRewrite = true
		return nil
	}
	if column.MissingValue, err = defaultValue.Evaluate(b.Environment, nil); err != nil {
		return err
	}
	if column.NotNull && column.MissingValue.IsNull() {
		column.NotNull = false
		b.setNotNull(ordinal)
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
	for _, check := range checks {
		if check.Domain == nil && slices.Contains(check.Condition.Columns(), ordinal) {
			b.removeCheck(check.Name)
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
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(check schema.Check) bool { return check.Name == name })
}

func (b *tableBuilder) dropConstraint(name string, ifExists bool) error {
	if name == b.table.PrimaryKeyName {
		b.table.PrimaryKey, b.table.PrimaryKeyName, b.rowChange.needsRewrite = nil, "", true // finish adds a hidden key.
		return nil
	}
	if !hasConstraint(b.table, name) {
		return b.skipOrFail(ifExists, sqlerror.New(sqlerror.UndefinedObject, "constraint %q of relation %q does not exist", name, b.table.Name))
	}
	b.removeCheck(name)
	b.removeForeignKey(name)
	b.table.Indexes = slices.DeleteFunc(b.table.Indexes, func(index schema.Index) bool { return index.IsConstraintNamed(name) })
	return nil
}

func (e *Executor) rename(ctx context.Context, statement *pg.RenameStmt) error {
	previous := e.Editor.Snapshot()
	if err := e.renameObject(ctx, statement); err != nil {
		return err
	}
	return e.followRenames(ctx, previous)
}

func (e *Executor) renameObject(ctx context.Context, statement *pg.RenameStmt) error {
	switch statement.RenameType {
	case pg.ObjectType_OBJECT_TABLE:
		return e.changeTable(ctx, statement.Relation, statement.MissingOk, false, func(builder *tableBuilder) error {
			builder.relation.Name, builder.table.Name = statement.Newname, statement.Newname
			_, err := e.checkNewName(builder.relation.Schema, statement.Newname, false)
			for _, text := range builder.table.ListRowExpressions() {
				if err == nil {
					*text, err = parser.RemoveQualifiers(*text)
				}
			}
			return err
		})
	case pg.ObjectType_OBJECT_COLUMN:
		return e.changeTable(ctx, statement.Relation, statement.MissingOk, false, func(builder *tableBuilder) error {
			return builder.renameColumn(statement.Subname, statement.Newname)
		})
	case pg.ObjectType_OBJECT_INDEX:
		return e.renameIndex(ctx, statement)
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		return e.changeTable(ctx, statement.Relation, statement.MissingOk, false, func(builder *tableBuilder) error {
			return builder.renameConstraint(statement.Subname, statement.Newname)
		})
	case pg.ObjectType_OBJECT_PUBLICATION:
		return e.renamePublication(statement)
	case pg.ObjectType_OBJECT_TYPE:
		return e.renameEnum(ctx, statement)
	default:
		return sqlerror.Unsupported("RENAME for the object type %s", formatEnum(statement.RenameType.String(), "OBJECT_"))
	}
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
	for i, check := range b.table.Checks {
		if check.NotNullColumnID == b.table.Columns[ordinal].ID {
			b.table.Checks[i].Expression = formatNotNullCheck(newName)
		}
	}
	if _, err := planner.BindComputedValues(b.table); err != nil {
		return sqlerror.Unsupported("renaming a column that an index expression or a generated column uses")
	}
	if _, err := planner.BindChecks(b.Catalog, b.table); err != nil {
		return sqlerror.Unsupported("renaming a column that a CHECK constraint uses")
	}
	return nil
}
