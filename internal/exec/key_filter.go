package exec

import (
	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxOutputFilterSize is the size of one input of a join, in bytes, up to which its keys filter the other.
	maxOutputFilterSize = 1 << 20
	// Up to smallOutputFilterSize, a filter is cheap enough to use whatever the estimates are.
	smallOutputFilterSize = 64 << 10
	// leftRowsPerFilterByte amounts to 4 to 8 left rows for each packed integer key.
	leftRowsPerFilterByte = 2
)

// outputFilter removes the rows of a fragment that the join of the next stage cannot match.
type outputFilter struct {
	// Join is a serialized semi join of the fragment's output with a Broadcast, or is empty.
	Join []byte `cbor:"1,keyasint,omitempty"`
	// Keys holds the encoded batches of that Broadcast.
	Keys []byte `cbor:"2,keyasint,omitempty"`
}

// findFilterSource returns the input that has the keys of all rows that can match those of the
// Exchange node leaf, if it is small and at the gateway. Otherwise it returns nil.
func (s *preparedStage) findFilterSource(leaf *plan.Node) *exchangeInput {
	for _, node := range s.node.Inputs[0].ListNodes() {
		if node.Kind != plan.KindJoin {
			continue
		}
		var source *plan.Node
		maxSize := int64(maxOutputFilterSize)
		if left, right := skipUnaryNodes(node.Inputs[0]), skipUnaryNodes(node.Inputs[1]); left == leaf && needsRightRows(node.Join.Kind) {
			source, maxSize = right, getMaxLeftFilterSize(node)
		} else if right == leaf && node.Join.Kind.CanBroadcast() {
			source = left
		}
		for _, input := range s.inputs {
			if input.leaf == source && !input.isRetained() && input.rows.Size() <= min(maxSize, input.execution.budget.limit/256) {
				return input
			}
		}
	}
	return nil
}

// getMaxLeftFilterSize returns the bytes of the right input of the Join node up to which it should filter the
// left. Every store builds a table of all keys, which pays only if there are several left rows for each.
func getMaxLeftFilterSize(node *plan.Node) int64 {
	// Below another operator, the filter would see more rows than the join does.
	if node.Join.LeftRowCount == 0 || node.Inputs[0].Kind != plan.KindExchange {
		return maxOutputFilterSize
	}
	return int64(min(max(node.Join.LeftRowCount/leftRowsPerFilterByte, smallOutputFilterSize), maxOutputFilterSize))
}

// skipUnaryNodes returns the leaf or the binary operator below node, which is in a stage. The operators
// between them treat each key apart, and add none.
func skipUnaryNodes(node *plan.Node) *plan.Node {
	for len(node.Inputs) == 1 {
		node = node.Inputs[0]
	}
	return node
}

// newOutputFilter returns the filter of the rows of leaf, which is empty if source is nil.
func (x *execution) newOutputFilter(leaf *plan.Node, source *exchangeInput) (filter outputFilter, err error) {
	if source == nil {
		return filter, nil
	}
	projection := plan.NewProject(source.leaf, source.leaf.Expressions)
	read := x.newChunksReader(source.leaf, x.newProjectStage(projection)(func(keys *vector.Batch) error {
		filter.Keys = keys.AppendEncoded(filter.Keys)
		return nil
	}))
	if err := source.rows.Visit(AllPartitions(), 0, read); err != nil {
		return filter, err
	}
	keys := &plan.Node{Kind: plan.KindBroadcast, Types: projection.Types}
	filter.Join, err = cbor.Marshal(plan.NewJoin(leaf, keys, plan.Join{Kind: plan.SemiJoin, LeftKeys: leaf.Expressions, RightKeys: keys.ListColumns()}))
	return filter, err
}

func (f *Fragment) prepareOutputFilter() error {
	if f.outputFilter.Join == nil {
		return nil
	}
	node, err := plan.DecodeFragment(f.outputFilter.Join)
	if err != nil {
		return err
	}
	f.filterTable = f.execution.newJoinTable(node)
	f.addKeyFilter(f.nodes[0], f.filterTable)
	return f.filterTable.load(func(out consumer) error {
		return f.execution.newChunkReader(node.Inputs[1], out.newSink())(f.outputFilter.Keys)
	})
}

// keyFilter is a join that drops the scanned rows whose key is not in its table.
type keyFilter struct {
	table *joinTable
	// column is an index into plan.Scan.Columns.
	column int
}

// addKeyFilter lets the scan apply the join of table, whose left input is the node left of the fragment, if it can.
func (f *Fragment) addKeyFilter(left *plan.Node, table *joinTable) {
	join := table.node.Join
	if !needsRightRows(join.Kind) || len(join.LeftKeys) != 1 {
		return
	}
	if column, isFound := left.FindScanColumn(join.LeftKeys[0]); isFound {
		f.keyFilters = append(f.keyFilters, keyFilter{table: table, column: column})
	}
}

// NewKeyFilters returns conditions that a scanned row must meet to affect the result, for one goroutine.
func (f *Fragment) NewKeyFilters() (filters []plan.KeyFilter) {
	for _, filter := range f.keyFilters {
		prober := filter.table.keys.NewProber()
		var matches rowPairs
		filters = append(filters, plan.KeyFilter{Column: filter.column, Bounds: filter.listBounds(), Select: func(key *vector.Vector) []uint32 {
			ids, err := prober.Find([]*vector.Vector{key}, key.Length, filter.table.execution.environment.Monitor)
			if err != nil {
				return vector.ListRows(nil, key.Length) // The join reports the cancellation.
			}
			matches.selectFound(ids)
			return matches.left
		}})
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
