package planner

import (
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// A string literal of stored SQL takes its type from the column beside it, so a new type of that column would give it another value.

// PinLiterals precedes the change of the column at ordinal to nextType. It edits the column's default and the table's row
// expressions so that their literals keep their values. Dates and times are converted in environment, like the rows.
func PinLiterals(catalog Catalog, environment *expr.Environment, table *schema.Table, ordinal int, nextType types.Type) error {
	retyped := table.Clone()
	retyped.Columns[ordinal].Type, retyped.Columns[ordinal].Domain = nextType, nil
	change := typeChange{catalog: catalog, environment: environment, previous: table, next: retyped, ordinal: ordinal}
	err := change.pinText(&table.Columns[ordinal].Default, func(b *binder, table *schema.Table, node *pg.Node) {
		b.bindDefaultExpression(node, table.Columns[ordinal])
	})
	for _, text := range table.ListRowExpressions() {
		if err == nil {
			err = change.pinText(text, func(b *binder, table *schema.Table, node *pg.Node) { b.bindRowExpression(table, node) })
		}
	}
	return err
}

// typeChange has a table before and after the change of the column at ordinal.
type typeChange struct {
	catalog        Catalog
	environment    *expr.Environment
	previous, next *schema.Table
	ordinal        int
}

type tableBinding func(*binder, *schema.Table, *pg.Node)

// listLiteralCasts returns the casts of the string literals of text, by their locations.
func (c typeChange) listLiteralCasts(table *schema.Table, text string, bind tableBinding) (map[int32][]*expr.Expr, error) {
	return runBinder(c.catalog, "", nil, func(b *binder) map[int32][]*expr.Expr {
		casts := map[int32][]*expr.Expr{}
		b.names.isStored = true
		b.names.normalizeText(nil, parser.ParseExpression, text, func(node *pg.Node) {
			b.resolver.VisitLiteralCast = func(cast *expr.Expr) {
				if literal := b.names.literals[cast.Arguments[0]]; literal.GetSval() != nil {
					casts[literal.Location] = append(casts[literal.Location], cast)
				}
			}
			bind(b, table, node)
		})
		return casts
	})
}

// getLiteralType returns the part of valueType that determines how a literal is read.
func getLiteralType(valueType types.Type) types.Type {
	if valueType.Kind == types.KindVarchar {
		valueType.Kind = types.KindText
	}
	return valueType.WithoutModifier().WithoutPadding()
}

func haveSameLiteralType(a, b *expr.Expr) bool {
	return getLiteralType(a.Type) == getLiteralType(b.Type)
}

func (c typeChange) pinText(text *string, bind tableBinding) error {
	if *text == "" {
		return nil
	}
	previousCasts, err := c.listLiteralCasts(c.previous, *text, bind)
	if err != nil {
		return err
	}
	// If a literal is invalid in the new type, the others of the column's type count as changed too.
	nextCasts, bindErr := c.listLiteralCasts(c.next, *text, bind)
	columnKind, literals := getLiteralType(c.previous.Columns[c.ordinal].Type).Kind, map[int32]parser.TypedLiteral{}
	for location, casts := range previousCasts {
		switch {
		case bindErr == nil && slices.EqualFunc(casts, nextCasts[location], haveSameLiteralType):
		case bindErr != nil && getLiteralType(casts[0].Type).Kind != columnKind:
		case slices.ContainsFunc(casts, func(other *expr.Expr) bool { return !haveSameLiteralType(other, casts[0]) }):
			return sqlerror.Unsupported("changing the type of a column beside the literal %q, which has several types,", casts[0].Arguments[0].Value.Text()).
				WithHint("Drop that constraint or index first, and create it again afterwards.")
		default:
			if literals[location], err = c.pinLiteral(casts[0], nextCasts[location]); err != nil {
				return err
			}
		}
	}
	if len(literals) > 0 {
		*text, err = parser.ReplaceLiterals(*text, literals)
	}
	return err
}

// pinLiteral returns a literal with the value of cast, in place of one that would have nextCasts. A cast between a
// timestamptz and a local time would depend on the zone of each session, so it happens now.
func (c typeChange) pinLiteral(cast *expr.Expr, nextCasts []*expr.Expr) (parser.TypedLiteral, error) {
	literalType, columnType := getLiteralType(cast.Type), c.next.Columns[c.ordinal].Type.Element()
	isLocal := func(t types.Type) bool {
		return t.Element().Category() == types.CategoryDateTime && t.Kind != types.KindTimestampTZ
	}
	switch {
	case literalType.Kind == types.KindTimestampTZ && isLocal(columnType):
		literalType.Kind = types.KindTimestamp
	case isLocal(literalType) && len(nextCasts) > 0 && nextCasts[0].Type.Kind == types.KindTimestampTZ:
		literalType.Kind = types.KindTimestampTZ
	default:
		return parser.TypedLiteral{Value: cast.Arguments[0].Value.Text(), TypeName: formatTypeName(literalType)}, nil
	}
	converted, err := new(expr.Resolver).Coerce(cast, literalType, expr.Explicit)
	if err != nil {
		return parser.TypedLiteral{}, err
	}
	value, err := converted.Evaluate(c.environment, nil)
	if err != nil {
		return parser.TypedLiteral{}, err
	}
	return parser.TypedLiteral{Value: types.FormatText(literalType, value, time.UTC), TypeName: formatTypeName(literalType)}, nil
}

// formatTypeName returns valueType, which has no modifier, as stored SQL.
func formatTypeName(valueType types.Type) string {
	switch {
	case valueType.IsArray:
		return formatTypeName(valueType.Element()) + "[]"
	case valueType.Kind == types.KindEnum:
		return expr.QuoteIdentifier(valueType.Enum.Schema) + "." + expr.QuoteIdentifier(valueType.Enum.Name)
	case valueType.Kind == types.KindChar:
		return "bpchar" // The type character has the length 1.
	default:
		return valueType.String()
	}
}
