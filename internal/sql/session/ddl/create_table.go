package ddl

import (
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
	if err == nil && e.Environment.DateOrder != types.MonthFirst {
		// An ambiguous date that release 0.1.0 has stored must not take the order of this session.
		monthFirst := *e.Environment
		monthFirst.DateOrder = types.MonthFirst
		err = planner.NormalizeTable(e.Catalog, &monthFirst, table, relation.Table)
	}
	builder := &tableBuilder{Executor: e, relation: *relation, table: table, previous: table.Clone(), mayHaveRows: true}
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
	if b.table.LastColumnID > schema.MaxColumnID {
		return sqlerror.New(sqlerror.TooManyColumns, "tables can have at most %d columns", schema.MaxColumnID)
	}
	if len(b.table.Checks) > MaxCheckCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a table can have at most %d CHECK constraints", MaxCheckCount)
	}
	if err := planner.NormalizeTable(b.Catalog, b.Environment, b.table, b.previous); err != nil {
		return err
	}
	if err := b.checkComputedValues(); err != nil {
		return err
	}
	return b.Editor.Put(b.relation)
}

func (b *tableBuilder) hasColumn(name string) bool {
	_, isFound := b.table.FindColumn(name)
	return isFound
}

func (b *tableBuilder) findColumn(name string) (int, *sqlerror.Error) {
	ordinal, isFound := b.table.FindColumn(name)
	if !isFound {
		return 0, sqlerror.New(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", name, b.table.Name)
	}
	return ordinal, nil
}

func checkStorageOptions(options []*pg.Node, tablespace, accessMethod string) error {
	if tablespace != "" || accessMethod != "" {
		return sqlerror.Unsupported("TABLESPACE or USING")
	}
	for _, option := range options {
		// fillfactor tunes heap pages and has no visible effect. pgbench sets it.
		if name := option.GetDefElem().Defname; name != "fillfactor" {
			return sqlerror.Unsupported("the storage parameter %q", name)
		}
	}
	return nil
}

func (e *Executor) createTable(ctx context.Context, statement *pg.CreateStmt) error {
	switch {
	case statement.Partspec != nil || statement.Partbound != nil:
		return sqlerror.Unsupported("PARTITION").WithHint("Use one table. It is split by its primary key.")
	case len(statement.InhRelations) > 0:
		return sqlerror.Unsupported("INHERITS")
	case statement.OfTypename != nil:
		return sqlerror.Unsupported("CREATE TABLE OF")
	}
	if err := checkStorageOptions(statement.Options, statement.Tablespacename, statement.AccessMethod); err != nil {
		return err
	}
	builder, err := e.beginTable(ctx, statement.Relation, statement.IfNotExists, statement.Oncommit)
	if builder == nil {
		return err
	}
	for _, element := range statement.TableElts {
		if element.GetTableLikeClause() != nil {
			return sqlerror.Unsupported("CREATE TABLE (LIKE ...)")
		}
		if definition := element.GetColumnDef(); definition != nil {
			if err := builder.addColumn(ctx, definition); err != nil {
				return err
			}
		}
	}
	for _, element := range statement.TableElts {
		if constraint := element.GetConstraint(); constraint != nil {
			if err := builder.addConstraint(ctx, constraint, parser.ListNames(constraint.Keys)); err != nil {
				return err
			}
		}
	}
	builder.removeRepeatedKeys(statement)
	return builder.finish()
}

// removeRepeatedKeys removes each unique constraint of a new table that has a generated name and repeats another key, as PostgreSQL does.
func (b *tableBuilder) removeRepeatedKeys(statement *pg.CreateStmt) {
	var writtenNames []string
	for _, element := range statement.TableElts {
		for _, node := range append([]*pg.Node{element}, element.GetColumnDef().GetConstraints()...) {
			writtenNames = append(writtenNames, node.GetConstraint().GetConname())
		}
	}
	kept := []schema.Index{{Columns: b.table.PrimaryKey}}
	for _, index := range b.table.Indexes {
		if slices.Contains(writtenNames, index.Name) || !slices.ContainsFunc(kept, func(other schema.Index) bool {
			return slices.Equal(other.Columns, index.Columns) && slices.Equal(other.Included, index.Included)
		}) {
			kept = append(kept, index)
		}
	}
	b.table.Indexes = kept[1:]
}

// CreateTableAs creates the empty table of a CREATE TABLE AS, and returns its qualified name if it did.
func (e *Executor) CreateTableAs(ctx context.Context, statement *pg.CreateTableAsStmt, columns []planner.Column) (*pg.RangeVar, error) {
	into := statement.Into
	if statement.Objtype != pg.ObjectType_OBJECT_TABLE {
		return nil, sqlerror.Unsupported("CREATE MATERIALIZED VIEW")
	}
	if err := checkStorageOptions(slices.DeleteFunc(slices.Clone(into.Options), parser.IsSnapshotOption), into.TableSpaceName, into.AccessMethod); err != nil {
		return nil, err
	}
	names, err := nameColumns(columns, into.ColNames)
	if err != nil {
		return nil, err
	}
	builder, err := e.beginTable(ctx, into.Rel, statement.IfNotExists, into.OnCommit)
	if builder == nil {
		return nil, err
	}
	for i, column := range columns {
		if err := checkColumnType(names[i], column.Type); err != nil {
			return nil, err
		}
		if !e.isCurrentType(column.Type) {
			return nil, sqlerror.New(sqlerror.UndefinedObject, "type %s of column %q has been dropped since the snapshot", column.Type, names[i]).
				WithHint("Create the type again with the same labels, or cast the column to text.")
		}
		ordinal := builder.table.AddColumn(schema.Column{Name: names[i], Type: column.Type})
		if domain := e.findDomain(column.Domain); domain != nil && domain.Type == column.Type {
			if err := builder.applyDomain(&builder.table.Columns[ordinal], domain); err != nil {
				return nil, err
			}
		}
	}
	return &pg.RangeVar{Schemaname: builder.relation.Schema, Relname: builder.relation.Name}, builder.finish()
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
	if b.hasColumn(definition.Colname) {
		return newRepeatedColumnError(definition.Colname)
	}
	if definition.Compression != "" || definition.StorageName != "" {
		return sqlerror.Unsupported("COMPRESSION or STORAGE of a column")
	}
	if collation := parser.ListNames(definition.CollClause.GetCollname()); len(collation) > 0 {
		if name := collation[len(collation)-1]; name != "C" && name != "POSIX" && name != "default" {
			return sqlerror.Unsupported("the collation %q", name)
		}
	}
	typeNames := parser.ListNames(definition.TypeName.Names)
	columnType, isSerial := serialTypes[typeNames[0]]
	domain := &schema.UserType{}
	if isSerial = isSerial && len(typeNames) == 1 && definition.TypeName.ArrayBounds == nil; !isSerial {
		if domain, err = planner.BindColumnType(b.Catalog, definition.TypeName); err != nil {
			return err
		}
		columnType = domain.Type
	}
	if columnType.Kind == types.KindUnknown || columnType.Kind == types.KindVoid || columnType == types.Int2Vector {
		return sqlerror.New(sqlerror.InvalidTableDefinition, "column %q has pseudo-type %s", definition.Colname, columnType)
	}
	if err := checkColumnType(definition.Colname, columnType); err != nil {
		return err
	}
	ordinal := b.table.AddColumn(schema.Column{Name: definition.Colname, Type: columnType})
	column := &b.table.Columns[ordinal]
	if isSerial {
		if err := b.attachSequence(ctx, column, nil); err != nil {
			return err
		}
	}
	for _, node := range definition.Constraints {
		if err := b.addColumnConstraint(ctx, column, node.GetConstraint()); err != nil {
			return err
		}
	}
	if !domain.IsDomain {
		return nil
	}
	return b.applyDomain(column, domain)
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
			if b.mayHaveRows {
				return sqlerror.Unsupported("adding a generated column to an existing table")
			}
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
	if constraint.Deferrable || len(constraint.Including) > 0 && constraint.Contype != pg.ConstrType_CONSTR_UNIQUE || constraint.NullsNotDistinct || constraint.SkipValidation || constraint.Indexname != "" {
		return sqlerror.Unsupported("DEFERRABLE, INCLUDE, NULLS NOT DISTINCT, NOT VALID or USING INDEX in a constraint")
	}
	if err := checkStorageOptions(constraint.Options, constraint.Indexspace, ""); err != nil {
		return err
	}
	switch constraint.Contype {
	case pg.ConstrType_CONSTR_PRIMARY:
		return b.addPrimaryKey(ctx, constraint.Conname, columnNames)
	case pg.ConstrType_CONSTR_UNIQUE:
		return b.addIndex(ctx, schema.Index{Name: constraint.Conname, IsUnique: true, Origin: schema.OriginUniqueConstraint},
			columnNames, parser.ListNames(constraint.Including)...)
	case pg.ConstrType_CONSTR_CHECK:
		return b.addCheck(constraint, parser.ListColumnNames(constraint.RawExpr))
	case pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		return nil
	case pg.ConstrType_CONSTR_FOREIGN:
		return sqlerror.Unsupported("FOREIGN KEY").WithHint("Check the reference in the transaction that writes it, with SELECT ... FOR KEY SHARE.")
	default:
		return sqlerror.Unsupported("the constraint %s", strings.TrimPrefix(formatEnum(constraint.Contype.String(), "CONSTR_"), "ATTR "))
	}
}

// hasConstraint reports whether the table has a constraint or index called name.
func (b *tableBuilder) hasConstraint(name string) bool {
	return name == b.table.PrimaryKeyName || hasCheck(b.table, name) ||
		slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool { return index.Name == name })
}

func hasCheck(table *schema.Table, name string) bool {
	return slices.ContainsFunc(table.Checks, func(check schema.Check) bool { return check.Name == name && !check.IsFromDomain })
}

// addCheck takes the columns that the check reads. A single one is a part of the generated name.
func (b *tableBuilder) addCheck(constraint *pg.Constraint, columnNames []string) error {
	if constraint.Conname != "" && b.hasConstraint(constraint.Conname) {
		return sqlerror.New(sqlerror.DuplicateObject, "constraint %q for relation %q already exists", constraint.Conname, b.table.Name)
	}
	text, err := b.excerpter.ExtractExpression(constraint.RawExpr)
	if len(columnNames) > 1 {
		columnNames = nil
	}
	name := constraint.Conname
	if name == "" {
		name = chooseName(b.table.Name, columnNames, "check", b.hasConstraintInSchema)
	}
	b.table.Checks = append(b.table.Checks, schema.Check{Name: name, Expression: text, IsValidating: b.mayHaveRows})
	return err
}

// setNotNull uses a pending CHECK if rows may violate the constraint.
func (b *tableBuilder) setNotNull(ordinal int) {
	column := &b.table.Columns[ordinal]
	if column.Domain != nil {
		column.Domain = &schema.DomainUse{Name: column.Domain.Name, InheritsDefault: column.Domain.InheritsDefault}
	}
	if column.NotNull || !b.mayHaveRows {
		column.NotNull = true
		return
	}
	b.table.Checks = append(b.table.Checks, schema.Check{
		Name:       chooseName(b.table.Name, []string{column.Name}, "not_null", b.hasConstraint),
		Expression: expr.QuoteIdentifier(column.Name) + " IS NOT NULL", IsValidating: true, NotNullColumnID: column.ID,
	})
}

// checkColumnType refuses an array of an enum, and bpchar without a length: a row stores no trailing spaces, and only the length can restore them.
func checkColumnType(name string, columnType types.Type) error {
	if columnType.Kind == types.KindEnum && columnType.IsArray {
		return sqlerror.Unsupported("the column %q with an array of an enum", name).WithHint("Use text[].")
	}
	if columnType.WithoutPadding().Kind == types.KindChar && columnType.Modifier == 0 {
		return sqlerror.Unsupported("the column %q of type bpchar without a length", name).WithHint("Use char(n) or text.")
	}
	return nil
}
