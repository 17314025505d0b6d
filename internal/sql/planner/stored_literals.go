package planner

import (
	"cmp"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// A literal such as '2026-01-01' as a timestamptz, or 'today', depends on the time zone, the clock or the date order. In SQL that
// the catalog stores, it must mean the same to every session, so its value at the definition replaces it.

// NormalizeView returns the text of a new view's query with such literals evaluated in environment, and with its names qualified.
func NormalizeView(catalog Catalog, environment *expr.Environment, query string) (string, error) {
	return runBinder(catalog, "", nil, func(b *binder) string {
		return b.normalizeQuery(environment, query)
	})
}

// normalizeQuery is normalizeText for a view. It also adds an alias to each output whose name would differ between stored SQL and a statement.
func (b *binder) normalizeQuery(environment *expr.Environment, query string) string {
	normalize := func(text string) string {
		b.neededAliases, b.relationCount = map[int32]string{}, 0
		return b.names.normalizeText(environment, parser.ParseQuery, text, func(node *pg.Node) { b.bindStatement(node) })
	}
	if normalized := normalize(query); len(b.neededAliases) == 0 {
		return normalized
	}
	return normalize(must(parser.AddAliases(query, b.neededAliases)))
}

// NormalizeTable is NormalizeView for the expressions of table. Those that previous also has are stored SQL.
func NormalizeTable(catalog Catalog, environment *expr.Environment, table, previous *schema.Table) error {
	_, err := runBinder(catalog, "", nil, func(b *binder) struct{} { return b.normalizeTable(environment, table, previous) })
	return err
}

// QualifyView returns the stored query of a view with every name qualified.
func QualifyView(catalog Catalog, query string) (string, error) {
	return runBinder(catalog, "", nil, func(b *binder) string {
		b.names.isStored, b.names.qualifiesPublic = true, true
		return b.normalizeQuery(nil, query)
	})
}

// QualifyTable is QualifyView for a copy of a stored table.
func QualifyTable(catalog Catalog, table *schema.Table) (*schema.Table, error) {
	return runBinder(catalog, "", nil, func(b *binder) *schema.Table {
		qualified := table.Clone()
		b.names.qualifiesPublic = true
		b.normalizeTable(nil, qualified, table)
		return qualified
	})
}

// ParseQualifiedDefault returns the default of column, or else that of its domain, or NULL. It means the same under every search path.
func ParseQualifiedDefault(catalog Catalog, column schema.Column) (*pg.Node, error) {
	if column.Domain != nil {
		column.Default = cmp.Or(column.Default, column.Domain.Default)
	}
	column.Default, column.Generated = cmp.Or(column.Default, "NULL"), ""
	qualified, err := QualifyTable(catalog, &schema.Table{Columns: []schema.Column{column}})
	if err != nil {
		return nil, err
	}
	return parser.ParseExpression(qualified.Columns[0].Default)
}

func (b *binder) normalizeTable(environment *expr.Environment, table, previous *schema.Table) struct{} {
	normalize := func(text *string, isStored bool, bind func(*pg.Node)) {
		if b.names.isStored = isStored; *text != "" {
			*text = b.names.normalizeText(environment, parser.ParseExpression, *text, bind)
		}
	}
	for i, column := range table.Columns {
		isStored := slices.ContainsFunc(previous.Columns, func(old schema.Column) bool { return old.ID == column.ID && old.Default == column.Default })
		normalize(&table.Columns[i].Default, isStored, func(node *pg.Node) { b.bindDefaultExpression(node, column) })
		normalize(&table.Columns[i].Generated, column.ID <= previous.LastColumnID, func(node *pg.Node) {
			b.values.coerceToColumn(b.bindRowExpression(table, node), column)
		})
	}
	for i := range table.Indexes {
		index, bind := &table.Indexes[i], func(node *pg.Node) { b.bindRowExpression(table, node) }
		isStored := slices.ContainsFunc(previous.Indexes, func(old schema.Index) bool { return old.Name == index.Name || old.ID == index.ID })
		normalize(&index.Predicate, isStored, bind)
		for j := range index.Expressions {
			normalize(&index.Expressions[j].Text, isStored, bind)
		}
	}
	for i, check := range table.Checks {
		normalize(&table.Checks[i].Expression,
			slices.ContainsFunc(previous.Checks, func(old schema.Check) bool { return old.Name == check.Name }),
			func(node *pg.Node) { b.bindCheckCondition(table, node) })
	}
	return struct{}{}
}

// normalizeText parses and binds text, and returns it with such literals evaluated, unless environment is nil, and its names qualified.
func (nr *nameResolver) normalizeText(environment *expr.Environment, parse func(string) (*pg.Node, error), text string, bind func(*pg.Node)) string {
	return must(parser.EditText(parse, text, func(node *pg.Node) parser.Edits {
		casts, values := map[*pg.A_Const][]*expr.Expr{}, map[*pg.A_Const]string{}
		nr.edits = parser.Edits{Literals: values, Relations: map[*pg.RangeVar]string{}, Types: map[*pg.TypeName]string{}}
		nr.literals, nr.resolver.DeferredLiteralCasts = map[*expr.Expr]*pg.A_Const{}, nil
		nr.resolver.VisitLiteralCast = func(cast *expr.Expr) {
			literal := nr.literals[cast.Arguments[0]]
			casts[literal] = append(casts[literal], cast)
		}
		bind(node)
		for _, cast := range nr.resolver.DeferredLiteralCasts {
			if literal := nr.literals[cast.Arguments[0]]; literal.GetSval() != nil && values[literal] == "" && environment != nil {
				values[literal] = formatLiteral(environment, casts[literal])
			}
		}
		return nr.edits
	}))
}

// formatLiteral returns a text that gives each of casts, in every session, the value that it has in environment.
// BETWEEN and IN cast one literal to the type of each value that they compare it with.
func formatLiteral(environment *expr.Environment, casts []*expr.Expr) string {
	values := mapSlice(casts, func(cast *expr.Expr) types.Datum { return must(cast.Evaluate(environment, nil)) })
	isValid := func(text string) bool {
		return slices.EqualFunc(casts, values, func(cast *expr.Expr, value types.Datum) bool {
			folded, err := new(expr.Resolver).Coerce(expr.NewConstant(types.NewString(text), types.Unknown), cast.Type, expr.Explicit)
			return err == nil && folded.Kind == expr.KindConstant && types.Compare(folded.Value, value) == 0
		})
	}
	for _, location := range []*time.Location{time.UTC, cmp.Or(environment.TimeZone.Location, time.UTC)} {
		for i, cast := range casts {
			if text := types.FormatText(cast.Type, values[i], location); len(casts) == 1 || isValid(text) {
				return text
			}
		}
	}
	panic(bindFailure{sqlerror.Unsupported("storing the literal %q with several types", casts[0].Arguments[0].Value.Text()).
		WithHint("Write each comparison separately, or cast the literal.")})
}
