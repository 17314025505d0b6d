package exec_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestPointQueryBuildsNoOperators(t *testing.T) {
	entries, items, database := newTable(100, 1, types.Int8, types.Int8), newTable(101, 1, types.Int8, types.Text), exectest.NewDatabase(1)
	database.Put(entries, newIntRow(1, 7))
	database.Put(items, row{types.NewInt(7), types.NewString("a")})
	entry := plan.NewGet(plan.Scan{Table: entries, Columns: []int{1}, Ranges: []plan.KeyRange{{Prefix: []*expr.Expr{newInt(1)}}}})
	rowKey := []*expr.Expr{expr.NewColumn(0, types.Int8)}
	query := plan.NewLookupJoin(entry, plan.NewGet(plan.Scan{Table: items, Columns: items.ListOrdinals()}), plan.Join{LeftKeys: rowKey, RightKeys: rowKey, FetchesRows: true}, 1)
	countAllocations := func(run func(context.Context, *plan.Node, exec.Options, func(*vector.Batch) error) error) float64 {
		var result row
		allocationCount := testing.AllocsPerRun(10, func() {
			require.NoError(t, run(t.Context(), query, exec.Options{Environment: &expr.Environment{}, Tables: database}, func(batch *vector.Batch) error {
				result = batch.GetRow(0, result)
				return nil
			}))
		})
		require.Equal(t, append(newIntRow(7, 7), types.NewString("a")), result)
		return allocationCount
	}
	require.Less(t, 2*countAllocations(exec.RunWithoutOperators), countAllocations(exec.Run))
}
