package exec_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/plan"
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
