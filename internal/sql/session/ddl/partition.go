package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// partitionKeyKinds has the types whose key encoding has the order of SQL, and that a restore leaves as they are.
var partitionKeyKinds = []types.Kind{
	types.KindInt2, types.KindInt4, types.KindInt8, types.KindFloat4, types.KindFloat8, types.KindNumeric, types.KindText, types.KindVarchar,
	types.KindUUID, types.KindBytea, types.KindDate, types.KindTimestamp, types.KindTimestampTZ, types.KindTime,
}

// setPartitionKey runs the PARTITION BY of a CREATE TABLE.
func (b *tableBuilder) setPartitionKey(spec *pg.PartitionSpec) error {
	element := spec.PartParams[0].GetPartitionElem()
	switch {
	case spec.Strategy != pg.PartitionStrategy_PARTITION_STRATEGY_RANGE:
		return sqlerror.Unsupported("PARTITION BY %s", formatEnum(spec.Strategy.String(), "PARTITION_STRATEGY_"))
	case len(spec.PartParams) > 1 || element.Expr != nil || len(element.Collation)+len(element.Opclass) > 0:
		return sqlerror.Unsupported("a partition key with several columns, an expression, a collation or an operator class")
	}
	ordinal, isFound := b.table.FindColumn(element.Name)
	if !isFound {
		return sqlerror.New(sqlerror.UndefinedColumn, "column %q named in partition key does not exist", element.Name)
	}
	column := b.table.Columns[ordinal]
	if column.Generated != "" {
		return sqlerror.New(sqlerror.InvalidObjectDefinition, "cannot use generated column in partition key")
	} else if column.Type.IsArray || !slices.Contains(partitionKeyKinds, column.Type.Kind) {
		return sqlerror.Unsupported("a partition key of type %s", column.Type)
	}
	b.table.PartitionKey = &schema.PartitionKey{ColumnID: column.ID}
	return nil
}

// finishPartitioned validates a partitioned table. It has no rows, so none of its definitions is pending.
func (b *tableBuilder) finishPartitioned() error {
	table, keyOrdinal := b.table, b.table.GetPartitionKeyOrdinal()
	if table.PartitionKey == nil {
		return nil
	}
	Pending{Indexes: table.Indexes, Checks: slices.Clone(table.Checks)}.markValid(table)
	switch {
	case keyOrdinal < 0:
		return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot drop column %q because it is part of the partition key of relation %q",
			b.previous.Columns[b.previous.GetPartitionKeyOrdinal()].Name, table.Name)
	case b.previous.PrimaryKeyName != "" && table.HasHiddenKey():
		return sqlerror.Unsupported("dropping the primary key of a partitioned table")
	case b.hasColumn(tablepartition.OIDColumn):
		return sqlerror.New(sqlerror.DuplicateColumn, "column name %q conflicts with a system column name", tablepartition.OIDColumn)
	case table.LastColumnID == schema.MaxColumnID:
		return sqlerror.New(sqlerror.TooManyColumns, "partitioned tables can have at most %d columns", schema.MaxColumnID-1)
	case !table.HasHiddenKey() && !table.IsKeyColumn(keyOrdinal),
		slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsUnique && !slices.Contains(index.Columns, keyOrdinal) }):
		return sqlerror.New(sqlerror.FeatureNotSupported, "unique constraint on partitioned table must include all partitioning columns").
			WithDetail("A primary key or unique index of table %q lacks column %q which is part of the partition key.", table.Name, table.Columns[keyOrdinal].Name)
	default:
		return nil
	}
}

// lookupPartitioned is lookupOwned for a partitioned table.
func (e *Executor) lookupPartitioned(name *pg.RangeVar, isOptional bool) (*catalog.Relation, error) {
	parent, err := e.lookupOwned(name, "table", isOptional)
	if parent != nil && !parent.IsPartitioned() {
		return nil, sqlerror.New(sqlerror.InvalidObjectDefinition, "table %q is not partitioned", parent.Name)
	}
	return parent, err
}

// beginPartitionOf runs the PARTITION OF of a CREATE TABLE.
func (b *tableBuilder) beginPartitionOf(ctx context.Context, statement *pg.CreateStmt) error {
	parent, err := b.lookupPartitioned(statement.InhRelations[0].GetRangeVar(), false)
	if err != nil {
		return err
	}
	bound, err := b.bindBound(parent, statement.Partbound)
	if err != nil {
		return err
	}
	return b.inheritTable(ctx, parent, bound)
}

// inheritTable makes a new table without columns the partition of parent with bound.
func (b *tableBuilder) inheritTable(ctx context.Context, parent *catalog.Relation, bound schema.PartitionBound) (err error) {
	for _, column := range parent.Table.Columns {
		column.MissingValue = types.Null
		if err := b.inheritColumn(column); err != nil {
			return err
		}
	}
	if b.table.PrimaryKey = slices.Clone(parent.Table.PrimaryKey); !parent.Table.HasHiddenKey() {
		if b.table.PrimaryKeyName, err = b.nameIndex(schema.Index{Origin: schema.OriginPrimaryKey}, "pkey", nil); err != nil {
			return err
		}
	}
	for _, check := range parent.Table.Checks {
		if err := b.inheritCheck(check); err != nil {
			return err
		}
	}
	if err := b.joinParent(ctx, parent, bound); err != nil {
		return err
	}
	b.previous = b.table.Clone() // The inherited expressions are stored SQL.
	return nil
}

// addColumnOptions applies the constraints that a CREATE TABLE ... PARTITION OF has for a column.
func (b *tableBuilder) addColumnOptions(ctx context.Context, definition *pg.ColumnDef) error {
	ordinal, findErr := b.findColumn(definition.Colname)
	if findErr != nil {
		return findErr
	}
	for _, node := range definition.Constraints {
		switch constraint := node.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_IDENTITY, pg.ConstrType_CONSTR_GENERATED:
			return sqlerror.Unsupported("an identity or generated column in a partition")
		case pg.ConstrType_CONSTR_NULL:
			continue
		case pg.ConstrType_CONSTR_DEFAULT:
			b.forgetDefault(ordinal)
		default:
		}
		if err := b.addColumnConstraint(ctx, &b.table.Columns[ordinal], node.GetConstraint()); err != nil {
			return err
		}
	}
	return nil
}

// joinParent gives the table, which has the columns and checks of parent, its bound and the indexes of parent.
func (b *tableBuilder) joinParent(ctx context.Context, parent *catalog.Relation, bound schema.PartitionBound) error {
	if parent.IsTemporary() != b.relation.IsTemporary() {
		return sqlerror.New(sqlerror.WrongObjectType, "a partition of relation %q must be temporary if and only if that is", parent.Name)
	}
	siblings := b.Editor.Snapshot().GetPartitioned(parent)
	if err := checkOverlap(siblings, b.table.Name, &bound); err != nil {
		return err
	}
	bound.ColumnID = b.table.Columns[tablepartition.MatchColumns(parent.Table, b.table)[siblings.KeyOrdinal]].ID
	b.table.PartitionOf = &bound
	b.inheritForeignKeys(parent.Table)
	for _, index := range parent.Table.Indexes {
		if err := b.inheritIndex(ctx, parent.Table, index); err != nil {
			return err
		}
	}
	index := siblings.FindDefault()
	if index == tablepartition.NotFound {
		return nil
	}
	// The new version makes the statement lock the default partition, and fails the writers that have missed the lock.
	fallback := siblings.Partitions[index].Relation
	b.BoundChecks = append(b.BoundChecks, newDefaultCheck(fallback.Table, siblings, &bound))
	return editTable(ctx, b.Editor, fallback, func(*schema.Table) {})
}

// alterPartitions runs ATTACH PARTITION or DETACH PARTITION, which change only the partition.
func (e *Executor) alterPartitions(ctx context.Context, statement *pg.AlterTableStmt, command *pg.AlterTableCmd) error {
	target := command.Def.GetPartitionCmd()
	if statement.Objtype == pg.ObjectType_OBJECT_INDEX {
		return e.attachIndex(ctx, statement.Relation, target.Name)
	}
	parent, err := e.lookupPartitioned(statement.Relation, statement.MissingOk)
	if parent == nil {
		return err
	}
	if command.Subtype == pg.AlterTableType_AT_AttachPartition {
		return e.attachPartition(ctx, parent, target)
	}
	relation, err := LookupRelation(e.Editor.Snapshot(), e.Path, target.Name, "table")
	if err != nil {
		return err
	} else if relation.GetParentID() != parent.ID {
		return sqlerror.New(sqlerror.UndefinedTable, "relation %q is not a partition of relation %q", relation.Name, parent.Name)
	}
	for _, key := range relation.Table.ForeignKeys {
		e.newParentIDs = append(e.newParentIDs, key.ParentID) // Its writers must now search this table too.
	}
	return editTable(ctx, e.Editor, relation, func(table *schema.Table) {
		table.PartitionOf = nil
		unlinkForeignKeys(table)
		for i := range table.Indexes {
			table.Indexes[i].ParentNumber = 0
		}
	})
}

func (e *Executor) attachPartition(ctx context.Context, parent *catalog.Relation, command *pg.PartitionCmd) error {
	bound, err := e.bindBound(parent, command.Bound)
	if err != nil {
		return err
	}
	relation, err := e.lookupOwned(command.Name, "table", false)
	switch {
	case err != nil:
		return err
	case relation.GetParentID() != 0:
		return sqlerror.New(sqlerror.WrongObjectType, "%q is already a partition", relation.Name)
	case relation.IsPartitioned():
		return sqlerror.Unsupported("a partition that is itself partitioned")
	}
	if err := checkAttachable(parent.Table, relation.Table); err != nil {
		return err
	}
	err = e.editOneTable(ctx, relation, false, func(builder *tableBuilder) error {
		defer builder.markExpressionsStored()
		if err := builder.inheritPrimaryKey(parent.Table); err != nil {
			return err
		}
		return builder.joinParent(ctx, parent, bound)
	})
	if err != nil {
		return err
	} else if relation.Table.HasHiddenKey() != parent.Table.HasHiddenKey() {
		return e.rewriteTable(ctx, relation, nil) // Its writer checks the bound.
	}
	snapshot := e.Editor.Snapshot()
	e.BoundChecks = append(e.BoundChecks, newAttachmentCheck(snapshot, snapshot.LookupID(relation.ID)))
	return nil
}

// checkAttachable fails unless table has the columns, and the checks of parent, and no other storage key.
func checkAttachable(parent, table *schema.Table) error {
	mismatch := func(format string, arguments ...any) error {
		return sqlerror.New(sqlerror.DatatypeMismatch, format, arguments...)
	}
	ordinals := tablepartition.MatchColumns(parent, table)
	for ordinal, column := range table.Columns {
		if !column.IsHidden && !slices.Contains(ordinals, ordinal) {
			return mismatch("table %q contains column %q not found in parent %q", table.Name, column.Name, parent.Name)
		}
	}
	for i, expected := range parent.Columns {
		switch {
		case expected.IsHidden:
		case ordinals[i] < 0:
			return mismatch("child table is missing column %q", expected.Name)
		case !hasSameType(table.Columns[ordinals[i]], expected):
			return mismatch("child table %q has different type for column %q", table.Name, expected.Name)
		case expected.NotNull && !table.Columns[ordinals[i]].NotNull:
			return mismatch("column %q in child table must be marked NOT NULL", expected.Name)
		case !isSameExpression(expected.Generated, table.Columns[ordinals[i]].Generated):
			return mismatch("column %q in child table must have the generation expression of its parent", expected.Name)
		}
	}
	for _, expected := range parent.Checks {
		if position := findCheck(table, expected.Name); position < 0 || table.Checks[position].IsValidating {
			return mismatch("child table is missing constraint %q", expected.Name)
		} else if !isSameExpression(expected.Expression, table.Checks[position].Expression) {
			return mismatch("child table %q has different definition for check constraint %q", table.Name, expected.Name)
		}
	}
	switch {
	case table.HasHiddenKey() || slices.Equal(translateOrdinals(parent.PrimaryKey, ordinals), table.PrimaryKey):
		return nil
	case parent.HasHiddenKey():
		return sqlerror.Unsupported("attaching a table with a primary key to a table without one").
			WithHint("The key determines how rows are stored. Drop it first, and add it to the partition afterwards.")
	default:
		return sqlerror.New(sqlerror.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", table.Name)
	}
}

// attachIndex runs ALTER INDEX ... ATTACH PARTITION.
func (e *Executor) attachIndex(ctx context.Context, parentName, name *pg.RangeVar) error {
	parent, err := e.lookupIndexOwner(parentName, false)
	if err != nil {
		return err
	}
	owner, err := e.lookupIndexOwner(name, false)
	if err != nil {
		return err
	}
	refusal := sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "cannot attach index %q as a partition of index %q", name.Relname, parentName.Relname)
	if owner.GetParentID() != parent.ID {
		return refusal.WithDetail("Index %q is not an index on any partition of table %q.", name.Relname, parent.Name)
	}
	parentPosition, position := findIndex(parent.Table, parentName.Relname), findIndex(owner.Table, name.Relname)
	if parentPosition < 0 && position < 0 {
		return nil // The storage keys are always attached.
	} else if parentPosition < 0 || position < 0 || !isSameIndex(parent.Table, parent.Table.Indexes[parentPosition], owner.Table, owner.Table.Indexes[position]) {
		refusal.Code = sqlerror.InvalidObjectDefinition
		return refusal.WithDetail("The index definitions do not match.")
	}
	number := parent.Table.Indexes[parentPosition].Number
	if attached := owner.Table.FindAttachedIndex(number); attached == position {
		return nil
	} else if attached >= 0 || owner.Table.Indexes[position].ParentNumber != 0 {
		return refusal.WithDetail("One of the two is already attached for partition %q.", owner.Name)
	}
	return editTable(ctx, e.Editor, owner, func(table *schema.Table) { table.Indexes[position].ParentNumber = number })
}

func findIndex(table *schema.Table, name string) int {
	return slices.IndexFunc(table.Indexes, func(index schema.Index) bool { return index.Name == name })
}

func findCheck(table *schema.Table, name string) int {
	return slices.IndexFunc(table.Checks, func(check schema.Check) bool { return check.Name == name })
}

// translateOrdinals maps each column among ordinals by a result of MatchColumns.
func translateOrdinals(ordinals, matched []int) []int {
	translated := slices.Clone(ordinals)
	for i, ordinal := range ordinals {
		if ordinal >= 0 {
			translated[i] = matched[ordinal]
		}
	}
	return translated
}

// isSameExpression reports whether two stored texts, which may be empty, differ at most in their spelling and in the qualifiers of columns.
func isSameExpression(a, b string) bool {
	if a == b || a == "" || b == "" {
		return a == b
	}
	var nodes [2]*pg.Node
	for i, text := range []string{a, b} {
		text, err := parser.RemoveQualifiers(text)
		if err != nil {
			return false
		} else if nodes[i], err = parser.ParseExpression(text); err != nil {
			return false
		}
	}
	return parser.IsSameTree(nodes[0], nodes[1])
}

// isSameIndex reports whether index of table can be attached to expected of parent.
func isSameIndex(parent *schema.Table, expected schema.Index, table *schema.Table, index schema.Index) bool {
	matched := tablepartition.MatchColumns(parent, table)
	return index.IsUnique == expected.IsUnique && (expected.Origin == schema.OriginCreateIndex || index.Origin == expected.Origin) &&
		slices.Equal(index.Columns, translateOrdinals(expected.Columns, matched)) && slices.Equal(index.Included, translateOrdinals(expected.Included, matched)) &&
		isSameExpression(index.Predicate, expected.Predicate) &&
		slices.EqualFunc(index.Expressions, expected.Expressions, func(a, b schema.IndexExpression) bool { return isSameExpression(a.Text, b.Text) })
}
