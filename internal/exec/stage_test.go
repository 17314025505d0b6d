package exec_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// loadClusteredTable adds a table with the columns (key prefix, ID, scattered number, its text). The last two have NULLs.
func loadClusteredTable(database *exectest.Database, table *schema.Table, rowCount int64, random *rand.Rand) *plan.Node {
	var prefix int64
	for id := range rowCount {
		prefix += int64(random.IntN(4) / 3 * (1 + random.IntN(2)))
		number := random.Int64N(rowCount)
		values := append(newIntRow(prefix, id, number), types.NewString(fmt.Sprint("text of ", number)))
		if id%100 == 0 {
			values[2], values[3] = types.Null, types.Null
		}
		database.Put(table, values)
	}
	return newScan(table)
}

// listStagedPlans returns plans over two scans of loadClusteredTable that Distribute moves to stages.
func listStagedPlans(leftScan, rightScan *plan.Node) map[string]*plan.Node {
	left, right, columns := plan.NewGather(leftScan), plan.NewGather(rightScan), leftScan.ListColumns()
	prefix, id, number, text := columns[:1], columns[1], columns[2:3], columns[3:]
	sum, plans := []plan.AggregateCall{newAggregateCall("sum", id), newAggregateCall("count")}, map[string]*plan.Node{}
	for kind := range plan.MarkJoin + 1 {
		keys := [][]*expr.Expr{prefix, number, text}[kind%3]
		joined := plan.NewJoin(left, right, plan.Join{Kind: kind, LeftKeys: keys, RightKeys: keys})
		plans[fmt.Sprint("join of kind ", kind)] = joined
		// The last column is NULL for the unmatched rows of an outer join.
		last := joined.ListColumns()[len(joined.Types)-1:]
		plans[fmt.Sprint("groups of a join of kind ", kind)] = plan.NewAggregate(joined, plan.Aggregate{GroupBy: last, Calls: sum})
	}
	totals := plan.NewDistributedAggregate(rightScan, plan.Aggregate{GroupBy: prefix, Calls: sum})
	withTotals := plan.NewJoin(left, totals, plan.Join{Kind: plan.FullJoin, LeftKeys: prefix, RightKeys: prefix})
	chain := plan.NewJoin(withTotals, right, plan.Join{LeftKeys: number, RightKeys: []*expr.Expr{id}})
	plans["chain"] = plan.NewTopN(chain, sortByAllColumns(chain).SortKeys, plan.Limit{Count: newInt(50), Offset: newInt(3)})
	plans["groups of NULL-extended keys"] = plan.NewAggregate(withTotals, plan.Aggregate{GroupBy: withTotals.ListColumns()[4:5], Calls: sum})
	few := plan.NewGather(plan.NewFilter(rightScan, newOperator("<", id, newInt(40))))
	plans["filtered by a small input"] = plan.NewJoin(totals, few, plan.Join{Kind: plan.RightJoin, LeftKeys: prefix, RightKeys: number})
	plans["filtered by a small left input"] = plan.NewJoin(few, totals, plan.Join{Kind: plan.LeftJoin, LeftKeys: number, RightKeys: prefix, HasSmallLeftInput: true})
	distinctCalls := append([]plan.AggregateCall{newAggregateCall("sum", number[0])}, sum...)
	distinctCalls[0].IsDistinct = true
	plans["distinct values of few groups"] = plan.NewAggregate(withTotals, plan.Aggregate{
		GroupBy: []*expr.Expr{newOperator("%", id, newInt(3))}, Calls: distinctCalls, HasFewGroups: true,
	})
	misestimated := plan.Join{LeftKeys: text, RightKeys: text, HasSmallRightInput: true}
	plans["large broadcast to a scan"] = plan.NewDistributedAggregate(plan.NewJoin(leftScan, right, misestimated), plan.Aggregate{GroupBy: prefix, Calls: sum})
	plans["large broadcast to a stage"] = plan.NewJoin(withTotals, right, misestimated)
	rank := requireValue(plan.ResolveWindowCall(new(expr.Resolver), "rank", nil))
	plans["window"] = plan.NewWindow(left, plan.Window{PartitionBy: prefix, OrderBy: []plan.SortKey{{Expr: id}}, Calls: []plan.WindowCall{rank}})
	plans["distinct on"] = plan.NewDistinct(plan.NewSort(left, []plan.SortKey{{Expr: text[0]}, {Expr: id}}), text)
	project := func(input *plan.Node) *plan.Node {
		return plan.NewProject(input, []*expr.Expr{prefix[0], newOperator("%", id, newInt(2))})
	}
	plans["except all"] = plan.NewSetOperation(plan.Except, true, project(left), project(right))
	plans["union"] = plan.NewAggregate(plan.NewUnionAll(project(left), project(right)), plan.Aggregate{GroupBy: columns[:2]})
	return plans
}

func newSpillDirectory() *spill.Directory {
	return &spill.Directory{FS: vfs.NewMem(), Path: "/temporary", Limit: 1 << 30}
}

// The reference is the same plan at the gateway. The database varies the region boundaries, the
// retained pages and the tasks.
func TestStagesDoNotChangeResults(t *testing.T) {
	database, random := exectest.NewDatabase(1), rand.New(rand.NewPCG(1, 1))
	columnTypes := []types.Type{types.Int8, types.Int8, types.Int8, types.Text}
	left := loadClusteredTable(database, newTable(100, 2, columnTypes...), 9000, random)
	right := loadClusteredTable(database, newTable(101, 2, columnTypes...), 6000, random)
	var notes strings.Builder
	plans := listStagedPlans(left, right)
	// The plans share the database's random source, so their order decides the draws.
	for _, name := range slices.Sorted(maps.Keys(plans)) {
		root := plans[name]
		expected := formatRows(root.Types, sortRows(requireValue(database.Query(t.Context(), root, exec.Options{}))))
		staged := plan.Distribute(root)
		for _, memoryLimit := range []int64{0, 0, 1 << 20, 512 << 10} {
			options := exec.Options{MemoryLimit: memoryLimit, SpillDirectory: newSpillDirectory(), Statistics: &exec.Statistics{}}
			rows, err := database.Query(t.Context(), staged, options)
			explained := strings.Join(plan.Explain(staged, options.Statistics.Annotate), "\n")
			require.NoError(t, err, "%s within %d bytes:\n%s", name, memoryLimit, explained)
			require.Contains(t, explained, "Gather Partitions")
			require.True(t, expected == formatRows(root.Types, sortRows(rows)), "%s within %d bytes:\n%s", name, memoryLimit, explained)
			require.Zero(t, options.SpillDirectory.Size(), name)
			notes.WriteString(explained)
		}
	}
	for _, expected := range []string{"by Key Range", "Spilled:", "Broadcast input too large", "Key filter on"} {
		require.Contains(t, notes.String(), expected)
	}
}

func TestJoinOfOneKeyThatExceedsTheBudget(t *testing.T) {
	const rowCount = 100_000
	database, table := exectest.NewDatabase(1), newTable(100, 1, types.Int8, types.Int8)
	for id := range int64(rowCount) {
		database.Put(table, newIntRow(id, 2))
	}
	scan := newScan(table)
	columns := scan.ListColumns()
	joined := plan.NewJoin(plan.NewGather(scan), plan.NewGather(scan), plan.Join{LeftKeys: columns[:1], RightKeys: columns[1:]})
	root := plan.Distribute(plan.NewAggregate(joined, plan.Aggregate{Calls: []plan.AggregateCall{newAggregateCall("sum", joined.ListColumns()[2])}}))
	rows, err := database.Query(t.Context(), root, exec.Options{MemoryLimit: 1 << 20, SpillDirectory: newSpillDirectory()})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(rowCount*(rowCount-1)/2), formatRows(root.Types, rows))
}

func TestSetOperationOfGatewayRowsSpills(t *testing.T) {
	const rowCount = 3_000_000
	difference := plan.NewSetOperation(plan.Except, false, newSeries(1, rowCount+2), newSeries(2, rowCount+1))
	root := plan.Distribute(sortByAllColumns(difference))
	rows, err := exectest.NewDatabase(1).Query(t.Context(), root, exec.Options{MemoryLimit: 256 << 10, SpillDirectory: newSpillDirectory()})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("1; %d", rowCount+2), formatRows(root.Types, rows))
}

func TestRankLimitDoesNotChangeLeadingRows(t *testing.T) {
	database := exectest.NewDatabase(1)
	scan := loadClusteredTable(database, newTable(100, 2, types.Int8, types.Int8, types.Int8, types.Text), 9000, rand.New(rand.NewPCG(1, 1)))
	columns, limit := scan.ListColumns(), newInt(3)
	rank := requireValue(plan.ResolveWindowCall(new(expr.Resolver), "rank", nil))
	for _, partitionBy := range [][]*expr.Expr{nil, columns[:1], columns[3:], {newOperator("%", columns[1], newInt(2))}} {
		queryLeadingRows := func(rankLimit *expr.Expr, memoryLimit int64) []row {
			window := plan.NewWindow(plan.NewGather(scan), plan.Window{
				PartitionBy: partitionBy, OrderBy: []plan.SortKey{{Expr: columns[2], IsDescending: true}}, Calls: []plan.WindowCall{rank}, RankLimit: rankLimit,
			})
			root := plan.Distribute(plan.NewFilter(window, newOperator("<=", window.ListColumns()[len(columns)], limit)))
			return sortRows(requireValue(database.Query(t.Context(), root, exec.Options{MemoryLimit: memoryLimit, SpillDirectory: newSpillDirectory()})))
		}
		expected := queryLeadingRows(nil, 0)
		require.NotEmpty(t, expected)
		for _, memoryLimit := range []int64{0, 2 << 20} {
			require.Equal(t, expected, queryLeadingRows(limit, memoryLimit), "partitions by %v within %d bytes", partitionBy, memoryLimit)
		}
	}
}
