package exec_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func TestSpillingDoesNotChangeResults(t *testing.T) {
	const rowCount, memoryLimit = 60_000, 2 << 20
	table, database := newTable(100, 1, types.Int8, types.Int8), exectest.NewDatabase(1)
	rows := make([]row, rowCount)
	for i := range rows {
		if rows[i] = newIntRow(int64(i), int64(i)*7919%(rowCount/2)); i%1000 == 0 {
			rows[i][1] = types.Null
		}
	}
	database.Put(table, rows...)
	narrow := plan.NewGather(newScan(table))
	id, key := narrow.ListColumns()[0], narrow.ListColumns()[1]
	text := requireValue(new(expr.Resolver).Call("md5", requireValue(new(expr.Resolver).Coerce(id, types.Text, expr.Explicit))))
	input := plan.NewProject(narrow, []*expr.Expr{id, key, text})
	label := input.ListColumns()[2]
	sortKeys := []plan.SortKey{{Expr: key, IsDescending: true}, {Expr: newOperator("-", id)}}
	runningSum := requireValue(plan.ResolveWindowCall(new(expr.Resolver), "sum", []*expr.Expr{id}))
	newJoin := func(kind plan.JoinKind) *plan.Node {
		return plan.NewJoin(narrow, input, plan.Join{Kind: kind, LeftKeys: []*expr.Expr{id}, RightKeys: []*expr.Expr{key}})
	}
	for name, root := range map[string]*plan.Node{
		"sort":      plan.NewSort(input, sortKeys),
		"top-N":     plan.NewTopN(input, sortKeys, plan.Limit{Offset: newInt(rowCount / 2), Count: newInt(5000)}),
		"window":    plan.NewWindow(input, plan.Window{PartitionBy: []*expr.Expr{newOperator("%", key, newInt(50))}, OrderBy: sortKeys, Calls: []plan.WindowCall{runningSum}}),
		"aggregate": plan.NewAggregate(input, plan.Aggregate{GroupBy: []*expr.Expr{id}, Calls: []plan.AggregateCall{newAggregateCall("max", label)}}),
		"WITH":      plan.NewInitPlan(plan.NewWorkTable(0, input.Types), plan.NewSort(input, sortKeys), plan.InitPlanRows, 0),
		"full join": newJoin(plan.FullJoin),
		"anti join": newJoin(plan.AntiJoin),
	} {
		query := func(options exec.Options) (string, error) {
			result, err := database.Query(t.Context(), root, options)
			if root.Kind == plan.KindAggregate || root.Kind == plan.KindJoin {
				sortRows(result)
			}
			return formatRows(root.Types, result), err
		}
		directory := newSpillDirectory()
		actual, err := query(exec.Options{MemoryLimit: memoryLimit, SpillDirectory: directory})
		require.NoError(t, err, name)
		require.True(t, requireValue(query(exec.Options{})) == actual, name)

		_, err = query(exec.Options{MemoryLimit: memoryLimit})
		require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(err), name)
		directory.Limit = 1000
		_, err = query(exec.Options{MemoryLimit: memoryLimit, SpillDirectory: directory})
		require.Equal(t, sqlerror.ConfigurationLimitExceeded, sqlerror.GetCode(err), name)
		require.Zero(t, directory.Size(), name)
		require.Empty(t, requireValue(directory.FS.List(directory.Path)), name)
	}
}

func TestQueriesShareTheMemoryOfTheirNode(t *testing.T) {
	database, pool := exectest.NewDatabase(1), admission.NewMemoryPool(9<<20, time.Millisecond)
	options, large := exec.Options{Environment: &expr.Environment{}, MemoryPool: pool}, sortByAllColumns(newSeries(1, 120_000))
	suspended := exec.Open(t.Context(), large, options)
	require.NotNil(t, requireValue(suspended.Next()))

	_, err := database.Query(t.Context(), large, options)
	require.ErrorContains(t, err, "concurrent queries")
	spilling := options
	spilling.SpillDirectory = newSpillDirectory()
	require.Len(t, requireValue(database.Query(t.Context(), large, spilling)), 120_000)

	suspended.Close()
	require.Len(t, requireValue(database.Query(t.Context(), large, options)), 120_000)
}

// newWideTable returns a table of (unique key, nullable key, nullable value, text). Every other key is the same.
func newWideTable(database *exectest.Database, id keys.TableID, rowCount int) *schema.Table {
	table, rows := newTable(id, 1, types.Int8, types.Int8, types.Int8, types.Text), make([]row, rowCount)
	for i := range rows {
		rows[i] = append(newIntRow(int64(i), int64(i%2*i*7%rowCount), int64(i*7919%rowCount)), types.NewString(fmt.Sprintf("%0200d", i)))
		if i%50 == 49 {
			rows[i][1+i/50%2] = types.Null
		}
	}
	database.Put(table, rows...)
	return table
}

func TestEveryJoinSpills(t *testing.T) {
	t.Parallel()
	const memoryLimit = 2 << 20
	database := exectest.NewDatabase(1)
	leftTable, rightTable := newWideTable(database, 100, 60), newWideTable(database, 101, 20_000)
	ordered := plan.NewGather(plan.NewScan(plan.Scan{Table: leftTable, Columns: leftTable.ListOrdinals(), IsOrdered: true}))
	right := plan.NewGather(newScan(rightTable))
	newColumn := func(index int) *expr.Expr { return expr.NewColumn(index, types.Int8) }
	newKeys := func(index int) []*expr.Expr { return []*expr.Expr{newColumn(index)} }
	isEqual := expr.NewCompare(expr.Equal, newColumn(2), newColumn(6))
	isNear := expr.NewAnd(expr.NewCompare(expr.Less, newColumn(6), newColumn(2)), expr.NewCompare(expr.Less, newColumn(2), newOperator("+", newColumn(6), newInt(4))))
	for name, join := range map[string]plan.Join{
		"unique key":     {LeftKeys: newKeys(1), RightKeys: newKeys(0)},
		"frequent key":   {LeftKeys: newKeys(1), RightKeys: newKeys(1), Condition: isEqual},
		"no equality":    {Condition: isNear},
		"null aware":     {LeftKeys: newKeys(2), RightKeys: newKeys(1), IsNullAware: true},
		"mark condition": {MarkCondition: expr.NewCompare(expr.Equal, newColumn(2), newColumn(5))},
	} {
		for join.Kind = plan.InnerJoin; join.Kind <= plan.SingleJoin; join.Kind++ {
			if join.Kind != plan.MarkJoin && (join.MarkCondition != nil || join.IsNullAware && join.Kind != plan.AntiJoin) {
				continue
			}
			roots := []*plan.Node{plan.NewJoin(ordered, right, join), plan.NewJoin(plan.NewGather(newScan(leftTable)), right, join)}
			if join.Kind.CanBroadcast() {
				roots = append(roots, plan.NewApply(plan.NewLimit(ordered, plan.Limit{Count: newInt(2)}), right, join, 0, nil),
					plan.NewGather(plan.NewJoin(ordered.Inputs[0], right, join)))
			}
			for i, root := range roots {
				description := fmt.Sprintf("%s, kind %d, plan %d", name, join.Kind, i)
				_, err := database.Query(t.Context(), root, exec.Options{MemoryLimit: memoryLimit})
				require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(err), description)
				expected, expectedErr := database.Query(t.Context(), root, exec.Options{})
				directory := newSpillDirectory()
				actual, err := database.Query(t.Context(), root, exec.Options{MemoryLimit: memoryLimit, SpillDirectory: directory})
				require.Zero(t, directory.Size(), description)
				if expectedErr != nil {
					require.Equal(t, sqlerror.CardinalityViolation, sqlerror.GetCode(expectedErr), description)
					require.Equal(t, sqlerror.CardinalityViolation, sqlerror.GetCode(err), description)
					continue
				}
				require.NoError(t, err, description)
				require.True(t, i == 1 || slices.IsSortedFunc(actual, func(a, b row) int { return types.Compare(a[0], b[0]) }), description)
				require.True(t, formatRows(root.Types, sortRows(expected)) == formatRows(root.Types, sortRows(actual)), description)
			}
		}
	}
}
