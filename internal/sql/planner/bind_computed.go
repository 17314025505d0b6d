package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// ComputedValues holds the expressions whose results a table stores, over a table row. They depend on neither the
// catalog nor the Environment.
type ComputedValues struct {
	// Generated[i] is the value of the column at GeneratedOrdinals[i].
	GeneratedOrdinals []int
	Generated         []*expr.Expr
	// Indexes has an element for each index of the table.
	Indexes []expr.IndexExpressions
	// MutableTexts has the expressions whose results depend on a type or a name in the catalog. Releases up to 0.4.0
	// have stored such definitions, so they still bind. A new one is refused.
	MutableTexts []string
}

// BindComputedValues binds the generated columns, index expressions and index predicates of table.
func BindComputedValues(table *schema.Table) (ComputedValues, error) {
	computed := ComputedValues{Indexes: make([]expr.IndexExpressions, len(table.Indexes))}
	return runBinder(nil, "", nil, func(b *binder) ComputedValues {
		b.names.isStored, b.values.rowTable = true, table
		bind := func(text string, convert func(*expr.Expr) *expr.Expr) *expr.Expr {
			b.values.hasFoldedType = false
			value := convert(b.bindRowExpression(table, must(parser.ParseExpression(text))))
			if value.Contains(isMutable) || !value.IsSerializable() || value.ListClockReadings() != 0 {
				panic(bindFailure{NewMutableError(text)})
			}
			if b.values.hasFoldedType || value.Contains(convertsObjectName) {
				computed.MutableTexts = append(computed.MutableTexts, text)
			}
			rejectIf(b.builder.usesAllColumns, "a whole row in an index or a generated column")
			return value
		}
		for ordinal, column := range table.Columns {
			if column.Generated == "" {
				continue
			}
			value := bind(column.Generated, func(value *expr.Expr) *expr.Expr { return b.values.coerceToColumn(value, column) })
			if slices.ContainsFunc(value.Columns(), func(source int) bool { return table.Columns[source].Generated != "" }) {
				fail(sqlerror.InvalidObjectDefinition, "generated column %q cannot use a generated column", column.Name)
			}
			computed.GeneratedOrdinals, computed.Generated = append(computed.GeneratedOrdinals, ordinal), append(computed.Generated, value)
		}
		for i, index := range table.Indexes {
			for _, expression := range index.Expressions {
				computed.Indexes[i].Keys = append(computed.Indexes[i].Keys, bind(expression.Text, b.values.resolveUnknown))
			}
			if index.Predicate != "" {
				computed.Indexes[i].Predicate = bind(index.Predicate, func(value *expr.Expr) *expr.Expr { return must(b.resolver.CoerceToBool("WHERE", value)) })
			}
		}
		return computed
	})
}

// NewMutableError returns the error for text as the expression of an index or a generated column.
func NewMutableError(text string) *sqlerror.Error {
	return sqlerror.New(sqlerror.InvalidObjectDefinition, "the expression %s of an index or a generated column is not immutable", text)
}

// CopyStarName marks the * that stands for the columns of COPY table TO. SQL cannot name a *.
const CopyStarName = "copy"

// omitGeneratedColumns takes the visible columns of table, which is nil for a view.
func omitGeneratedColumns(columns []namedValue, table *schema.Table) []namedValue {
	if table == nil {
		return columns
	}
	return slices.DeleteFunc(columns, func(column namedValue) bool {
		ordinal, _ := table.FindColumn(column.name)
		return table.Columns[ordinal].Generated != ""
	})
}

// IsGeneratedFrom reports whether a generated column reads the column at ordinal.
func (c ComputedValues) IsGeneratedFrom(ordinal int) bool {
	return logical.CollectColumns(c.Generated...).Contains(ordinal)
}

// ReadsColumn reports whether any of the expressions reads the column at ordinal.
func (c ComputedValues) ReadsColumn(ordinal int) bool {
	return c.IsGeneratedFrom(ordinal) || slices.ContainsFunc(c.Indexes, func(index expr.IndexExpressions) bool { return index.ReadsColumn(ordinal) })
}

// CheckConversion fails unless node, the USING of a change of type, yields one value from a row of table alone.
func CheckConversion(catalog Catalog, table *schema.Table, node *pg.Node) (isRepeatable bool, err error) {
	conversion, err := runBinder(catalog, "", nil, func(b *binder) *expr.Expr {
		s, _ := b.builder.enterRowScope(table, "transform expressions")
		return rejectParameters(b.bindExpression(s, node))
	})
	return err == nil && conversion.IsRepeatable(), err
}

// BindConversion returns the value that node, an expression over a row of table, gives to column.
func BindConversion(catalog Catalog, table *schema.Table, node *pg.Node, column schema.Column) (*expr.Expr, error) {
	return runBinder(catalog, "", nil, func(b *binder) *expr.Expr { return b.values.coerceToColumn(b.bindRowExpression(table, node), column) })
}

// bindRowExpression returns node as an expression over a row of table.
func (b *binder) bindRowExpression(table *schema.Table, node *pg.Node) *expr.Expr {
	s, row := b.builder.enterRowScope(table, "index and column generation expressions")
	return toRowExpression(row, rejectParameters(b.bindExpression(s, node)))
}

// enterRowScope returns a scope with only the columns of table, and these columns.
func (pb *planBuilder) enterRowScope(table *schema.Table, clauseName string) (*scope, []*expr.Expr) {
	columns := &schema.Table{Name: table.Name, Columns: table.Columns, PrimaryKey: table.PrimaryKey}
	row := pb.bindTable(&Relation{Name: table.Name, Table: columns}, nil)
	return &scope{namespace: row.namespace, clause: clause{name: clauseName}}, row.node.Defined
}

// clockFunctions read the clock although they may have arguments.
var clockFunctions = []string{"age", "localtime", "localtimestamp"}

// isMutable reports whether the node e may depend on the clock, the time zone or the labels of an enum.
func isMutable(e *expr.Expr) bool {
	if isEnum := func(e *expr.Expr) bool { return e.Type.Kind == types.KindEnum }; e.Kind == expr.KindCast && isEnum(e) ||
		(e.Kind == expr.KindCast || e.Kind == expr.KindCall) && e.Type.Element().Class() == types.ClassString && slices.ContainsFunc(e.Arguments, isEnum) {
		return true
	}
	return dependsOnTimeZone(e) || e.Kind == expr.KindCall && (e.Function.Volatility == expr.Volatile || len(e.Arguments) == 0)
}

// convertsObjectName reports whether the node e converts between an object ID and its name, which only a query can look up.
func convertsObjectName(e *expr.Expr) bool {
	isObjectID := func(e *expr.Expr) bool {
		return e.Type.Element() == types.RegType || expr.IsCatalogReference(e.Type.Element())
	}
	isText := func(e *expr.Expr) bool { return e.Type.Element().Class() == types.ClassString }
	return e.Kind == expr.KindCast && isObjectID(e) && isText(e.Arguments[0]) ||
		(e.Kind == expr.KindCast || e.Kind == expr.KindCall) && isText(e) && slices.ContainsFunc(e.Arguments, isObjectID)
}

// dependsOnTimeZone reports whether the node e may depend on the time zone.
func dependsOnTimeZone(e *expr.Expr) bool {
	hasZone := e.Type.Kind == types.KindTimestampTZ ||
		slices.ContainsFunc(e.Arguments, func(argument *expr.Expr) bool { return argument.Type.Kind == types.KindTimestampTZ })
	switch e.Kind {
	case expr.KindCall:
		return hasZone && e.Function.Name != "timezone" || slices.Contains(clockFunctions, e.Function.Name) || e.Function.Name == "current_date"
	case expr.KindCast:
		source, target := e.Arguments[0].Type.Element(), e.Type.Element()
		return source.Kind != target.Kind && (hasZone || target.Category() == types.CategoryDateTime && source.Category() != types.CategoryDateTime)
	default:
		return false
	}
}
