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
	"tessel/internal/types"
)

func TestKeyRanges(t *testing.T) {
	table := newTable(100, 2, types.Int8, types.Int8)
	database := exectest.NewDatabase(1)
	database.Put(table, parseRows(newScan(table).Types, "1,1; 1,2; 2,1; 2,2; 3,1; 3,2")...)
	type list = []*expr.Expr
	one, two, null := newInt(1), newInt(2), expr.NewConstant(types.Null, types.Int8)
	array := expr.NewConstant(types.NewArray(append(newIntRow(3, 1, 3), types.Null)), types.Int8.Array())
	for _, testCase := range []struct {
		ranges   []plan.KeyRange
		expected string
	}{
		{[]plan.KeyRange{{Prefix: list{two}}}, "2,1; 2,2"},
		{[]plan.KeyRange{{Prefix: list{null}}}, ""},
		{[]plan.KeyRange{{Prefix: list{array}, Low: list{one}}}, "1,2; 3,2"},
		{[]plan.KeyRange{{Low: list{two}, IsLowInclusive: true, High: list{two}, IsHighInclusive: true}}, "2,1; 2,2"},
		{[]plan.KeyRange{{Low: list{one, one}, High: list{two, two}}}, "1,2; 2,1"},
		{[]plan.KeyRange{{Low: list{two, null}, IsLowInclusive: true}}, "3,1; 3,2"},
		{[]plan.KeyRange{{High: list{null}, IsHighInclusive: true}}, ""},
		{[]plan.KeyRange{{Prefix: list{one}}, {High: list{two, two}}}, "1,1; 1,2; 2,1"},
	} {
		root := plan.NewGather(plan.NewScan(plan.Scan{Table: table, Columns: []int{0, 1}, Ranges: testCase.ranges, IsOrdered: true}))
		require.Equal(t, testCase.expected, queryText(t, database, root), plan.Explain(root, nil))
	}

	get := plan.NewGet(plan.Scan{
		Table: table, Columns: []int{0}, IsReverse: true, Filter: newOperator("=", expr.NewColumn(1, types.Int8), one),
		Ranges: []plan.KeyRange{{Prefix: list{array, array}}, {Prefix: list{two, two}}},
	})
	require.Equal(t, "3; 1", queryText(t, database, get))
}

func TestLimitsSelectTheSameRowsAsASort(t *testing.T) {
	table := newTable(100, 1, types.Int8, types.Int8)
	rapid.Check(t, func(t *rapid.T) {
		database := exectest.NewDatabase(rapid.Uint64().Draw(t, "seed"))
		rows, modulus := make([]row, rapid.IntRange(0, 600).Draw(t, "rowCount")), rapid.Int64Range(1, 50).Draw(t, "modulus")
		nullInterval := rapid.SampledFrom([]int{7, 1000}).Draw(t, "nullInterval")
		for i := range rows {
			if rows[i] = newIntRow(int64(i), int64(i)*31%modulus); (i+1)%nullInterval == 0 {
				rows[i][1] = types.Null
			}
		}
		database.Put(table, rows...)
		offset, count := rapid.IntRange(0, 5).Draw(t, "offset"), rapid.IntRange(0, 40).Draw(t, "count")
		limit := plan.Limit{Offset: newInt(int64(offset)), Count: newInt(int64(count))}
		partial := limit
		partial.IsPartial = true
		check := func(root *plan.Node) {
			actual := requireValue(database.Query(t.Context(), root, exec.Options{}))
			require.Equal(t, formatRows(root.Types, rows[min(offset, len(rows)):min(offset+count, len(rows))]), formatRows(root.Types, actual))
		}

		slices.Reverse(rows)
		reverseScan := plan.NewScan(plan.Scan{Table: table, Columns: []int{0, 1}, IsOrdered: true, IsReverse: true})
		check(plan.NewLimit(plan.NewGather(plan.NewLimit(reverseScan, partial)), limit))

		columns := reverseScan.ListColumns()
		sortKeys := []plan.SortKey{
			{Expr: columns[1], IsDescending: rapid.Bool().Draw(t, "isDescending"), NullsFirst: rapid.Bool().Draw(t, "nullsFirst")},
			{Expr: newOperator("-", columns[0])},
		}
		slices.SortStableFunc(rows, func(a, b row) int { return sortKeys[0].Compare(a[1], b[1]) })
		check(plan.NewTopN(plan.NewGather(plan.NewTopN(newScan(table), sortKeys, partial)), sortKeys, limit))
		check(plan.NewLimit(plan.NewSort(plan.NewGather(newScan(table)), sortKeys), limit))
	})
}
