package exec_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// drawJoinRows returns rows of (unique key, nullable key, nullable value).
func drawJoinRows(t *rapid.T) []row {
	rows := make([]row, rapid.IntRange(0, 8).Draw(t, "rowCount"))
	for i := range rows {
		rows[i] = row{types.NewInt(int64(i)), types.Null, types.Null}
		for column := 1; column < 3; column++ {
			if value := rapid.Int64Range(0, 5).Draw(t, "value"); value < 5 {
				rows[i][column] = types.NewInt(value)
			}
		}
	}
	return rows
}

// joinByDefinition compares every pair of rows. hasSecondMatch reports the error of a SingleJoin.
func joinByDefinition(left, right []row, kind plan.JoinKind, condition, markCondition *expr.Expr) (result []row, hasSecondMatch bool) {
	evaluate := func(e *expr.Expr, values row) types.Datum {
		if e == nil {
			return types.NewBool(true)
		}
		return requireValue(e.Evaluate(&expr.Environment{}, values))
	}
	isMatched, nulls := make([]bool, len(right)), make(row, 3)
	for _, leftRow := range left {
		var matches []row
		mark := types.NewBool(false)
		for i, rightRow := range right {
			if pair := slices.Concat(leftRow, rightRow); evaluate(condition, pair).Bool() {
				matches, isMatched[i] = append(matches, pair), true
				if value := evaluate(markCondition, pair); !mark.Bool() && value != types.NewBool(false) {
					mark = value
				}
			}
		}
		hasSecondMatch = hasSecondMatch || kind == plan.SingleJoin && len(matches) > 1
		switch {
		case kind == plan.MarkJoin:
			result = append(result, append(slices.Clone(leftRow), mark))
		case !kind.HasRightColumns():
			if mark == types.NewBool(kind == plan.SemiJoin) {
				result = append(result, leftRow)
			}
		case len(matches) == 0 && kind != plan.InnerJoin && kind != plan.RightJoin:
			result = append(result, slices.Concat(leftRow, nulls))
		default:
			result = append(result, matches...)
		}
	}
	for i, rightRow := range right {
		if !isMatched[i] && !kind.CanBroadcast() {
			result = append(result, slices.Concat(nulls, rightRow))
		}
	}
	return result, hasSecondMatch
}

func TestJoinsMatchTheirDefinition(t *testing.T) {
	leftTable, rightTable := newTable(100, 1, types.Int8, types.Int8, types.Int8), newTable(101, 1, types.Int8, types.Int8, types.Int8)
	newColumn := func(index int) *expr.Expr { return expr.NewColumn(index, types.Int8) }
	for kind := plan.InnerJoin; kind <= plan.SingleJoin; kind++ {
		rapid.Check(t, func(t *rapid.T) {
			leftRows, rightRows := drawJoinRows(t), drawJoinRows(t)
			database := exectest.NewDatabase(rapid.Uint64().Draw(t, "seed"))
			database.Put(leftTable, leftRows...)
			database.Put(rightTable, rightRows...)

			join := plan.Join{Kind: kind}
			var keyCondition *expr.Expr
			rightKey := rapid.IntRange(-1, 1).Draw(t, "rightKey")
			if rightKey >= 0 {
				join.LeftKeys, join.RightKeys = []*expr.Expr{newColumn(1)}, []*expr.Expr{newColumn(rightKey)}
				keyCondition = expr.NewCompare(expr.Equal, newColumn(1), newColumn(3+rightKey))
			}
			comparison := expr.NewCompare(expr.Less, newColumn(2), newColumn(5))
			switch variant := rapid.IntRange(0, 3).Draw(t, "variant"); {
			case variant == 1:
				join.Condition = comparison
			case variant == 2 && kind == plan.MarkJoin:
				join.MarkCondition = comparison
			case variant == 3 && rightKey >= 0:
				join.IsNullAware = kind == plan.MarkJoin || kind == plan.AntiJoin
			}
			condition, markCondition := expr.NewAnd(keyCondition, join.Condition), join.MarkCondition
			if join.IsNullAware {
				condition, markCondition = nil, keyCondition
			}
			expected, hasSecondMatch := joinByDefinition(leftRows, rightRows, kind, condition, markCondition)

			leftScan := plan.NewScan(plan.Scan{Table: leftTable, Columns: leftTable.ListOrdinals(), IsOrdered: true})
			left, right := plan.NewGather(leftScan), plan.NewGather(newScan(rightTable))
			roots := []*plan.Node{plan.NewJoin(left, right, join)}
			if kind.CanBroadcast() {
				roots = append(roots, plan.NewGather(plan.NewJoin(leftScan, right, join)), plan.NewApply(left, right, join, 0, nil))
			}
			if kind.CanBroadcast() && rightKey == 0 && !join.IsNullAware {
				roots = append(roots, plan.NewLookupJoin(left, right, join, 1), plan.NewLookupJoin(left, plan.NewGet(*right.FindScan()), join, 1))
			}
			for _, root := range roots {
				actual, err := database.Query(t.Context(), root, exec.Options{})
				if hasSecondMatch {
					require.Equal(t, sqlerror.CardinalityViolation, sqlerror.GetCode(err))
					continue
				}
				require.NoError(t, err)
				require.True(t, slices.IsSortedFunc(actual, func(a, b row) int { return types.Compare(a[0], b[0]) }), "left order")
				require.Equal(t, sortRows(expected), sortRows(actual), plan.Explain(root, nil))
			}
		})
	}
}

func TestJoinOutputSpansBatches(t *testing.T) {
	left, right := newSeries(1, 300), newSeries(1, 200)
	leftValue, rightValue := expr.NewColumn(0, types.Int8), expr.NewColumn(1, types.Int8)
	label := requireValue(new(expr.Resolver).Coerce(newOperator("%", leftValue, newInt(2)), types.Text, expr.Explicit))
	joined := plan.NewJoin(left, plan.NewProject(right, []*expr.Expr{leftValue, label}),
		plan.Join{Kind: plan.LeftJoin, Condition: expr.NewCompare(expr.Less, leftValue, rightValue)})
	root := plan.NewAggregate(joined, plan.Aggregate{GroupBy: joined.ListColumns()[2:], Calls: []plan.AggregateCall{newAggregateCall("count")}})
	require.Equal(t, "0,10000; 1,9900; NULL,101", queryText(t, exectest.NewDatabase(1), sortByAllColumns(root)))
}

func TestSubqueriesSetParameters(t *testing.T) {
	database, parameter := exectest.NewDatabase(1), expr.NewParameter(0, types.Int8)
	upToParameter := plan.NewTableFunction(plan.GenerateSeries, []*expr.Expr{newInt(2), parameter}, types.Int8, false)
	query := func(kind plan.InitPlanKind, resultType types.Type) *plan.Node {
		value := plan.NewValues([]types.Type{resultType}, [][]*expr.Expr{{expr.NewParameter(1, resultType)}})
		input := newSeries(1, 3)
		return plan.NewApply(input, plan.NewInitPlan(value, upToParameter, kind, 1), plan.Join{}, 0, input.ListColumns())
	}
	require.Equal(t, "1,f; 2,t; 3,t", queryText(t, database, query(plan.InitPlanExists, types.Bool)))
	require.Equal(t, "1,{}; 2,{2}; 3,{2,3}", queryText(t, database, query(plan.InitPlanArray, types.Int8.Array())))
	scalar := query(plan.InitPlanScalar, types.Int8)
	require.Equal(t, "1,NULL; 2,2", queryText(t, database, plan.NewLimit(scalar, plan.Limit{Count: newInt(2)})))
	_, err := database.Query(t.Context(), scalar, exec.Options{})
	require.Equal(t, sqlerror.CardinalityViolation, sqlerror.GetCode(err))
}
