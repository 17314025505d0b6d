package exec_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/types"
)

type row = []types.Datum

// newTable returns a table with columns c0, c1, ..., whose first keyCount are the primary key.
func newTable(id keys.TableID, keyCount int, columnTypes ...types.Type) *schema.Table {
	table := &schema.Table{ID: id, Name: fmt.Sprintf("t%d", id)}
	for i, columnType := range columnTypes {
		table.AddColumn(schema.Column{Name: fmt.Sprintf("c%d", i), Type: columnType, NotNull: i < keyCount})
	}
	table.PrimaryKey = table.ListOrdinals()[:keyCount]
	return table
}

func newScan(table *schema.Table) *plan.Node {
	return plan.NewScan(plan.Scan{Table: table, Columns: table.ListOrdinals()})
}

func newInt(value int64) *expr.Expr { return expr.NewConstant(types.NewInt(value), types.Int8) }

func newIntRow(values ...int64) (result row) {
	for _, value := range values {
		result = append(result, types.NewInt(value))
	}
	return result
}

// requireValue returns value, and panics on an error, which is a defect of the test.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newOperator(name string, operands ...*expr.Expr) *expr.Expr {
	return requireValue(new(expr.Resolver).Operator(name, operands...))
}

func newAggregateCall(name string, arguments ...*expr.Expr) plan.AggregateCall {
	return requireValue(plan.ResolveAggregate(new(expr.Resolver), name, arguments))
}

// newSeries returns the bigints from first to last.
func newSeries(first, last int64) *plan.Node {
	return plan.NewTableFunction(plan.GenerateSeries, []*expr.Expr{newInt(first), newInt(last)}, types.Int8, false)
}

// parseRows parses rows such as "1,a; 2,NULL".
func parseRows(columnTypes []types.Type, text string) (rows []row) {
	for line := range strings.SplitSeq(text, "; ") {
		parsed := make(row, len(columnTypes))
		for i, field := range strings.Split(line, ",") {
			if field != "NULL" {
				parsed[i] = requireValue(types.ParseText(columnTypes[i], field, time.UTC))
			}
		}
		rows = append(rows, parsed)
	}
	return rows
}

// newValues returns the rows of parseRows.
func newValues(text string, columnTypes ...types.Type) *plan.Node {
	var rows [][]*expr.Expr
	for _, parsed := range parseRows(columnTypes, text) {
		expressions := make([]*expr.Expr, len(parsed))
		for i, value := range parsed {
			expressions[i] = expr.NewConstant(value, columnTypes[i])
		}
		rows = append(rows, expressions)
	}
	return plan.NewValues(columnTypes, rows)
}

// formatRows is the inverse of parseRows.
func formatRows(columnTypes []types.Type, rows []row) string {
	lines := make([]string, len(rows))
	for i, values := range rows {
		fields := slices.Repeat([]string{"NULL"}, len(values))
		for column, value := range values {
			if !value.IsNull() {
				fields[column] = types.FormatText(columnTypes[column], value, time.UTC)
			}
		}
		lines[i] = strings.Join(fields, ",")
	}
	return strings.Join(lines, "; ")
}

func sortRows(rows []row) []row {
	slices.SortFunc(rows, func(a, b row) int { return slices.CompareFunc(a, b, types.Compare) })
	return rows
}

// queryText returns the formatted rows of a plan.
func queryText(t *testing.T, database *exectest.Database, root *plan.Node) string {
	t.Helper()
	rows, err := database.Query(t.Context(), root, exec.Options{})
	require.NoError(t, err)
	return formatRows(root.Types, rows)
}

// sortByAllColumns makes the order of a plan's rows deterministic.
func sortByAllColumns(input *plan.Node) *plan.Node {
	var sortKeys []plan.SortKey
	for _, column := range input.ListColumns() {
		sortKeys = append(sortKeys, plan.SortKey{Expr: column})
	}
	return plan.NewSort(input, sortKeys)
}
