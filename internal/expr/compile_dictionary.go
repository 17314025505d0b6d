package expr

import (
	"slices"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// The entries of up to maxCombinedColumnCount dictionaries are combined, into at most maxCombinationCount rows.
const (
	maxCombinedColumnCount = 3
	maxCombinationCount    = 1 << 14
)

func readsOnlyStrings(e *Expr) bool {
	return !e.Contains(func(node *Expr) bool { return node.Kind == KindColumn && node.Type.Class() != types.ClassString })
}

// dictionaryNode computes an expression of a few columns. If all have dictionaries,
// it computes the expression once for each combination of their entries.
type dictionaryNode struct {
	columns []columnNode
	subtree node
	// sources is the latest dictionaries, and rowCount the rows seen with them.
	sources  []*vector.Vector
	rowCount int
	// isAttempted is true once the subtree has been evaluated on sources. mapped is
	// the result, or nil if a combination, which perhaps no row has, raised an error.
	isAttempted bool
	mapped      *vector.Vector
	codes       []uint32
	result      vector.Vector
}

// newDictionaryNode returns the node of subtree, which reads the columns at the ascending indexes.
func newDictionaryNode(indexes []int, subtree node) *dictionaryNode {
	n := &dictionaryNode{subtree: subtree, columns: make([]columnNode, len(indexes)), sources: make([]*vector.Vector, len(indexes))}
	for i, index := range indexes {
		n.columns[i].index = index
	}
	return n
}

func (n *dictionaryNode) evaluate(in input) (*vector.Vector, error) {
	combinationCount := 1
	for i := range n.columns {
		dictionary := in.batch.Columns[n.columns[i].index].Dictionary
		if dictionary == nil || i > 0 && combinationCount*dictionary.Length > maxCombinationCount {
			return n.subtree.evaluate(in)
		}
		if combinationCount *= dictionary.Length; dictionary != n.sources[i] {
			n.sources[i], n.rowCount, n.isAttempted, n.mapped = dictionary, 0, false, nil
		}
	}
	// Waiting for as many rows as combinations limits the cost to twice the better strategy.
	if n.rowCount += in.length(); !n.isAttempted && n.rowCount >= combinationCount {
		n.isAttempted = true
		if values, err := n.subtree.evaluate(input{batch: n.listCombinations(combinationCount)}); err == nil {
			n.mapped = vector.New(values.Type)
			n.mapped.Append(values)
		}
	}
	if n.mapped == nil {
		return n.subtree.evaluate(in)
	}
	codes := n.columns[0].read(in).Codes
	for i := 1; i < len(n.columns); i++ {
		n.codes = vector.ResizeSlice(n.codes, len(codes))
		simd.CombineCodes(n.codes, codes, n.columns[i].read(in).Codes, uint32(n.sources[i].Length))
		codes = n.codes
	}
	n.result = vector.Vector{Type: n.mapped.Type, Length: in.length(), Codes: codes, Dictionary: n.mapped}
	return &n.result, nil
}

// listCombinations returns a row for each combination of entries. The last column varies fastest.
func (n *dictionaryNode) listCombinations(count int) *vector.Batch {
	batch := &vector.Batch{Columns: make([]*vector.Vector, n.columns[len(n.columns)-1].index+1), RowCount: count}
	stride := 1
	for i, source := range slices.Backward(n.sources) {
		column := source
		if len(n.sources) > 1 {
			entries := make([]uint32, count)
			for row := range entries {
				entries[row] = uint32(row / stride % source.Length)
			}
			column, stride = new(vector.Vector), stride*source.Length
			column.Gather(source, entries)
		}
		batch.Columns[n.columns[i].index] = column
	}
	return batch
}
