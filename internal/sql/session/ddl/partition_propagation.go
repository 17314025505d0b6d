package ddl

import (
	"context"
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// A statement changes a partitioned table like any other. The difference between its two versions is then applied to each partition.
// An action on what a partition may have of its own, such as a default, is applied as such, even if it has left the parent as it was.

// tableAction is one action of an ALTER TABLE.
type tableAction struct {
	command   *pg.AlterTableCmd
	rowChange *rowChange
}

// appliesTo reports whether the action has the kind subtype, and names the column called columnName.
func (a tableAction) appliesTo(columnName string, subtype pg.AlterTableType) bool {
	return a.command.GetSubtype() == subtype && a.command.GetName() == columnName
}

// parentChange is a change of a partitioned table.
type parentChange struct {
	previous, next *schema.Table
	// isOnly is set if the statement has ONLY.
	isOnly bool
	action tableAction
}

// propagateChange follows a change of previous. It changes its partitions, or if it is one, checks that it still matches its parent.
func (e *Executor) propagateChange(ctx context.Context, previous *catalog.Relation, cascade bool) error {
	snapshot := e.Editor.Snapshot()
	next := snapshot.LookupID(previous.ID)
	if parentID := next.GetParentID(); parentID != 0 {
		return checkInheritedParts(snapshot.LookupID(parentID).Table, previous.Table, next.Table)
	}
	change := parentChange{previous.Table, next.Table, e.isOnly, e.action}
	for _, partition := range snapshot.ListPartitions(next) {
		err := e.editOneTable(ctx, partition, cascade, func(builder *tableBuilder) error {
			defer builder.markExpressionsStored()
			if err := change.apply(ctx, builder); err != nil || !change.needsOwner(partition.Table, builder.table) {
				return err
			}
			return e.requireOwner(partition)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// needsOwner reports whether the role must own a partition to change it from previous to next. As in PostgreSQL, an index or a foreign key needs only the parent.
func (c parentChange) needsOwner(previous, next *schema.Table) bool {
	return c.action.command.GetSubtype() == pg.AlterTableType_AT_AlterColumnType ||
		!reflect.DeepEqual(previous.Columns, next.Columns) || !slices.Equal(previous.Checks, next.Checks)
}

// markExpressionsStored keeps finish from resolving the names of inherited expressions in the session's search path.
func (b *tableBuilder) markExpressionsStored() { b.previous = b.table.Clone() }

func (c parentChange) apply(ctx context.Context, b *tableBuilder) error {
	for _, step := range []func(*tableBuilder) error{c.dropIndexes, c.dropChecks, c.changeColumns, c.addColumns, c.addPrimaryKey, c.addChecks, c.changeForeignKeys} {
		if err := step(b); err != nil {
			return err
		}
	}
	for _, index := range c.next.Indexes {
		if !c.isOnly && !hasIndexNumber(c.previous, index.Number) {
			if err := b.inheritIndex(ctx, c.next, index); err != nil {
				return err
			}
		}
	}
	if acceptsDataLoss(c.action.command) && !c.isOnly {
		return b.acceptDataLoss(ctx)
	}
	return nil
}

func hasIndexNumber(table *schema.Table, number schema.ObjectNumber) bool {
	return slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.Number == number })
}

// requirePartitions precedes a change that a partitioned table cannot have by itself.
func (c parentChange) requirePartitions() error {
	if !c.isOnly {
		return nil
	}
	return sqlerror.New(sqlerror.InvalidTableDefinition, "the change must also be made in the partitions of %q", c.next.Name).WithHint("Do not specify the ONLY keyword.")
}

func (c parentChange) dropIndexes(b *tableBuilder) error {
	b.table.Indexes = slices.DeleteFunc(b.table.Indexes, func(index schema.Index) bool {
		return index.ParentNumber != 0 && !hasIndexNumber(c.next, index.ParentNumber)
	})
	return nil
}

func (c parentChange) dropChecks(b *tableBuilder) error {
	for _, check := range c.previous.Checks {
		if findCheck(c.next, check.Name) < 0 {
			if err := c.requirePartitions(); err != nil {
				return err
			}
			b.removeCheck(check.Name)
		}
	}
	return nil
}

func (c parentChange) changeColumns(b *tableBuilder) error {
	for _, old := range c.previous.Columns {
		ordinal, isFound := b.table.FindColumn(old.Name)
		if !isFound {
			continue // The hidden key never changes.
		}
		var err error
		if nextOrdinal := c.next.FindColumnByID(old.ID); nextOrdinal >= 0 {
			err = c.changeColumn(b, ordinal, old, c.next.Columns[nextOrdinal])
		} else if err = c.requirePartitions(); err == nil {
			err = b.dropColumn(ordinal)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changeColumn applies the change from old to next to the partition's column at ordinal.
func (c parentChange) changeColumn(b *tableBuilder, ordinal int, old, next schema.Column) error {
	column := &b.table.Columns[ordinal]
	setsDefault, dropsNotNull := c.action.appliesTo(old.Name, pg.AlterTableType_AT_ColumnDefault), c.action.appliesTo(old.Name, pg.AlterTableType_AT_DropNotNull)
	switch {
	case c.action.appliesTo(old.Name, pg.AlterTableType_AT_AlterColumnType):
		if err := c.requirePartitions(); err != nil {
			return err
		}
		if next.ConversionVersion != old.ConversionVersion {
			column.ConversionVersion = b.table.Version
		}
		return b.retypeColumn(ordinal, next, c.action.rowChange)
	case next.Name != old.Name:
		if err := c.requirePartitions(); err != nil {
			return err
		}
		return b.renameColumn(old.Name, next.Name)
	case next.NotNull && !old.NotNull && !column.NotNull:
		b.setNotNull(ordinal)
		return c.requirePartitions()
	case c.isOnly && dropsNotNull && old.NotNull:
		return c.requirePartitions()
	case c.isOnly || !setsDefault && !dropsNotNull:
		return nil
	case column.Identity != schema.IdentityNone:
		return b.newIdentityError(ordinal)
	case dropsNotNull:
		return b.dropNotNull(ordinal)
	default:
		column.Default = next.Default
		return nil
	}
}

func (c parentChange) addColumns(b *tableBuilder) error {
	for _, column := range c.next.Columns {
		if column.ID <= c.previous.LastColumnID {
			continue
		}
		if err := c.requirePartitions(); err != nil {
			return err
		} else if b.hasColumn(column.Name) {
			return b.newColumnExistsError(column.Name)
		}
		needsValidation := column.NotNull && column.MissingValue == types.Null
		column.NotNull = column.NotNull && !needsValidation
		if err := b.inheritColumn(column); err != nil {
			return err
		} else if needsValidation {
			b.setNotNull(len(b.table.Columns) - 1)
		}
	}
	return nil
}

func (c parentChange) addChecks(b *tableBuilder) error {
	for _, check := range c.next.Checks {
		if findCheck(c.previous, check.Name) >= 0 {
			continue
		}
		if err := c.requirePartitions(); err != nil {
			return err
		} else if err := b.inheritCheck(check); err != nil {
			return err
		}
	}
	return nil
}

// addPrimaryKey ignores ONLY, because all partitions must be stored under one key.
func (c parentChange) addPrimaryKey(b *tableBuilder) error { return b.inheritPrimaryKey(c.next) }

// inheritPrimaryKey replaces the table's hidden key if parent has a declared one. The caller must then rewrite the table.
func (b *tableBuilder) inheritPrimaryKey(parent *schema.Table) (err error) {
	if parent.HasHiddenKey() || !b.table.HasHiddenKey() {
		return nil
	}
	ordinals, name := translateOrdinals(parent.PrimaryKey, tablepartition.MatchColumns(parent, b.table)), ""
	if position := slices.IndexFunc(b.table.Indexes, func(index schema.Index) bool {
		return index.Origin == schema.OriginPrimaryKey && slices.Equal(index.Columns, ordinals)
	}); position >= 0 {
		name = b.table.Indexes[position].Name
		b.removeIndex(name)
	} else if err = b.checkNoPrimaryKey(); err == nil {
		name, err = b.nameIndex(schema.Index{Origin: schema.OriginPrimaryKey}, "pkey", nil)
	}
	if err != nil {
		return err
	}
	b.rowChange = &rowChange{}
	return b.replaceHiddenKey(name, ordinals, nil)
}

// isInheritedKey reports whether the statement adds to ONLY a partition the key that this has from its parent, as a dump does.
func (b *tableBuilder) isInheritedKey(columnNames []string) bool {
	return b.isOnly && b.table.PartitionOf != nil && b.table.PrimaryKeyName != "" &&
		slices.Equal(columnNames, b.table.ListColumnNames(&schema.Index{Columns: b.table.PrimaryKey}))
}

func (b *tableBuilder) nameInheritedKey(name string) error {
	if name == "" || name == b.table.PrimaryKeyName {
		return nil
	}
	return b.renameIndex(b.table.PrimaryKeyName, name)
}

// removeQualifiers rewrites each of texts that is not empty, so that it names no table.
func removeQualifiers(texts ...*string) (err error) {
	for i := 0; i < len(texts) && err == nil; i++ {
		if *texts[i] != "" {
			*texts[i], err = parser.RemoveQualifiers(*texts[i])
		}
	}
	return err
}

// inheritColumn adds a column of the parent. As in PostgreSQL 15, only an insert into the parent generates an identity.
func (b *tableBuilder) inheritColumn(column schema.Column) error {
	if column.Identity != schema.IdentityNone {
		column.Identity, column.Default = schema.IdentityNone, ""
	}
	if err := removeQualifiers(&column.Generated); err != nil {
		return err
	}
	b.table.AddColumn(column)
	return b.Editor.CheckColumnIDsKnown(b.table)
}

// inheritCheck adds a check of the parent, unless the table has it.
func (b *tableBuilder) inheritCheck(check schema.Check) error {
	if position := findCheck(b.table, check.Name); position >= 0 && !b.table.Checks[position].IsValidating &&
		isSameExpression(b.table.Checks[position].Expression, check.Expression) {
		return nil
	} else if hasConstraint(b.table, check.Name) {
		return sqlerror.New(sqlerror.DuplicateObject, "constraint %q for relation %q already exists", check.Name, b.table.Name)
	}
	inherited := schema.Check{Name: check.Name, Expression: check.Expression, IsValidating: b.mayHaveRows, AddedVersion: b.table.Version}
	err := removeQualifiers(&inherited.Expression)
	b.table.Checks = append(b.table.Checks, inherited)
	return err
}

// inheritIndex attaches an equal index of the table to expected, an index of parent, or else adds one.
func (b *tableBuilder) inheritIndex(ctx context.Context, parent *schema.Table, expected schema.Index) (err error) {
	if position := slices.IndexFunc(b.table.Indexes, func(index schema.Index) bool {
		return index.ParentNumber == 0 && !index.IsBuilding && isSameIndex(parent, expected, b.table, index)
	}); position >= 0 {
		b.table.Indexes[position].ParentNumber = expected.Number
		return nil
	}
	index := schema.Index{IsUnique: expected.IsUnique, Origin: expected.Origin, Predicate: expected.Predicate, Expressions: slices.Clone(expected.Expressions), ParentNumber: expected.Number}
	texts := []*string{&index.Predicate}
	// names has the key columns, with "" for an expression, and then the included ones.
	var names, nameParts []string
	for _, ordinal := range slices.Concat(expected.Columns, expected.Included) {
		if ordinal >= 0 {
			names, nameParts = append(names, parent.Columns[ordinal].Name), append(nameParts, parent.Columns[ordinal].Name)
			continue
		}
		text := &index.Expressions[schema.ToExpressionOrdinal(ordinal)].Text
		node, err := parser.ParseExpression(*text)
		if err != nil {
			return err
		}
		names, nameParts, texts = append(names, ""), append(nameParts, planner.NameExpression(node)), append(texts, text)
	}
	suffix := map[schema.IndexOrigin]string{schema.OriginCreateIndex: "idx", schema.OriginUniqueConstraint: "key", schema.OriginPrimaryKey: "pkey"}[index.Origin]
	if index.Origin == schema.OriginPrimaryKey {
		if nameParts = nil; slices.ContainsFunc(b.table.Indexes, func(other schema.Index) bool { return other.Origin == schema.OriginPrimaryKey }) {
			return sqlerror.New(sqlerror.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", b.table.Name)
		}
	}
	if index.Name, err = b.nameIndex(index, suffix, numberRepeatedNames(nameParts)); err != nil {
		return err
	} else if err := removeQualifiers(texts...); err != nil {
		return err
	}
	return b.addIndex(ctx, index, names[:len(expected.Columns)], names[len(expected.Columns):]...)
}

// checkInheritedParts fails if the change of a partition from previous to next alters what it has from parent.
func checkInheritedParts(parent, previous, next *schema.Table) error {
	if next.HasHiddenKey() != previous.HasHiddenKey() {
		return newInheritedConstraintError(previous.PrimaryKeyName, next)
	} else if slices.ContainsFunc(next.Columns, func(column schema.Column) bool { return column.ID > previous.LastColumnID }) {
		return sqlerror.New(sqlerror.WrongObjectType, "cannot add column to a partition")
	}
	for i, ordinal := range tablepartition.MatchColumns(parent, next) {
		switch column := parent.Columns[i]; {
		case ordinal < 0 || !hasSameType(next.Columns[ordinal], column):
			return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot drop, rename or alter inherited column %q", column.Name)
		case column.NotNull && !next.Columns[ordinal].NotNull && !next.HasNotNullCheck(next.Columns[ordinal].ID):
			return sqlerror.New(sqlerror.InvalidTableDefinition, "column %q is marked NOT NULL in parent table", column.Name)
		}
	}
	for _, check := range parent.Checks {
		if findCheck(next, check.Name) < 0 {
			return newInheritedConstraintError(check.Name, next)
		}
	}
	for _, key := range previous.ForeignKeys {
		if key.ParentNumber != 0 && findForeignKeyNumber(next, key.Number) < 0 {
			return newInheritedConstraintError(key.Name, next)
		}
	}
	for _, index := range previous.Indexes {
		if index.ParentNumber == 0 || next.FindAttachedIndex(index.ParentNumber) >= 0 {
			continue
		} else if index.Origin != schema.OriginCreateIndex {
			return newInheritedConstraintError(index.Name, next)
		}
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop index %s because an index of table %s requires it", index.Name, parent.Name)
	}
	return nil
}

func hasSameType(a, b schema.Column) bool { return a.Type == b.Type && a.Domain.IsSame(b.Domain) }

func newInheritedConstraintError(name string, table *schema.Table) error {
	return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot drop inherited constraint %q of relation %q", name, table.Name)
}
