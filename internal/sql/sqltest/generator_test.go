package sqltest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// valueKind is a family of mutually comparable types.
type valueKind int

const (
	integerKind valueKind = iota
	numericKind
	textKind
	booleanKind
	timeKind
	kindCount
)

// column is an expression that a generated expression may use.
type column struct {
	sql  string
	kind valueKind
}

// tableColumns holds the columns that the tables of testdata/schema.sql share.
var tableColumns = []column{
	{"id", integerKind}, {"k", integerKind}, {"s", integerKind}, {"n", numericKind},
	{"t", textKind}, {"f", booleanKind}, {"d", timeKind}, {"ts", timeKind},
}

var literals = [kindCount][]struct{ text, typeName string }{
	integerKind: {{"0", "int"}, {"1", "int"}, {"2", "int8"}, {"3", "int"}, {"4", "int2"}, {"7", "int"}, {"-1", "int"}, {nullText, "int"}},
	numericKind: {{"0.5", "numeric"}, {"2", "numeric"}, {"3.00", "numeric"}, {"-1.5", "numeric"}, {"2.5", "numeric"}},
	textKind:    {{"a", "text"}, {"ab", "text"}, {"b", "varchar"}, {"", "text"}, {nullText, "text"}},
	booleanKind: {{"true", "bool"}, {"false", "bool"}, {nullText, "bool"}},
	timeKind:    {{"2024-01-02", "date"}, {"2024-01-03", "date"}, {"2024-01-01 18:00", "timestamptz"}, {"2024-01-02 12:00", "timestamp"}},
}

// generator produces queries whose results are determined by the data: every
// LIMIT and order-sensitive function has a total order.
type generator struct {
	random     *rand.Rand
	aliasCount int
	parameters []string
}

func generateQuery(seed, queryIndex uint64) statement {
	g := &generator{random: rand.New(rand.NewPCG(seed, queryIndex))}
	return statement{sql: g.generateSelect(nil, g.pickKinds(), 1+g.random.IntN(3)), parameters: g.parameters}
}

func pick[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *generator) isChosen(percent int) bool { return g.random.IntN(100) < percent }

func (g *generator) pickKind() valueKind {
	return pick(g, integerKind, integerKind, integerKind, numericKind, textKind, booleanKind, timeKind)
}

func (g *generator) pickKinds() []valueKind {
	return []valueKind{g.pickKind(), g.pickKind(), g.pickKind()}[:1+g.random.IntN(3)]
}

// expand replaces each placeholder of template: # by a value of kind, ? by a
// condition, and @ by an integer.
func (g *generator) expand(template string, scope []column, kind valueKind, depth int) string {
	var text strings.Builder
	for _, character := range template {
		switch character {
		case '#':
			text.WriteString(g.generateValue(scope, kind, depth-1))
		case '?':
			text.WriteString(g.generateCondition(scope, depth-1))
		case '@':
			text.WriteString(g.generateValue(scope, integerKind, depth-1))
		default:
			text.WriteRune(character)
		}
	}
	return text.String()
}

func (g *generator) generateLiteral(kind valueKind) string {
	literal := pick(g, literals[kind]...)
	if g.isChosen(20) {
		g.parameters = append(g.parameters, literal.text)
		return fmt.Sprintf("$%d::%s", len(g.parameters), literal.typeName)
	}
	if literal.text == nullText {
		return "NULL::" + literal.typeName
	}
	return fmt.Sprintf("'%s'::%s", literal.text, literal.typeName)
}

func (g *generator) generateColumn(scope []column, kind valueKind) string {
	candidates := slices.DeleteFunc(slices.Clone(scope), func(c column) bool { return c.kind != kind })
	if len(candidates) == 0 {
		return g.generateLiteral(kind)
	}
	return pick(g, candidates...).sql
}

var valueTemplates = [kindCount][]string{
	integerKind: {"(# + #)", "(# - #)", "(# % 3)", "(# / 2)", "abs(#)"},
	numericKind: {"(# + #)", "(# * @)", "round(#)"},
	textKind:    {"(# || #)", "upper(#)", "left(#, 1)", "(@)::text"},
	booleanKind: {"?"},
	timeKind:    {"(# + interval '1 day')", "date_trunc('day', #)", "(#)::date"},
}

func (g *generator) generateValue(scope []column, kind valueKind, depth int) string {
	switch choice := g.random.IntN(100); {
	case choice < 12:
		return g.generateLiteral(kind)
	case choice < 65 || depth <= 0:
		return g.generateColumn(scope, kind)
	case choice < 80:
		return g.expand(pick(g, valueTemplates[kind]...), scope, kind, depth)
	case choice < 90:
		return g.expand(pick(g, "coalesce(#, #)", "nullif(#, #)", "greatest(#, #)", "CASE WHEN ? THEN # ELSE # END", "CASE @ WHEN @ THEN # END"), scope, kind, depth)
	default:
		return g.generateScalarSubquery(scope, kind, depth-1)
	}
}

func (g *generator) generateScalarSubquery(outer []column, kind valueKind, depth int) string {
	from, columns := g.generateFrom(outer, depth)
	where := g.generateWhere(columns, outer, depth)
	if g.isChosen(60) {
		return fmt.Sprintf("(SELECT %s FROM %s%s)", g.generateAggregate(columns, kind), from, where)
	}
	return fmt.Sprintf("(SELECT %s FROM %s%s ORDER BY 1 LIMIT 1)", g.generateValue(slices.Concat(columns, outer), kind, depth), from, where)
}

func (g *generator) pickComparison() string {
	return pick(g, "=", "=", "=", "<", "<=", ">", ">=", "<>")
}

func (g *generator) generateCondition(scope []column, depth int) string {
	kind := g.pickKind()
	switch choice := g.random.IntN(100); {
	case choice < 25:
		literalKind := kind
		if kind == integerKind && g.isChosen(20) {
			literalKind = numericKind
		}
		return fmt.Sprintf("(%s %s %s)", g.generateColumn(scope, kind), g.pickComparison(), g.generateLiteral(literalKind))
	case choice < 45 || depth <= 0:
		return g.expand(pick(g, "(# "+g.pickComparison()+" #)", "(# IS NULL)", "(# IS NOT NULL)"), scope, kind, depth)
	case choice < 55:
		return g.expand(pick(g, "(# IN (#, #))", "(# NOT IN (#, #))", "(# BETWEEN # AND #)", "(# IS DISTINCT FROM #)", "(# = ANY (ARRAY[#, #]))"), scope, kind, depth)
	case choice < 60:
		other := g.pickKind()
		return fmt.Sprintf("((%s, %s) %s (%s, %s))", g.generateColumn(scope, kind), g.generateColumn(scope, other),
			g.pickComparison(), g.generateLiteral(kind), g.generateLiteral(other))
	case choice < 62:
		return fmt.Sprintf("(%s LIKE '%s')", g.generateColumn(scope, textKind), pick(g, "a%", "ab", "a_", "%b"))
	case choice < 80:
		return g.expand(pick(g, "(? AND ?)", "(? OR ?)", "(? OR ?)", "(NOT ?)", "(? IS NOT TRUE)"), scope, kind, depth)
	case choice < 88:
		return fmt.Sprintf("(%sEXISTS (%s))", pick(g, "", "NOT "), g.generateSelect(scope, []valueKind{kind}, depth-1))
	case choice < 90:
		return g.expand("((#, @) "+pick(g, "IN", "NOT IN"), scope, kind, depth) + " (" + g.generateSelect(scope, []valueKind{kind, integerKind}, depth-1) + "))"
	default:
		operator := pick(g, "IN", "IN", "NOT IN", g.pickComparison()+" ANY", g.pickComparison()+" ALL")
		return fmt.Sprintf("(%s %s (%s))", g.generateValue(scope, kind, depth-1), operator, g.generateSelect(scope, []valueKind{kind}, depth-1))
	}
}

func (g *generator) generateEquality(left, right []column) string {
	kind := pick(g, integerKind, g.pickKind())
	return g.generateColumn(left, kind) + " = " + g.generateColumn(right, kind)
}

func (g *generator) generateWhere(columns, outer []column, depth int) string {
	var conditions []string
	if len(outer) > 0 && g.isChosen(60) {
		conditions = append(conditions, g.generateEquality(columns, outer))
	}
	if g.isChosen(25) {
		columns = slices.Concat(columns, outer)
	}
	for range pick(g, 0, 0, 1, 1, 1, 2) {
		conditions = append(conditions, g.generateCondition(columns, depth))
	}
	if len(conditions) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

// generateAggregate returns an aggregate of a column of scope, so that it never belongs to an outer query.
func (g *generator) generateAggregate(scope []column, kind valueKind) string {
	argument := g.generateColumn(scope, kind)
	call := pick(g, "min(", "max(") + argument + ")"
	switch kind {
	case integerKind:
		call = pick(g, call, "count(*)", "count("+argument+")", "count(DISTINCT "+argument+")", "sum("+argument+"::int)")
	case numericKind:
		call = pick(g, call, "sum("+argument+")", "sum(DISTINCT "+argument+")")
	case booleanKind:
		call = pick(g, "bool_and(", "bool_or(") + argument + ")"
	default:
	}
	if g.isChosen(15) {
		call += " FILTER (WHERE " + g.generateCondition(scope, 0) + ")"
	}
	return call
}

// generateFromItem returns a table or a derived table, which may refer to outer.
func (g *generator) generateFromItem(outer []column, depth int) (sql string, columns []column) {
	g.aliasCount++
	alias := fmt.Sprintf("r%d", g.aliasCount)
	if depth <= 0 || g.isChosen(70) {
		for _, c := range tableColumns {
			columns = append(columns, column{alias + "." + c.sql, c.kind})
		}
		return pick(g, "a", "a", "a", "a", "b", "b", "b", "b", "c", "c", "c", "empty") + " " + alias, columns
	}
	kinds := append(g.pickKinds(), integerKind)
	for i, kind := range kinds {
		columns = append(columns, column{fmt.Sprintf("%s.c%d", alias, i), kind})
	}
	query := g.generateSelect(outer, kinds, depth-1)
	if g.isChosen(20) {
		query = fmt.Sprintf("WITH w AS (%s) %s", query, pick(g, "TABLE w", "TABLE w UNION TABLE w", "SELECT * FROM w WHERE c0 IN (SELECT c0 FROM w)"))
	}
	return fmt.Sprintf("LATERAL (%s) %s", query, alias), columns
}

func (g *generator) generateFrom(outer []column, depth int) (sql string, columns []column) {
	if g.isChosen(70) {
		outer = nil
	}
	sql, columns = g.generateFromItem(outer, depth)
	for range pick(g, 0, 0, 0, min(depth, 1), min(depth, 1), min(depth, 2)) {
		kind, visible := pick(g, "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"), outer
		if (kind == "INNER" || kind == "LEFT") && g.isChosen(50) {
			visible = slices.Concat(outer, columns)
		}
		right, rightColumns := g.generateFromItem(visible, depth)
		condition := g.generateEquality(columns, rightColumns)
		columns = append(columns, rightColumns...)
		if kind != "FULL" && g.isChosen(35) {
			condition += pick(g, " AND ", " AND ", " OR ") + g.generateCondition(columns, depth-1)
		}
		sql = fmt.Sprintf("%s %s JOIN %s ON %s", sql, kind, right, condition)
	}
	return sql, columns
}

// generateSelect returns a query whose columns c0, c1, ... have kinds.
func (g *generator) generateSelect(outer []column, kinds []valueKind, depth int) string {
	var sql string
	if depth > 0 && g.isChosen(10) {
		operation := pick(g, "UNION", "UNION", "INTERSECT", "EXCEPT") + pick(g, "", " ALL")
		sql = fmt.Sprintf("(%s) %s (%s)", g.generateSelect(outer, kinds, depth-1), operation, g.generateSelect(outer, kinds, depth-1))
	} else {
		sql = g.generateSimpleSelect(outer, kinds, depth)
	}
	if g.isChosen(25) {
		var keys []string
		direction := pick(g, "", " DESC")
		for i := range kinds {
			keys = append(keys, fmt.Sprint(i+1, pick(g, direction, direction, direction, " NULLS FIRST", " DESC NULLS LAST")))
		}
		sql += " ORDER BY " + strings.Join(keys, ", ") + pick(g, "", " LIMIT 1", " LIMIT 4", " LIMIT 5 OFFSET 2", " OFFSET 3")
	}
	return sql
}

func (g *generator) generateSimpleSelect(outer []column, kinds []valueKind, depth int) string {
	from, columns := g.generateFrom(outer, depth)
	clauses := g.generateWhere(columns, outer, depth)
	generateTarget := func(kind valueKind) string { return g.generateValue(columns, kind, depth) }
	switch choice := g.random.IntN(100); {
	case choice < 25:
		keys := []column{pick(g, columns...), pick(g, columns...)}[:g.random.IntN(3)]
		names := "()"
		if len(keys) == 2 && g.isChosen(35) {
			// PostgreSQL 15 takes a ROLLUP column that WHERE equates with a constant for
			// constant, and then skips DISTINCT and ORDER BY. An expression avoids that bug.
			keys[0].sql, keys[1].sql, depth = "coalesce("+keys[0].sql+")", "coalesce("+keys[1].sql+")", 0
			names = fmt.Sprintf("ROLLUP (%s, %s)", keys[0].sql, keys[1].sql)
		} else if len(keys) > 0 {
			names = keys[0].sql + ", " + keys[len(keys)-1].sql
		}
		if clauses += " GROUP BY " + names; g.isChosen(30) {
			clauses += " HAVING " + g.generateCondition(append(slices.Clone(keys), column{"count(*)", integerKind}), 0)
		}
		generateTarget = func(kind valueKind) string {
			if g.isChosen(50) {
				return g.generateAggregate(columns, kind)
			}
			return g.generateValue(keys, kind, depth)
		}
	case choice < 32:
		generateTarget = func(kind valueKind) string { return g.generateWindowTarget(columns, kind) }
	case choice < 40:
		columns = slices.Concat(columns, outer)
	}
	targets := make([]string, len(kinds))
	for i, kind := range kinds {
		targets[i] = fmt.Sprintf("%s AS c%d", generateTarget(kind), i)
	}
	return fmt.Sprintf("SELECT %s%s FROM %s%s", pick(g, "", "", "", "", "", "DISTINCT "), strings.Join(targets, ", "), from, clauses)
}

// generateWindowTarget returns a column, or a window call whose result is the same for all peers.
func (g *generator) generateWindowTarget(columns []column, kind valueKind) string {
	if g.isChosen(40) {
		return g.generateColumn(columns, kind)
	}
	call := strings.Replace(g.generateAggregate(columns, kind), "DISTINCT ", "", 1)
	if kind == integerKind && g.isChosen(30) {
		call = pick(g, "rank()", "dense_rank()")
	}
	// Without coalesce, PostgreSQL 15 can turn a correlated condition on the result into
	// a "Run Condition", and then loses rows when it runs the subquery again.
	return fmt.Sprintf("coalesce(%s OVER (%sORDER BY %s%s%s))", call, pick(g, "", "PARTITION BY "+pick(g, columns...).sql+" "),
		g.generateColumn(columns, integerKind), pick(g, "", " DESC"),
		pick(g, "", "", " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING", " GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING"))
}
