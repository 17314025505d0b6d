package scan

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// fragmentRunner is an exec.TableReader that runs each fragment on one goroutine.
type fragmentRunner struct {
	exec.TableReader
	payments *payments
	views    []regionView
}

func (r fragmentRunner) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	fragment, err := exec.PrepareFragment(ctx, request.Fragment, exec.NewBudget(0, nil))
	if err != nil {
		return err
	}
	worker, description := fragment.NewWorker(), fragment.Scan()
	options := Options{
		Table: description.Table, Columns: description.Columns, Filter: description.Filter,
		Environment: fragment.Environment(), Segments: r.payments.segments,
	}
	_, scanErr := runScan(options, r.views, func(scanner *Scanner) { scanner.GetBound = fragment.GetBound }, func(batch *vector.Batch) (bool, error) { return false, worker.Push(batch) })
	workerErr := worker.Finish()
	page, err := fragment.Finish()
	return errors.Join(scanErr, workerErr, err, deliver(page))
}

func (p *payments) listQueries() map[string]*plan.Node {
	newScan := func(filter *expr.Expr, ordinals ...int) (*plan.Node, []*expr.Expr) {
		node := plan.NewScan(plan.Scan{Table: p.table, Columns: ordinals, Filter: filter})
		return node, node.ListColumns()
	}
	newCall := func(name string, arguments ...*expr.Expr) plan.AggregateCall {
		call, err := plan.ResolveAggregate(&expr.Resolver{}, name, arguments)
		require.NoError(p, err)
		return call
	}
	newAggregate := func(input *plan.Node, groupBy []*expr.Expr, calls ...plan.AggregateCall) *plan.Node {
		return plan.NewDistributedAggregate(input, plan.Aggregate{GroupBy: groupBy, Calls: append(calls, newCall("count"))})
	}
	queries := map[string]*plan.Node{}

	input, columns := newScan(p.newLowerBound(timeColumn, 0), amountColumn)
	queries["sum"] = newAggregate(input, nil, newCall("sum", columns[0]))

	input, columns = newScan(p.newLowerBound(timeColumn, 0), currencyColumn, amountColumn)
	queries["few_groups"] = newAggregate(input, columns[:1], newCall("sum", columns[1]))

	input, columns = newScan(p.newLowerBound(riskColumn, 0), channelColumn, countryColumn, amountColumn, riskColumn, currencyColumn)
	filteredCount := newCall("count")
	filteredCount.Filter = expr.NewCompare(expr.Equal, columns[4], expr.NewConstant(types.NewString("value1"), types.Text))
	queries["two_keys"] = newAggregate(input, columns[:2], newCall("sum", columns[2]), newCall("avg", columns[3]), filteredCount)

	input, columns = newScan(p.newLowerBound(riskColumn, 10), amountColumn, idColumn, referenceColumn)
	limit := plan.Limit{Count: expr.NewConstant(types.NewInt(100), types.Int8), IsPartial: true}
	queries["top_n"] = plan.NewGather(plan.NewTopN(input, []plan.SortKey{{Expr: columns[0], IsDescending: true}, {Expr: columns[1]}}, limit))

	var merchantRows [][]*expr.Expr
	for id := int64(1); id < 400; id += 2 {
		category := types.NewString(string(rune('a' + id%12)))
		merchantRows = append(merchantRows, []*expr.Expr{expr.NewConstant(types.NewInt(id), types.Int8), expr.NewConstant(category, types.Text)})
	}
	merchants := plan.NewValues([]types.Type{types.Int8, types.Text}, merchantRows)
	input, columns = newScan(p.newLowerBound(timeColumn, 0), merchantColumn, feeColumn, currencyColumn)
	input = plan.NewJoin(input, merchants, plan.Join{LeftKeys: columns[:1], RightKeys: merchants.ListColumns()[:1]})
	columns = input.ListColumns()
	queries["join"] = newAggregate(input, []*expr.Expr{columns[2], columns[4]}, newCall("sum", columns[1]))
	return queries
}

// BenchmarkQuery measures scans with their operators on one core, with 1.5% of the rows in overlays.
func BenchmarkQuery(b *testing.B) {
	p := loadPayments(b)
	p.buildSegments()
	p.commitChanges(paymentRowCount*15/1000, time.Millisecond)
	p.resolve(p.lastTS - 1)
	time.Sleep(time.Second)
	options := exec.Options{Tables: fragmentRunner{payments: p, views: p.takeTableViews(p.table, p.lastTS)}, Environment: &expr.Environment{}}
	for name, query := range p.listQueries() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, exec.Run(b.Context(), query, options, func(*vector.Batch) error { return nil }))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/paymentRowCount, "ns/row")
		})
	}
}
