package exec

import (
	"errors"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// maxBroadcastSize is the memory of a hash table, in bytes, above which partitioning both
	// inputs of a join is better than building that table on every store.
	maxBroadcastSize = 128 << 20
	// indexSizePerRow estimates the bytes of a hash table beyond its rows.
	indexSizePerRow = 32
)

// largeBroadcastError ends a Gather or a Stage before it has had any output.
type largeBroadcastError struct {
	node, replacement *plan.Node
}

func (*largeBroadcastError) Error() string { return "broadcast input is larger than estimated" }

// findReplacement returns the plan to run if err has ended node for the size of a broadcast, and otherwise nil.
func (x *execution) findReplacement(node *plan.Node, err error) *plan.Node {
	if large, isLarge := errors.AsType[*largeBroadcastError](err); isLarge && large.node == node {
		x.statistics.addNote(node, "Broadcast input too large: joined without a broadcast instead")
		return large.replacement
	}
	return nil
}

// encodeBroadcast returns the encoded batches of the Broadcast at index in the Gather or Stage node.
func (x *execution) encodeBroadcast(node *plan.Node, index int, memory *reservation) (encoded []byte, err error) {
	allowance := min(maxBroadcastSize, x.budget.limit/4)
	err = x.run(node.Inputs[index+1], newSerialConsumer(func(batch *vector.Batch) error {
		oldLength := len(encoded)
		if allowance -= batch.MemorySize() + indexSizePerRow*int64(batch.RowCount); allowance < 0 {
			return getFirstError(memory.grow(-2*int64(oldLength)), &largeBroadcastError{node: node, replacement: node.ReplaceBroadcast(index)})
		}
		encoded = batch.AppendEncoded(encoded)
		// The message holds a second copy.
		return memory.grow(2 * int64(len(encoded)-oldLength))
	}))
	return encoded, err
}
