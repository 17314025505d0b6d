package plan

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
)

// NewGather runs fragment on the stores and returns all of their output.
//
// Following first inputs, fragment consists of at most one partial Aggregate,
// partial TopN or partial Limit; then any number of Filter, Project and Join
// nodes; then a Scan. Its expressions must be serializable. A Join must satisfy
// CanBroadcast. Its right input is any gateway plan: NewGather moves that plan to
// the later inputs of the Gather, and puts a Broadcast node in its position.
func NewGather(fragment *Node) *Node {
	gather := &Node{Kind: KindGather, Types: fragment.Types, Inputs: []*Node{nil}, fragment: &encodedFragment{}}
	root := gather.extractBroadcasts(fragment)
	gather.Inputs[0] = root
	return gather
}

func (n *Node) extractBroadcasts(node *Node) *Node {
	if node.Kind == KindScan {
		return node
	}
	copied := *node
	copied.Inputs = []*Node{n.extractBroadcasts(node.Inputs[0])}
	if node.Kind == KindJoin {
		right := node.Inputs[1]
		copied.Inputs = append(copied.Inputs, &Node{Kind: KindBroadcast, Types: right.Types, Index: len(n.Inputs) - 1})
		n.Inputs = append(n.Inputs, right)
	}
	return &copied
}

// FindScan returns the scan at the end of the first inputs of n, which is a Get,
// a Gather or a node of a fragment.
func (n *Node) FindScan() *Scan {
	for n.Scan == nil {
		n = n.Inputs[0]
	}
	return n.Scan
}

// FindScanColumn returns the output column of the scan that e copies. n is a node of the
// fragment of a Gather, and e is over its output.
func (n *Node) FindScanColumn(e *expr.Expr) (column int, isFound bool) {
	for ; e.Kind == expr.KindColumn; n = n.Inputs[0] {
		switch {
		case n.Kind == KindScan:
			return e.Index, true
		case n.Kind == KindProject:
			e = n.Expressions[e.Index]
		case n.Kind == KindAggregate && e.Index < len(n.Aggregate.GroupBy):
			e = n.Aggregate.GroupBy[e.Index]
		case n.Kind == KindAggregate || e.Index >= len(n.Inputs[0].Types): // A call or a join has added the column.
			return 0, false
		}
	}
	return 0, false
}

// IsGroupedByKeyPrefix reports whether the keys of the Aggregate n, the root of a fragment, are the
// leading primary key columns of its scan.
func (n *Node) IsGroupedByKeyPrefix() bool {
	source := n
	for len(source.Inputs) > 0 {
		source = source.Inputs[0]
	}
	keys, scan := n.Aggregate.GroupBy, source.Scan
	return scan != nil && scan.Partitions == nil && len(keys) <= len(scan.Table.PrimaryKey) && !slices.ContainsFunc(keys, func(key *expr.Expr) bool {
		column, isFound := n.Inputs[0].FindScanColumn(key)
		return !isFound || !slices.Contains(scan.Table.PrimaryKey[:len(keys)], scan.Columns[column])
	})
}

// encodedFragment is computed at the first execution of a plan.
type encodedFragment struct {
	once sync.Once
	data []byte
	err  error
	// clockReadings is that of the fragment's nodes.
	clockReadings expr.ClockReading

	flowsOnce sync.Once
	// flows has the result of ListKeyFlows for each index.
	flows [][]KeyFlow
}

// EncodeFragment returns the serialized fragment of the Gather or Stage n, without its key ranges.
func (n *Node) EncodeFragment() ([]byte, error) {
	n.fragment.once.Do(func() {
		n.fragment.data, n.fragment.err = cbor.Marshal(n.Inputs[0])
		n.fragment.clockReadings = n.Inputs[0].ListClockReadings()
	})
	return n.fragment.data, n.fragment.err
}

// DecodeDeep is cbor.Unmarshal for a value with expressions, which may be deeply nested.
func DecodeDeep(data []byte, value any) error {
	const maxNestedLevels = 1<<16 - 1
	mode, err := cbor.DecOptions{MaxNestedLevels: maxNestedLevels, MaxArrayElements: max(len(data), 16)}.DecMode()
	if err != nil {
		return err
	}
	return mode.Unmarshal(data, value)
}

func decodeFragment(data []byte) (*Node, error) {
	var fragment Node
	if err := DecodeDeep(data, &fragment); err != nil {
		return nil, fmt.Errorf("decoding a plan fragment: %w", err)
	}
	return &fragment, fragment.checkLeaves()
}

// checkLeaves fails unless every path from n ends at a source of a fragment.
func (n *Node) checkLeaves() error {
	if n == nil || len(n.Inputs) == 0 && n.Scan == nil && n.Kind != KindExchange && n.Kind != KindBroadcast {
		return errors.New("plan fragment has a leaf that is not a scan, an exchange or a broadcast")
	}
	for _, input := range n.Inputs {
		if err := input.checkLeaves(); err != nil {
			return err
		}
	}
	return nil
}
