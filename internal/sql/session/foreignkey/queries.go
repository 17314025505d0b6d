package foreignkey

import (
	"fmt"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// Query is a statement whose names are qualified, with its parameters.
type Query struct {
	Text           string
	ParameterTypes []types.Type
	Parameters     []types.Datum
}

// newQuery passes each of the first columnCount columns of values as an array.
func newQuery(key *catalog.ForeignKey, values [][]types.Datum, columnCount int, text string) Query {
	query := Query{Text: text}
	for i := range columnCount {
		elements := make([]types.Datum, len(values))
		for j := range values {
			elements[j] = values[j][i]
		}
		query.ParameterTypes = append(query.ParameterTypes, getParameterType(key, i%len(key.ColumnIDs)).Array())
		query.Parameters = append(query.Parameters, types.NewArray(elements))
	}
	return query
}

func formatTable(table *catalog.Relation) string {
	return expr.QuoteIdentifier(table.Schema) + "." + expr.QuoteIdentifier(table.Name)
}

// joinColumns formats each column at ordinals with its quoted name and its number, which starts at 1.
func joinColumns(table *catalog.Relation, ordinals []int, separator string, format func(name string, number int) string) string {
	parts := make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		parts[i] = format(expr.QuoteIdentifier(table.Table.Columns[ordinal].Name), i+1)
	}
	return strings.Join(parts, separator)
}

func formatColumns(table *catalog.Relation, ordinals []int) string {
	return joinColumns(table, ordinals, ", ", func(name string, _ int) string { return "t." + name })
}

// formatValues returns a FROM item with the columns v1 and so on, from as many array parameters.
func formatValues(columnCount int) string {
	parameters, names := make([]string, columnCount), make([]string, columnCount)
	for i := range columnCount {
		parameters[i], names[i] = fmt.Sprintf("$%d", i+1), fmt.Sprintf("v%d", i+1)
	}
	return fmt.Sprintf("unnest(%s) k (%s)", strings.Join(parameters, ", "), strings.Join(names, ", "))
}

// formatLookup returns a condition on each column alone, which can use an index.
func formatLookup(table *catalog.Relation, ordinals []int) string {
	return joinColumns(table, ordinals, " AND ", func(name string, number int) string { return fmt.Sprintf("t.%s = ANY ($%d)", name, number) })
}

func formatJoin(table *catalog.Relation, ordinals []int) string {
	return joinColumns(table, ordinals, " AND ", func(name string, number int) string { return fmt.Sprintf("t.%s = k.v%d", name, number) })
}

// formatMatches returns the table t and the condition that its columns at ordinals are among the parameters.
func formatMatches(table *catalog.Relation, ordinals []int) (from, condition string) {
	if condition = formatLookup(table, ordinals); len(ordinals) > 1 {
		condition += fmt.Sprintf(" AND EXISTS (SELECT FROM %s WHERE %s)", formatValues(len(ordinals)), formatJoin(table, ordinals))
	}
	return formatTable(table) + " t", condition
}

// NewParentQuery selects and locks those of values that the parent has.
func NewParentQuery(key *catalog.ForeignKey, values [][]types.Datum) Query {
	from, condition := formatMatches(key.Parent, key.ParentOrdinals)
	return newQuery(key, values, len(key.ColumnIDs), fmt.Sprintf("SELECT %s FROM %s WHERE %s FOR SHARE OF t", formatColumns(key.Parent, key.ParentOrdinals), from, condition))
}

// NewChildQuery selects one of values that the child has. It waits for a transaction that is changing that row.
func NewChildQuery(key *catalog.ForeignKey, values [][]types.Datum) Query {
	from, condition := formatMatches(key.Child, key.ChildOrdinals)
	return newQuery(key, values, len(key.ColumnIDs), fmt.Sprintf("SELECT %s FROM %s WHERE %s LIMIT 1 FOR SHARE OF t", formatColumns(key.Child, key.ChildOrdinals), from, condition))
}

// NewActionQuery performs the action of event, which writes the child, for some of its values.
func NewActionQuery(event Event, values [][]types.Datum) Query {
	key, columnCount := event.Key, len(event.Key.ColumnIDs)
	from, condition := formatMatches(key.Child, key.ChildOrdinals)
	formatUpdate := func(formatValue func(number int) string) string {
		return "UPDATE " + from + " SET " + joinColumns(key.Child, key.ChildOrdinals, ", ", func(name string, number int) string { return name + " = " + formatValue(number) })
	}
	switch action := event.GetAction(); {
	case action != schema.Cascade:
		return newQuery(key, values, columnCount, formatUpdate(func(int) string { return strings.TrimPrefix(action.FormatKeywords(), "SET ") })+" WHERE "+condition)
	case event.Kind == Deleted:
		return newQuery(key, values, columnCount, "DELETE FROM "+from+" WHERE "+condition)
	default:
		return newQuery(key, values, 2*columnCount, fmt.Sprintf("%s FROM %s WHERE %s AND %s", formatUpdate(func(number int) string { return fmt.Sprintf("k.v%d", columnCount+number) }),
			formatValues(2*columnCount), formatLookup(key.Child, key.ChildOrdinals), formatJoin(key.Child, key.ChildOrdinals)))
	}
}

// NewValidationQuery selects the values of one child row that violates key.
func NewValidationQuery(key *catalog.ForeignKey) Query {
	separator := " AND "
	if key.IsMatchFull {
		separator = " OR "
	}
	isConstrained := joinColumns(key.Child, key.ChildOrdinals, separator, func(name string, _ int) string { return "t." + name + " IS NOT NULL" })
	matches := joinColumns(key.Parent, key.ParentOrdinals, " AND ", func(name string, number int) string {
		return "p." + name + " = " + formatColumns(key.Child, key.ChildOrdinals[number-1:number])
	})
	return Query{Text: fmt.Sprintf("SELECT %s FROM %s t WHERE (%s) AND NOT EXISTS (SELECT FROM %s p WHERE %s) LIMIT 1",
		formatColumns(key.Child, key.ChildOrdinals), formatTable(key.Child), isConstrained, formatTable(key.Parent), matches)}
}
