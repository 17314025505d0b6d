package exec_test

import (
	"context"
	"errors"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestGatewayOperators(t *testing.T) {
	left, right := newValues("1; 1; 1; 2; NULL; NULL; 3", types.Int8), newValues("1; 1; NULL; 4", types.Int8)
	value := left.ListColumns()[0]
	successor := plan.NewProject(plan.NewWorkTable(0, left.Types), []*expr.Expr{newOperator("%", newOperator("+", value, newInt(1)), newInt(3))})
	cycle := func(isAll bool) *plan.Node { return plan.NewRecursiveUnion(0, isAll, newSeries(0, 0), successor) }
	callTableFunction := func(function plan.TableFunction, arguments *plan.Node) *plan.Node {
		overload := requireValue(plan.ResolveTableFunction(new(expr.Resolver), string(function), arguments.Rows[0]))
		return plan.NewTableFunction(function, overload.Arguments, overload.Result, true)
	}
	database := exectest.NewDatabase(1)
	database.VirtualTables["system.t1"] = []row{newIntRow(1, 2), newIntRow(3, 4)}
	for _, testCase := range []struct {
		root     *plan.Node
		expected string
	}{
		{plan.NewFilter(left, newOperator(">", value, newInt(1))), "2; 3"},
		{plan.NewDistinct(plan.NewUnionAll(left, right), left.ListColumns()), "1; 2; NULL; 3; 4"},
		{plan.NewSetOperation(plan.Intersect, false, left, right), "1; NULL"},
		{plan.NewSetOperation(plan.Intersect, true, left, right), "1; 1; NULL"},
		{plan.NewSetOperation(plan.Except, false, left, right), "2; 3"},
		{plan.NewSetOperation(plan.Except, true, left, right), "1; 2; NULL; 3"},
		{cycle(false), "0; 1; 2"},
		{plan.NewLimit(cycle(true), plan.Limit{Count: newInt(5)}), "0; 1; 2; 0; 1"},
		{plan.NewLimit(plan.NewUnionAll(plan.NewLimit(left, plan.Limit{Count: newInt(2)}), right), plan.Limit{Offset: newInt(4)}), "NULL; 4"},
		{newSeries(math.MaxInt64, math.MaxInt64), "9223372036854775807"},
		{callTableFunction(plan.GenerateSeries, newValues("1,0,-0.5", types.Int4, types.Int4, types.NumericType)), "1,1; 0.5,2; 0.0,3"},
		{
			callTableFunction(plan.GenerateSeries, newValues("2027-01-31,2027-03-01,1 month", types.Timestamp, types.Timestamp, types.IntervalType)),
			"2027-01-31 00:00:00,1; 2027-02-28 00:00:00,2",
		},
		{callTableFunction(plan.Unnest, newValues("{a}", types.Text.Array())), "a,1"},
		{callTableFunction(plan.GenerateSubscripts, newValues("{a},1", types.Text.Array(), types.Int4)), "1,1"},
		{plan.NewVirtualScan("system", newTable(1, 1, types.Int8, types.Int8), []int{1}), "2; 4"},
	} {
		require.Equal(t, testCase.expected, queryText(t, database, testCase.root), plan.Explain(testCase.root, nil))
	}
}

func TestErrorsHaveTheirSQLState(t *testing.T) {
	large := newSeries(1, 1_000_000)
	for _, testCase := range []struct {
		root     *plan.Node
		expected sqlerror.Code
	}{
		{plan.NewLimit(large, plan.Limit{Count: newInt(-1)}), sqlerror.InvalidRowCountInLimitClause},
		{plan.NewLimit(large, plan.Limit{Offset: newInt(-1)}), sqlerror.InvalidRowCountInResultOffsetClause},
		{plan.NewTableFunction(plan.GenerateSeries, []*expr.Expr{newInt(1), newInt(2), newInt(0)}, types.Int8, false), sqlerror.InvalidParameterValue},
		{plan.NewDistinct(large, large.ListColumns()), sqlerror.OutOfMemory},
		{plan.NewJoin(large, large, plan.Join{}), sqlerror.OutOfMemory},
		{sortByAllColumns(large), sqlerror.OutOfMemory},
		{plan.NewProject(large, []*expr.Expr{expr.NewColumn(5, types.Int8)}), sqlerror.InternalError},
	} {
		_, err := exectest.NewDatabase(1).Query(t.Context(), testCase.root, exec.Options{MemoryLimit: 1 << 20})
		require.Equal(t, testCase.expected, sqlerror.GetCode(err), err)
	}
	_, err := exec.PrepareFragment(t.Context(), []byte{0xA1, 1, 9}, exec.NewBudget(0, nil))
	require.ErrorContains(t, err, "version 9")
}

func TestCursorStreamsAndStops(t *testing.T) {
	endless, options := newSeries(1, math.MaxInt64), exec.Options{Environment: &expr.Environment{}}
	ctx, cancel := context.WithCancelCause(t.Context())
	cursor := exec.Open(ctx, endless, options)
	defer cursor.Close()
	require.Equal(t, vector.BatchSize, requireValue(cursor.Next()).RowCount)
	cause := errors.New("statement timeout")
	cancel(cause)
	_, err := cursor.Next()
	require.ErrorIs(t, err, cause)

	abandoned := exec.Open(t.Context(), endless, options)
	require.NotNil(t, requireValue(abandoned.Next()))
	abandoned.Close()

	finite := exec.Open(t.Context(), newSeries(1, 2), options)
	defer finite.Close()
	require.Equal(t, 2, requireValue(finite.Next()).RowCount)
	require.Nil(t, requireValue(finite.Next()))
}

func TestExplainAnalyze(t *testing.T) {
	table := newTable(100, 1, types.Int8, types.Int8)
	database := exectest.NewDatabase(1)
	database.Put(table, newIntRow(1, 1), newIntRow(2, 2), newIntRow(3, 2), newIntRow(4, 9))
	scan := plan.NewScan(plan.Scan{Table: table, Columns: []int{1}, Ranges: []plan.KeyRange{{Low: []*expr.Expr{newInt(1)}}}})
	columns := scan.ListColumns()
	joined := plan.NewJoin(scan, newSeries(1, 5), plan.Join{Kind: plan.SemiJoin, LeftKeys: columns, RightKeys: columns})
	root := plan.NewAggregate(plan.NewGather(joined), plan.Aggregate{Calls: []plan.AggregateCall{newAggregateCall("sum", columns[0])}})
	statistics := &exec.Statistics{}
	requireValue(database.Query(t.Context(), root, exec.Options{Statistics: statistics}))
	text := regexp.MustCompile(` time=\S+`).ReplaceAllString(strings.Join(plan.Explain(root, statistics.Annotate), "\n"), "")
	require.Equal(t, `Aggregate
  Aggregates: sum(c1)
  Actual: rows=1
  -> Gather
       Actual: rows=2
       -> Hash Semi Join
            Key: c1 = generate_series
            Actual: rows=2
            -> Scan on t100
                 Columns: c1
                 Key Range: c0 > 1
                 Actual: rows=2
            -> Broadcast
                 -> Function Scan on generate_series(1, 5)
                      Actual: rows=5`, text)
}

// The expected values are PostgreSQL's.
func TestWindowFunctions(t *testing.T) {
	input := newValues("a,1; a,2; a,2; b,7; a,5; a,NULL", types.Text, types.Int4)
	key, value := input.ListColumns()[0], input.ListColumns()[1]
	two := expr.NewConstant(types.NewInt(2), types.Int4)
	preceding := func(offset *expr.Expr) plan.FrameBound {
		return plan.FrameBound{Kind: plan.BoundPreceding, Offset: offset}
	}
	following := func(offset *expr.Expr) plan.FrameBound {
		return plan.FrameBound{Kind: plan.BoundFollowing, Offset: offset}
	}
	type list = []*expr.Expr
	for _, testCase := range []struct {
		name      string
		arguments list
		frame     *plan.Frame
		expected  string
	}{
		{"row_number", nil, nil, "1; 2; 3; 4; 5; 1"},
		{"rank", nil, nil, "1; 2; 2; 4; 5; 1"},
		{"dense_rank", nil, nil, "1; 2; 2; 3; 4; 1"},
		{"percent_rank", nil, nil, "0; 0.25; 0.25; 0.75; 1; 0"},
		{"cume_dist", nil, nil, "0.2; 0.6; 0.6; 0.8; 1; 1"},
		{"ntile", list{two}, nil, "1; 1; 1; 2; 2; 1"},
		{"lag", list{value}, nil, "NULL; 1; 2; 2; 5; NULL"},
		{"lead", list{value, two, two}, nil, "2; 5; NULL; 2; 2; 2"},
		{"first_value", list{value}, nil, "1; 1; 1; 1; 1; 7"},
		{"last_value", list{value}, nil, "1; 2; 2; 5; NULL; 7"},
		{"nth_value", list{value, two}, nil, "NULL; 2; 2; 2; 2; NULL"},
		{"sum", list{value}, nil, "1; 5; 5; 10; 10; 7"},
		{"sum", list{value}, &plan.Frame{}, "10; 10; 10; 10; 10; 7"},
		{"sum", list{value}, &plan.Frame{Unit: plan.FrameRows, Start: preceding(newInt(2)), End: preceding(newInt(1))}, "NULL; 1; 3; 4; 7; NULL"},
		{"count", nil, &plan.Frame{Unit: plan.FrameGroups, Start: following(newInt(1))}, "4; 2; 2; 1; 0; 0"},
		{"count", nil, &plan.Frame{Start: preceding(newInt(2)), End: following(newInt(2))}, "3; 3; 3; 1; 1; 1"},
	} {
		call := requireValue(plan.ResolveWindowCall(new(expr.Resolver), testCase.name, testCase.arguments))
		if testCase.frame != nil {
			call.Frame = *testCase.frame
		}
		window := plan.NewWindow(input, plan.Window{PartitionBy: list{key}, OrderBy: []plan.SortKey{{Expr: value}}, Calls: []plan.WindowCall{call}})
		root := plan.NewProject(window, window.ListColumns()[2:])
		require.Equal(t, testCase.expected, queryText(t, exectest.NewDatabase(1), root), plan.Explain(root, nil))
	}
}
