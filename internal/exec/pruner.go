package exec

import (
	"bytes"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// MinPrunedInputBytes is about one packet. Pruning a smaller input would save none.
	MinPrunedInputBytes = 1 << 10
	// MaxPrunerBytes bounds the memory of a Pruner, and with it the time in which it sorts without a check for cancellation.
	MaxPrunerBytes = 32 << 20
	// bytesPerPrunableRow is the size of an element of prunableInput.byPrefix.
	bytesPerPrunableRow = 32
)

// Pruner specializes an encoded fragment for parts of its table. If a broadcast input or a row filter is joined on
// the first primary key column, each part gets only the rows that can match its keys. The bytes of a scan then
// grow with that input, and not with its product with the number of stores. It is safe for concurrent use.
type Pruner struct {
	encoded []byte
	message fragmentMessage
	inputs  []prunableInput
}

// prunableInput is a decoded input of a fragment.
type prunableInput struct {
	// getField returns its encoded batches in a message.
	getField func(*fragmentMessage) *[]byte
	types    []types.Type
	// keyColumn is the column of rows that must equal the first primary key column.
	keyColumn int
	rows      *vector.Batch
	// byPrefix has an element for each of rows, in key order.
	byPrefix []prefixedRow
}

// prefixedRow is a row of an input with the prefix of the table keys that it can match.
type prefixedRow struct {
	prefix keys.Key
	row    uint32
}

// NewPruner retains encoded, which is a GatherRequest.Fragment, and charges memory for its decoded inputs. It leaves
// inputs whole that have fewer than minInputBytes, that do not fit, or that are invalid, which PrepareFragment reports.
func NewPruner(encoded []byte, minInputBytes int, memory *admission.MemoryAccount) *Pruner {
	p := &Pruner{encoded: encoded}
	if len(encoded) >= minInputBytes && p.decodeInputs(minInputBytes, memory) != nil {
		p.message, p.inputs = fragmentMessage{}, nil
		memory.Clear()
	}
	return p
}

func (p *Pruner) decodeInputs(minInputBytes int, memory *admission.MemoryAccount) (err error) {
	defer recoverAsError(&err)
	if err := p.message.decode(p.encoded); err != nil || p.message.Partitions != nil {
		return err
	}
	root, err := plan.DecodeFragment(p.message.Plan)
	if err != nil {
		return err
	}
	scan, inputs := listPrunableInputs(root, p.message.RowFilters)
	for _, input := range inputs {
		if encoded := *input.getField(&p.message); len(encoded) >= minInputBytes {
			if err := input.decodeRows(encoded, scan, memory); err != nil {
				return err
			}
			p.inputs = append(p.inputs, input)
		}
	}
	return nil
}

// listPrunableInputs returns the scan of the fragment at root, and its inputs without their rows.
func listPrunableInputs(root *plan.Node, filters []rowFilter) (scan *plan.Scan, inputs []prunableInput) {
	leaf := root
	for len(leaf.Inputs) > 0 {
		leaf = leaf.Inputs[0]
	}
	scan = leaf.Scan
	isLeadingKey := func(left *plan.Node, key *expr.Expr, otherType types.Type) bool {
		column, isFound := left.FindScanColumn(key)
		// Text of different kinds differs in its padding or in its key encoding.
		return isFound && scan.Columns[column] == scan.Table.PrimaryKey[0] &&
			(key.Type.Class() == types.ClassInt || key.Type.Kind == otherType.Kind && leaf.Types[column].Kind == otherType.Kind)
	}
	for node := root; node != leaf; node = node.Inputs[0] {
		// IN and NOT IN depend on whether any right row exists.
		if node.Kind != plan.KindJoin || node.Join.IsNullAware || node.Inputs[1].Kind != plan.KindBroadcast {
			continue
		}
		for i, key := range node.Join.RightKeys {
			if right := node.Inputs[1]; key.Kind == expr.KindColumn && isLeadingKey(node.Inputs[0], node.Join.LeftKeys[i], key.Type) {
				getField := func(message *fragmentMessage) *[]byte { return &message.Broadcasts[right.Index] }
				inputs = append(inputs, prunableInput{getField: getField, types: right.Types, keyColumn: key.Index})
				break
			}
		}
	}
	for i, filter := range filters {
		if !filter.IsOnOutput && isLeadingKey(leaf, filter.Key, filter.ValueType) {
			getField := func(message *fragmentMessage) *[]byte { return &message.RowFilters[i].Values }
			inputs = append(inputs, prunableInput{getField: getField, types: []types.Type{filter.ValueType}})
		}
	}
	return scan, inputs
}

func (in *prunableInput) decodeRows(encoded []byte, scan *plan.Scan, memory *admission.MemoryAccount) (err error) {
	in.rows = vector.NewBatch(in.types)
	keyType := scan.Table.Columns[scan.Table.PrimaryKey[0]].Type
	for batch := vector.NewBatch(in.types); len(encoded) > 0; {
		if encoded, err = batch.Decode(encoded); err != nil {
			return err
		}
		var prefixes []byte
		in.byPrefix = slices.Grow(in.byPrefix, batch.RowCount)
		for row := range batch.RowCount {
			start := len(prefixes)
			prefixes = rowcodec.AppendKeyDatum(keys.AppendTablePrefix(prefixes, scan.Table.ID), keyType, batch.Columns[in.keyColumn].Get(row))
			in.byPrefix = append(in.byPrefix, prefixedRow{prefix: prefixes[start:], row: uint32(in.rows.RowCount + row)})
		}
		in.rows.Append(batch)
		added := in.rows.Slice(in.rows.RowCount-batch.RowCount, in.rows.RowCount)
		if err := memory.Add(added.MemorySize() + int64(2*len(prefixes)+bytesPerPrunableRow*batch.RowCount)); err != nil {
			return err
		}
	}
	slices.SortFunc(in.byPrefix, func(a, b prefixedRow) int { return bytes.Compare(a.prefix, b.prefix) })
	return nil
}

// Prune returns a fragment that has the result of the original one over any part of spans, which may be in any order.
func (p *Pruner) Prune(spans []keys.Span) []byte {
	if len(p.inputs) == 0 {
		return p.encoded
	}
	message := p.message
	message.Broadcasts, message.RowFilters = slices.Clone(message.Broadcasts), slices.Clone(message.RowFilters)
	for _, input := range p.inputs {
		*input.getField(&message) = input.encodeRows(spans)
	}
	pruned, err := cbor.Marshal(&message)
	if err != nil || len(pruned) > len(p.encoded) {
		return p.encoded
	}
	return pruned
}

// encodeRows returns the rows that can match a key of spans, in their original order.
func (in *prunableInput) encodeRows(spans []keys.Span) (encoded []byte) {
	var rows []uint32
	isSelected := make([]bool, len(in.byPrefix))
	for _, span := range spans {
		// A span that starts within the keys of a prefix has some of them.
		first := sort.Search(len(in.byPrefix), func(i int) bool {
			prefix := in.byPrefix[i].prefix
			return bytes.Compare(prefix, span.Start[:min(len(prefix), len(span.Start))]) >= 0
		})
		for i := first; i < len(in.byPrefix) && bytes.Compare(in.byPrefix[i].prefix, span.End) < 0; i++ {
			if !isSelected[i] {
				isSelected[i], rows = true, append(rows, in.byPrefix[i].row)
			}
		}
	}
	slices.Sort(rows)
	selected := vector.NewBatch(in.types)
	for part := range slices.Chunk(rows, vector.BatchSize) {
		selected.Gather(in.rows, part)
		encoded = selected.AppendEncoded(encoded)
	}
	return encoded
}
