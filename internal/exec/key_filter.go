package exec

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// rowFilter is a plan.KeyTarget with the values that are needed.
type rowFilter struct {
	Key        *expr.Expr `cbor:"1,keyasint"`
	IsOnOutput bool       `cbor:"2,keyasint,omitempty"`
	// Values holds encoded batches with one column, of ValueType.
	Values    []byte     `cbor:"3,keyasint,omitempty"`
	ValueType types.Type `cbor:"4,keyasint"`
}

// prepareRowFilter adds filter as a semi join. It must drop every row of a value or none, because an
// aggregate over some rows of a group could raise an error, and the scan's key filter may keep any row.
func (f *Fragment) prepareRowFilter(filter rowFilter) error {
	x, left, target := f.execution, f.nodes[len(f.nodes)-1], &f.stages[len(f.nodes)-1]
	if filter.IsOnOutput {
		left, target = f.nodes[0], &f.outputFilter
	}
	values := &plan.Node{Kind: plan.KindBroadcast, Types: []types.Type{filter.ValueType}}
	table := x.newBroadcastTable(plan.NewJoin(left, values, plan.Join{Kind: plan.SemiJoin, LeftKeys: []*expr.Expr{filter.Key}, RightKeys: values.ListColumns()}))
	probe, earlier := x.newProbeStage(table), *target
	if *target = probe; earlier != nil {
		*target = func(next sink) sink { return earlier(probe(next)) }
	}
	if !filter.IsOnOutput {
		f.addKeyFilter(left, table)
	}
	return table.load(func(out consumer) error { return x.newChunkReader(values, out.newSink())(filter.Values) })
}

// keyFilter is a join that drops the scanned rows whose key is not in its table.
type keyFilter struct {
	table *joinTable
	// column is an index into plan.Scan.Columns.
	column        int
	mayMatchRange func(low, high int64) bool
}

// addKeyFilter lets the scan apply the join of table, whose left input is the node left of the fragment, if it can.
func (f *Fragment) addKeyFilter(left *plan.Node, table *joinTable) {
	join := table.node.Join
	if !join.Kind.NeedsRightRows() || len(join.LeftKeys) != 1 {
		return
	}
	if column, isFound := left.FindScanColumn(join.LeftKeys[0]); isFound {
		f.keyFilters = append(f.keyFilters, keyFilter{table: table, column: column})
	}
}

// NewKeyFilters returns conditions that a scanned row must meet to affect the result, for one goroutine.
func (f *Fragment) NewKeyFilters() (filters []plan.KeyFilter) {
	for _, filter := range slices.Backward(f.keyFilters) {
		prober := filter.table.keys.NewProber()
		filters = append(filters, plan.KeyFilter{
			Column: filter.column, Bounds: filter.listBounds(), MayMatchRange: filter.mayMatchRange,
			Select: func(key *vector.Vector) []uint32 {
				rows, err := prober.SelectFound([]*vector.Vector{key}, key.Length, filter.table.execution.environment.Monitor)
				if err != nil {
					return vector.ListRows(nil, key.Length) // The join reports the cancellation.
				}
				return rows
			},
		})
	}
	return filters
}

func (f keyFilter) listBounds() []plan.Bound {
	minimum, maximum, isKnown := f.table.keys.FindIntBounds()
	if !isKnown {
		return nil
	}
	return []plan.Bound{
		{Column: f.column, Comparison: expr.GreaterOrEqual, Value: types.NewInt(minimum)},
		{Column: f.column, Comparison: expr.LessOrEqual, Value: types.NewInt(maximum)},
	}
}
