package exec

import (
	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// An applyCache may use maxApplyCacheSize bytes, and 1/applyCacheDivisor of the memory limit.
	maxApplyCacheSize = 64 << 20
	applyCacheDivisor = 16
	// applyEntrySize estimates the bytes of a joinTable and its prober, without their rows.
	applyEntrySize = 4 << 10
)

// applyCache holds the results of the right input of an Apply by its encoded arguments. The encoding tells
// apart equal values that a function can, such as 1.0 and 1.00.
type applyCache struct {
	entries map[string]applyEntry
	// size includes the tables, which reserve their own memory.
	size, maxSize int64
}

type applyEntry struct {
	table *joinTable
	probe sink
	// releaseResults ends the charge for the results of the expressions so far.
	releaseResults func()
}

func (c *applyCache) clear() {
	for _, entry := range c.entries {
		entry.table.release()
		entry.releaseResults()
	}
	clear(c.entries)
	c.size = 0
}

func (x *execution) runApply(node *plan.Node, out consumer) error {
	if function := matchLateralFunction(node); function != nil {
		return x.run(node.Inputs[0], x.prepend(out, node, func(next sink) sink { return x.newLateralFunctionSink(function, node.Inputs[0], next) }))
	}
	next, evaluators := out.newSink(), expr.CompileAll(node.Expressions, x.environment)
	cache := &applyCache{entries: map[string]applyEntry{}}
	if node.Join.IsRightInputStable {
		cache.maxSize = min(maxApplyCacheSize, x.budget.limit/applyCacheDivisor)
	}
	defer cache.clear()
	return x.run(node.Inputs[0], newSerialConsumer(func(batch *vector.Batch) error {
		columns, err := evaluators.Evaluate(batch)
		arguments := vector.Batch{Columns: columns}
		for row := 0; row < batch.RowCount && err == nil; row++ {
			err = x.applyToRow(node, batch.Slice(row, row+1), arguments.GetRow(row, nil), cache, next)
		}
		return err
	}))
}

func (x *execution) applyToRow(node *plan.Node, row *vector.Batch, arguments []types.Datum, cache *applyCache, next sink) error {
	key, err := cbor.Marshal(arguments)
	if err != nil {
		return err
	}
	entry, isCached := cache.entries[string(key)]
	if !isCached {
		scope := x.withParameters(node.Index, arguments...)
		entry.releaseResults, entry.table = scope.startMonitor(), scope.newJoinTable(node)
		entry.probe = scope.newProbeStage(entry.table)(next)
		cache.entries[string(key)] = entry
		isSpilled, err := scope.loadOrSpill(entry.table, newSerialConsumer(next), newBatchProducer(row), func(out consumer) error { return scope.runApplyInput(node, out) })
		if err != nil || isSpilled {
			cache.clear()
			return err
		}
		// The prober has copies of the rows that it joins.
		cache.size += applyEntrySize + int64(len(key)) + 2*(entry.table.buffer.size+row.MemorySize())
	}
	err = entry.probe(row)
	if entry.releaseResults(); cache.size > cache.maxSize {
		cache.clear()
	}
	return err
}

// runApplyInput runs the right input of an Apply for as long as it can affect the result.
func (x *execution) runApplyInput(node *plan.Node, out consumer) error {
	join := node.Join
	if join.Kind.HasRightColumns() || len(join.LeftKeys) > 0 || join.Condition != nil || join.MarkCondition != nil {
		return x.run(node.Inputs[1], out)
	}
	return x.runUntil(node.Inputs[1], func(batch *vector.Batch) (bool, error) {
		return true, out.newSink()(batch.Slice(0, 1))
	})
}
