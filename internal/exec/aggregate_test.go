package exec_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The expected values are PostgreSQL's.
func TestAggregateFunctions(t *testing.T) {
	table := newTable(100, 1, types.Int8, types.Text, types.Int8, types.NumericType, types.Float8, types.Int4, types.IntervalType)
	columns := newScan(table).ListColumns()
	id, key, bigint, numeric, float, integer, interval := columns[0], columns[1], columns[2], columns[3], columns[4], columns[5], columns[6]
	rows := parseRows(plan.ListTypes(columns), "1,a,9223372036854775807,1.50,1.5,6,1 day; 2,a,9223372036854775807,2.50,2.5,3,2 days; "+
		"3,a,5,NULL,NULL,3,NULL; 4,b,NULL,7,4,NULL,1 hour; 5,NULL,-9223372036854775808,1e30,NULL,1,NULL; 6,NULL,-1,0.001,NULL,4,NULL")
	modify := func(call plan.AggregateCall, isDistinct bool, filter *expr.Expr, orderBy ...plan.SortKey) plan.AggregateCall {
		call.IsDistinct, call.Filter, call.OrderBy = isDistinct, filter, orderBy
		return call
	}
	isNotThree := newOperator("<>", integer, newInt(3))
	half, comma := expr.NewConstant(types.NewFloat(0.5), types.Float8), expr.NewConstant(types.NewString("+"), types.Text)
	for _, testCase := range []struct {
		call     plan.AggregateCall
		expected string
	}{
		{newAggregateCall("count"), "a,3; b,1; NULL,2"},
		{newAggregateCall("count", float), "a,2; b,1; NULL,0"},
		{newAggregateCall("sum", bigint), "a,18446744073709551619; b,NULL; NULL,-9223372036854775809"},
		{newAggregateCall("sum", numeric), "a,4.00; b,7; NULL,1000000000000000000000000000000.001"},
		{newAggregateCall("sum", float), "a,4; b,4; NULL,NULL"},
		{newAggregateCall("avg", integer), "a,4.0000000000000000; b,NULL; NULL,2.5000000000000000"},
		{newAggregateCall("avg", float), "a,2; b,4; NULL,NULL"},
		{newAggregateCall("avg", interval), "a,1 day 12:00:00; b,01:00:00; NULL,NULL"},
		{newAggregateCall("min", integer), "a,3; b,NULL; NULL,1"},
		{newAggregateCall("max", numeric), "a,2.50; b,7; NULL,1000000000000000000000000000000"},
		{newAggregateCall("bool_and", isNotThree), "a,f; b,NULL; NULL,t"},
		{newAggregateCall("bit_and", integer), "a,2; b,NULL; NULL,0"},
		{newAggregateCall("bit_or", integer), "a,7; b,NULL; NULL,5"},
		{newAggregateCall("variance", integer), "a,3.0000000000000000; b,NULL; NULL,4.5000000000000000"},
		{newAggregateCall("stddev_pop", integer), "a,1.4142135623730950; b,NULL; NULL,1.5000000000000000"},
		{newAggregateCall("stddev_pop", float), "a,0.5; b,0; NULL,NULL"},
		{modify(newAggregateCall("sum", integer), true, nil), "a,9; b,NULL; NULL,5"},
		{modify(newAggregateCall("count"), false, isNotThree), "a,1; b,0; NULL,2"},
		{modify(newAggregateCall("sum", newOperator("/", newInt(6), newOperator("-", integer, newInt(3)))), true, isNotThree), "a,2; b,NULL; NULL,3"},
		{modify(newAggregateCall("array_agg", integer), true, nil), "a,{3,6}; b,{NULL}; NULL,{1,4}"},
		{modify(newAggregateCall("array_agg", id), false, nil, plan.SortKey{Expr: id, IsDescending: true}), "a,{3,2,1}; b,{4}; NULL,{6,5}"},
		{newAggregateCall("string_agg", key, comma), "a,a+a+a; b,b; NULL,NULL"},
		{modify(newAggregateCall("mode", integer), false, nil, plan.SortKey{Expr: integer}), "a,3; b,NULL; NULL,1"},
		{modify(newAggregateCall("percentile_disc", half, integer), false, nil, plan.SortKey{Expr: integer}), "a,3; b,NULL; NULL,1"},
		{modify(newAggregateCall("percentile_cont", half, float), false, nil, plan.SortKey{Expr: float}), "a,2; b,4; NULL,NULL"},
		{modify(newAggregateCall("percentile_cont", half, interval), false, nil, plan.SortKey{Expr: interval}), "a,1 day 12:00:00; b,01:00:00; NULL,NULL"},
	} {
		aggregate := plan.Aggregate{GroupBy: []*expr.Expr{key}, Calls: []plan.AggregateCall{testCase.call}}
		for seed := range uint64(20) {
			database := exectest.NewDatabase(seed)
			database.Put(table, rows...)
			for _, root := range []*plan.Node{
				plan.NewDistributedAggregate(newScan(table), aggregate), plan.NewAggregate(plan.NewGather(newScan(table)), aggregate),
			} {
				require.Equal(t, testCase.expected, queryText(t, database, sortByAllColumns(root)), "seed %d: %s", seed, plan.Explain(root, nil))
			}
		}
	}
}

func TestAggregateOfNoRows(t *testing.T) {
	scan := newScan(newTable(100, 1, types.Int8))
	calls := []plan.AggregateCall{newAggregateCall("count"), newAggregateCall("avg", scan.ListColumns()[0])}
	database := exectest.NewDatabase(1)
	require.Equal(t, "0,NULL", queryText(t, database, plan.NewDistributedAggregate(scan, plan.Aggregate{Calls: calls})))
	require.Empty(t, queryText(t, database, plan.NewDistributedAggregate(scan, plan.Aggregate{GroupBy: scan.ListColumns(), Calls: calls})))
}

// The sizes exceed the limits of a partial table and of the resident table.
func TestAggregateWithManyGroups(t *testing.T) {
	const rowCount, groupCount = 300_000, 70_000
	table := newTable(100, 1, types.Int8, types.Text, types.Int8, types.Int8)
	database, random := exectest.NewDatabase(3), rand.New(rand.NewPCG(1, 1))
	type state struct {
		count, sum int64
		values     map[int64]bool
	}
	states, rows := map[int64]*state{}, make([]row, rowCount)
	formatKey := func(key int64) types.Datum { return types.NewString(fmt.Sprint(key % 7)) }
	for i := range rows {
		key, value := random.Int64N(groupCount), random.Int64N(20)
		rows[i] = row{types.NewInt(int64(i)), formatKey(key), types.NewInt(key), types.NewInt(value)}
		if states[key] == nil {
			states[key] = &state{values: map[int64]bool{}}
		}
		states[key].count++
		states[key].sum += value
		states[key].values[value] = true
	}
	database.Put(table, rows...)
	var expected []row
	for key, s := range states {
		expected = append(expected, row{formatKey(key), types.NewInt(key), types.NewInt(s.count),
			types.NewNumeric(types.NumericFromInt(s.sum)), types.NewInt(int64(len(s.values)))})
	}
	sortRows(expected)

	columns := newScan(table).ListColumns()
	distinct := newAggregateCall("count", columns[3])
	distinct.IsDistinct = true
	root := plan.NewDistributedAggregate(newScan(table), plan.Aggregate{
		GroupBy: columns[1:3], Calls: []plan.AggregateCall{newAggregateCall("count"), newAggregateCall("sum", columns[3]), distinct},
	})
	expectedText := formatRows(root.Types, expected)
	require.True(t, expectedText == queryText(t, database, sortByAllColumns(root)), "concurrent consumer")
	serial := plan.NewLimit(root, plan.Limit{})
	require.True(t, expectedText == formatRows(root.Types, sortRows(requireValue(database.Query(t.Context(), serial, exec.Options{})))), "serial consumer")
	require.Len(t, requireValue(database.Query(t.Context(), plan.NewLimit(root, plan.Limit{Count: newInt(30_000)}), exec.Options{})), 30_000)

	_, err := database.Query(t.Context(), root, exec.Options{MemoryLimit: 1 << 16})
	require.Equal(t, sqlerror.OutOfMemory, sqlerror.GetCode(err))
}

// The key distributions make workers bypass their tables, return to them, and flush them.
// The reference is the aggregate at the gateway, which does none of that.
func TestPartialAggregatesAgreeWithACompleteOne(t *testing.T) {
	const rowCount = 40_000
	table := newTable(100, 1, types.Int8, types.Int8, types.NumericType, types.Int8)
	columns := newScan(table).ListColumns()
	key, numeric, value := columns[1], columns[2], columns[3]
	filtered, distinct := newAggregateCall("sum", value), newAggregateCall("count", key)
	filtered.Filter, distinct.IsDistinct = newOperator(">", numeric, newInt(3)), true
	calls := []plan.AggregateCall{
		newAggregateCall("count"), newAggregateCall("sum", value), newAggregateCall("avg", numeric), newAggregateCall("max", numeric), filtered,
	}
	random := rand.New(rand.NewPCG(1, 2))
	for name, getKey := range map[string]func(index int64) int64{
		"clustered": func(index int64) int64 { return index/5 - 1000 },
		"cyclic":    func(index int64) int64 { return index % 5000 },
		"scattered": func(int64) int64 { return random.Int64N(30_000) * 0x1000193 << 23 },
	} {
		database := exectest.NewDatabase(random.Uint64())
		for index := range int64(rowCount) {
			fixed := types.NewNumeric(types.NumericFromFixed(random.Int64N(900), 2))
			values := row{types.NewInt(index), types.NewInt(getKey(index)), fixed, types.NewInt(random.Int64() >> (index / 10_000 % 2 * 40))}
			if column := random.IntN(10_000); column > 0 && column < len(values) {
				values[column] = types.Null
			}
			database.Put(table, values)
		}
		for _, aggregate := range []plan.Aggregate{
			{GroupBy: []*expr.Expr{key}, Calls: calls},
			{GroupBy: []*expr.Expr{numeric, key}, Calls: calls[:2]},
			{Calls: append(calls[:3:3], distinct)},
		} {
			expected := queryText(t, database, sortByAllColumns(plan.NewAggregate(plan.NewGather(newScan(table)), aggregate)))
			actual := queryText(t, database, sortByAllColumns(plan.NewDistributedAggregate(newScan(table), aggregate)))
			require.True(t, expected == actual, "%s keys, %d of them", name, len(aggregate.GroupBy))
		}
	}
}
