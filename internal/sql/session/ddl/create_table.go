package ddl

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// RowIDFunction names the function that generates the hidden key of a table without a primary key.
const RowIDFunction = "tessel_row_id"

var serialTypes = map[string]types.Type{
	"smallserial": types.Int2, "serial2": types.Int2,
	"serial": types.Int4, "serial4": types.Int4,
	"bigserial": types.Int8, "serial8": types.Int8,
}

// tableBuilder edits a table definition that is not shared yet.
type tableBuilder struct {
	*Executor
	// relation.Table is table.
	relation catalog.Relation
	table    *schema.Table
	// previous is the definition before the change, and has no columns in CREATE TABLE.
	previous *schema.Table
	// mayHaveRows is false in CREATE TABLE.
	mayHaveRows bool
	// declaredKeys holds the key constraints of a CREATE TABLE until it has all its columns.
	declaredKeys []keyConstraint
	// declaredForeignKeys are added by finish.
	declaredForeignKeys []declaredForeignKey
	// rowChange is nil except in ALTER TABLE.
	rowChange *rowChange
}

// beginTable returns nil if the table is not to be created.
func (e *Executor) beginTable(ctx context.Context, name *pg.RangeVar, ifNotExists bool, onCommit pg.OnCommitAction) (*tableBuilder, error) {
	relation, err := e.beginRelation(ctx, name, ifNotExists)
	switch {
	case relation == nil:
		return nil, err
	case onCommit != pg.OnCommitAction_ONCOMMIT_NOOP && !relation.IsTemporary():
		return nil, sqlerror.New(sqlerror.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	case onCommit == pg.OnCommitAction_ONCOMMIT_DELETE_ROWS:
		return nil, sqlerror.Unsupported("ON COMMIT DELETE ROWS")
	}
	if relation.ID, err = e.Editor.AllocateID(ctx); err != nil {
		return nil, err
	}
	relation.Table = &schema.Table{ID: relation.ID, Schema: relation.Schema, Name: relation.Name, Version: schema.Version(relation.ID)}
	relation.IsDroppedAtCommit = onCommit == pg.OnCommitAction_ONCOMMIT_DROP
	return &tableBuilder{Executor: e, relation: *relation, table: relation.Table, previous: &schema.Table{}}, nil
}

// beginChange starts the next version of a table. Versions come from the ID counter, because
// stores cache by (ID, Version) and see the versions of transactions that later roll back.
func (e *Executor) beginChange(ctx context.Context, relation *catalog.Relation) (*tableBuilder, error) {
	id, err := e.Editor.AllocateID(ctx)
	table := relation.Table.Clone()
	table.Version = schema.Version(id)
	builder := &tableBuilder{Executor: e, relation: *relation, table: table, previous: relation.Table, mayHaveRows: true}
	builder.relation.Table = table
	return builder, err
}

// finish validates the table and stores it.
func (b *tableBuilder) finish() error {
	if len(b.table.PrimaryKey) == 0 {
		name := RowIDFunction
		if b.hasColumn(name) {
			name = chooseName(name, nil, "hidden", b.hasColumn)
		}
		b.table.PrimaryKey = []int{b.table.AddColumn(schema.Column{
			Name: name, Type: types.Int8, NotNull: true, IsHidden: true, Default: RowIDFunction + "()",
		})}
	}
	for _, declared := range b.declaredForeignKeys {
		if err := cmp.Or(b.checkLimits(), b.addForeignKey(declared)); err != nil {
			return err
		}
	}
	if err := cmp.Or(b.checkLimits(), b.finishPartitioned()); err != nil {
		return err
	}
	if err := planner.NormalizeTable(b.Catalog, b.Environment, b.table, b.previous); err != nil {
		return err
	}
	if err := b.checkComputedValues(); err != nil {
		return err
	}
	b.removeOrphanedComments()
	return b.Editor.Put(b.relation)
}

// checkLimits also precedes each addition, whose name is compared with all earlier ones.
func (b *tableBuilder) checkLimits() error {
	if b.table.LastColumnID > schema.MaxColumnID {
		return sqlerror.New(sqlerror.TooManyColumns, "tables can have at most %d columns", schema.MaxColumnID)
	}
	if len(b.table.Checks)+len(b.table.ForeignKeys) > MaxCheckCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a table can have at most %d CHECK constraints and foreign keys", MaxCheckCount)
	}
	return nil
}

// hasColumn reports whether name is in use, also by the hidden key.
func (b *tableBuilder) hasColumn(name string) bool {
	return slices.ContainsFunc(b.table.Columns, func(column schema.Column) bool { return column.Name == name })
}

func (b *tableBuilder) findColumn(name string) (int, *sqlerror.Error) {
	ordinal, isFound := b.table.FindColumn(name)
	if !isFound {
		return 0, sqlerror.New(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", name, b.table.Name)
	}
	return ordinal, nil
}

// isTuningOption reports whether a storage parameter only tunes PostgreSQL's pages, vacuum or planner. pgbench and pg_dump send those.
func isTuningOption(option *pg.Node) bool {
	name := option.GetDefElem().Defname
	return strings.HasPrefix(name, "autovacuum_") || slices.Contains([]string{
		"fillfactor", "deduplicate_items", "log_autovacuum_min_duration", "parallel_workers", "toast_tuple_target", "vacuum_index_cleanup", "vacuum_truncate",
	}, name)
}

func checkStorageOptions(options []*pg.Node, tablespace, accessMethod string) error {
	if tablespace != "" || accessMethod != "" {
		return sqlerror.Unsupported("TABLESPACE or USING")
	}
	for _, option := range options {
		if name := option.GetDefElem().Defname; !isTuningOption(option) {
			return sqlerror.Unsupported("the storage parameter %q", name)
		}
	}
	return nil
}

func (e *Executor) createTable(ctx context.Context, statement *pg.CreateStmt) error {
	switch {
	case statement.Partspec != nil && statement.Partbound != nil:
		return sqlerror.Unsupported("a partition that is itself partitioned")
	case len(statement.InhRelations) > 0 && statement.Partbound == nil:
		return sqlerror.Unsupported("INHERITS")
	case statement.OfTypename != nil:
		return sqlerror.Unsupported("CREATE TABLE OF")
	}
	policyOptions, storageOptions := splitPolicyOptions(statement.Options)
	if err := checkStorageOptions(storageOptions, statement.Tablespacename, statement.AccessMethod); err != nil {
		return err
	}
	builder, err := e.beginTable(ctx, statement.Relation, statement.IfNotExists, statement.Oncommit)
	if builder == nil {
		return err
	}
	if statement.Partbound != nil {
		if err := builder.beginPartitionOf(ctx, statement); err != nil {
			return err
		}
	}
	for _, element := range statement.TableElts {
		if element.GetTableLikeClause() != nil {
			return sqlerror.Unsupported("CREATE TABLE (LIKE ...)")
		}
		if constraint := element.GetConstraint(); constraint != nil {
			err = builder.addConstraint(ctx, constraint, parser.ListNames(constraint.Keys))
		} else if statement.Partbound != nil {
			err = builder.addColumnOptions(ctx, element.GetColumnDef())
		} else {
			err = builder.addColumn(ctx, element.GetColumnDef())
		}
		if err != nil {
			return err
		}
	}
	if err := builder.addDeclaredKeys(ctx); err != nil {
		return err
	}
	if statement.Partspec != nil {
		if err := builder.setPartitionKey(statement.Partspec); err != nil {
			return err
		}
	}
	if err := cmp.Or(builder.setPolicy(policyOptions, false), builder.finish()); err != nil {
		return err
	}
	return e.createPolicyPartitions(ctx, builder.relation.ID)
}

// CreateTableAs creates the empty table of a CREATE TABLE AS, and returns it. It returns nil if IF NOT EXISTS applies.
func (e *Executor) CreateTableAs(ctx context.Context, statement *pg.CreateTableAsStmt, columns []planner.Column) (*catalog.Relation, error) {
	into := statement.Into
	if statement.Objtype != pg.ObjectType_OBJECT_TABLE {
		return nil, sqlerror.Unsupported("CREATE MATERIALIZED VIEW")
	}
	if err := checkStorageOptions(slices.DeleteFunc(slices.Clone(into.Options), parser.IsSnapshotOption), into.TableSpaceName, into.AccessMethod); err != nil {
		return nil, err
	}
	builder, err := e.beginTable(ctx, into.Rel, statement.IfNotExists, into.OnCommit)
	if builder == nil {
		return nil, err
	}
	names, err := nameColumns(columns, into.ColNames)
	if err != nil {
		return nil, err
	}
	for i, column := range columns {
		definition := schema.Column{Name: names[i], Type: column.SourceType, Domain: column.Domain}
		if !e.hasTypeOf(definition) {
			return nil, sqlerror.New(sqlerror.UndefinedObject, "the type of column %q has been dropped or changed since the snapshot", names[i]).
				WithHint("Cast the column to text or to its base type.")
		}
		builder.table.AddColumn(definition)
	}
	return &builder.relation, builder.finish()
}

// nameColumns returns the names of a query's columns, of which aliases overrides the first.
func nameColumns(columns []planner.Column, aliases []*pg.Node) ([]string, error) {
	names := parser.ListNames(aliases)
	if len(names) > len(columns) {
		return nil, sqlerror.New(sqlerror.SyntaxError, "%d column names are specified for %d columns", len(names), len(columns))
	}
	for _, column := range columns[len(names):] {
		names = append(names, column.Name)
	}
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return nil, newRepeatedColumnError(name)
		}
	}
	return names, nil
}

func newRepeatedColumnError(name string) error {
	return sqlerror.New(sqlerror.DuplicateColumn, "column %q specified more than once", name)
}

func (b *tableBuilder) addColumn(ctx context.Context, definition *pg.ColumnDef) (err error) {
	if err := b.checkLimits(); err != nil {
		return err
	}
	if b.hasColumn(definition.Colname) {
		return newRepeatedColumnError(definition.Colname)
	}
	if definition.Compression != "" || definition.StorageName != "" {
		return sqlerror.Unsupported("COMPRESSION or STORAGE of a column")
	}
	typeNames := parser.ListNames(definition.TypeName.Names)
	serialType, isSerial := serialTypes[typeNames[0]]
	declared := schema.Column{Name: definition.Colname, Type: serialType}
	if isSerial = isSerial && len(typeNames) == 1 && definition.TypeName.ArrayBounds == nil; !isSerial {
		if err := b.bindColumnType(&declared, definition.TypeName, definition.CollClause); err != nil {
			return err
		}
	}
	if err := b.Editor.CheckColumnIDsKnown(b.table); err != nil {
		return err
	}
	ordinal := b.table.AddColumn(declared)
	column := &b.table.Columns[ordinal]
	if isSerial {
		if err := b.attachSequence(ctx, column, nil); err != nil {
			return err
		}
	}
	followsForeignKey := false
	for _, node := range definition.Constraints {
		constraint := node.GetConstraint()
		if followsForeignKey && b.applyTiming(constraint.Contype) {
			continue
		}
		followsForeignKey = constraint.Contype == pg.ConstrType_CONSTR_FOREIGN || followsForeignKey && constraint.Contype == pg.ConstrType_CONSTR_ATTR_IMMEDIATE
		if err := b.addColumnConstraint(ctx, column, constraint); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBuilder) addColumnConstraint(ctx context.Context, column *schema.Column, constraint *pg.Constraint) (err error) {
	switch constraint.Contype {
	case pg.ConstrType_CONSTR_NULL:
		if column.NotNull {
			return sqlerror.New(sqlerror.SyntaxError, "conflicting NULL/NOT NULL declarations for column %q", column.Name)
		}
	case pg.ConstrType_CONSTR_NOTNULL:
		column.NotNull = true
	case pg.ConstrType_CONSTR_DEFAULT, pg.ConstrType_CONSTR_IDENTITY, pg.ConstrType_CONSTR_GENERATED:
		if column.Default != "" || column.Generated != "" {
			return sqlerror.New(sqlerror.SyntaxError, "multiple default values specified for column %q", column.Name)
		}
		if constraint.Contype == pg.ConstrType_CONSTR_GENERATED {
			column.Generated, err = b.excerpter.ExtractExpression(constraint.RawExpr)
			return err
		}
		if constraint.Contype == pg.ConstrType_CONSTR_DEFAULT {
			column.Default, err = b.excerpter.ExtractExpression(constraint.RawExpr)
			return err
		}
		return b.makeIdentity(ctx, column, constraint)
	default:
		return b.addConstraint(ctx, constraint, []string{column.Name})
	}
	return nil
}

// addConstraint adds a table constraint, or that of the column in columnNames.
func (b *tableBuilder) addConstraint(ctx context.Context, constraint *pg.Constraint, columnNames []string) error {
	if err := cmp.Or(b.checkLimits(), context.Cause(ctx)); err != nil {
		return err
	}
	if constraint.Contype == pg.ConstrType_CONSTR_FOREIGN {
		b.declareForeignKey(constraint, columnNames)
		return nil
	}
	if constraint.Deferrable || constraint.NullsNotDistinct || constraint.SkipValidation {
		return sqlerror.Unsupported("DEFERRABLE, NULLS NOT DISTINCT or NOT VALID in a constraint other than a foreign key")
	}
	if err := checkStorageOptions(constraint.Options, constraint.Indexspace, ""); err != nil {
		return err
	}
	switch constraint.Contype {
	case pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE:
		if constraint.Indexname != "" {
			return b.adoptIndex(constraint)
		}
		return b.declareKey(ctx, keyConstraint{constraint.Conname, columnNames, parser.ListNames(constraint.Including), constraint.Contype == pg.ConstrType_CONSTR_PRIMARY})
	case pg.ConstrType_CONSTR_CHECK:
		return b.addCheck(constraint)
	case pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		return nil
	default:
		return sqlerror.Unsupported("the constraint %s", strings.TrimPrefix(formatEnum(constraint.Contype.String(), "CONSTR_"), "ATTR "))
	}
}

func (b *tableBuilder) addCheck(constraint *pg.Constraint) error {
	if err := b.checkNewConstraintName(constraint.Conname); err != nil && constraint.Conname != "" {
		return err
	}
	columnNames := parser.ListColumnNames(constraint.RawExpr)
	if len(columnNames) > 1 {
		columnNames = nil
	}
	text, err := b.excerpter.ExtractExpression(constraint.RawExpr)
	name := cmp.Or(constraint.Conname, chooseName(b.table.Name, columnNames, "check", b.isConstraintNameUsed))
	b.table.Checks = append(b.table.Checks, schema.Check{Name: name, Expression: text, IsValidating: b.mayHaveRows, AddedVersion: b.table.Version})
	return err
}

func formatNotNullCheck(columnName string) string {
	return expr.QuoteIdentifier(columnName) + " IS NOT NULL"
}

// setNotNull uses a pending CHECK if rows may violate the constraint.
func (b *tableBuilder) setNotNull(ordinal int) {
	column := &b.table.Columns[ordinal]
	if column.NotNull || !b.mayHaveRows {
		column.NotNull = true
		return
	}
	b.table.Checks = append(b.table.Checks, schema.Check{
		Name:       chooseName(b.table.Name, []string{column.Name}, "not_null", b.isConstraintNameUsed),
		Expression: formatNotNullCheck(column.Name), IsValidating: true, NotNullColumnID: column.ID, AddedVersion: b.table.Version,
	})
}
