package exec

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// maxFilterKeyCount bounds the keys of one rowFilter, of which every store builds a table.
	maxFilterKeyCount = 2 << 20
	// Up to cheapFilterKeyCount keys, a filter is used however few rows its target is expected to have.
	cheapFilterKeyCount = 16 << 10
	// A larger filter needs minRowsPerFilterKey rows of its target for each key, and any filter
	// minValuesPerFilterKey values of the target's column.
	minRowsPerFilterKey   = 4
	minValuesPerFilterKey = 2
	// One filter may have a key for each limitBytesPerFilterKey of the memory limit, and maxBytesPerFilterKey for those keys.
	limitBytesPerFilterKey = 512
	maxBytesPerFilterKey   = 4
)

var errTooManyKeys = errors.New("the keys are too many for a filter")

// keySource is rows whose keys may filter other inputs.
type keySource struct {
	// minRowCount is a lower bound or an estimate, by which a large source is not read at all.
	minRowCount int
	// readKeys passes batches with key as their only column to next.
	readKeys func(key *expr.Expr, next sink) error
}

// newKeySource returns the source of the output of node, which readRows passes to its argument.
func (x *execution) newKeySource(node *plan.Node, rowCount int, readRows func(next sink) error) keySource {
	return keySource{minRowCount: rowCount, readKeys: func(key *expr.Expr, next sink) error {
		return readRows(x.newProjectStage(plan.NewProject(node, []*expr.Expr{key}))(next))
	}}
}

// getMaxKeyCount returns the number of keys up to which a filter of target pays.
func getMaxKeyCount(target plan.KeyTarget) int {
	scan, count := target.Scan, float64(maxFilterKeyCount)
	if scan.RowCount > 0 {
		count = min(count, max(scan.RowCount/minRowsPerFilterKey, cheapFilterKeyCount))
	}
	if !target.IsOnOutput && scan.DistinctCounts != nil && scan.DistinctCounts[target.Key.Index] > 0 {
		count = min(count, scan.DistinctCounts[target.Key.Index]/minValuesPerFilterKey)
	}
	return int(count)
}

// withKeyFlows returns a scope in which the keys of source filter those targets of flows for which they are few enough.
func (x *execution) withKeyFlows(flows []plan.KeyFlow, source keySource, memory *reservation) (*execution, error) {
	scope, allowedKeyCount := x, x.budget.limit/limitBytesPerFilterKey
	for _, flow := range flows {
		maxKeyCount := -1
		for _, target := range flow.Targets {
			maxKeyCount = max(maxKeyCount, min(getMaxKeyCount(target), int(allowedKeyCount)))
		}
		if source.minRowCount > maxKeyCount {
			continue
		}
		var values []byte
		keyCount := 0
		err := source.readKeys(flow.Key, func(keys *vector.Batch) error {
			values = keys.AppendEncoded(values)
			if keyCount += keys.RowCount; keyCount > maxKeyCount || int64(len(values))/maxBytesPerFilterKey > allowedKeyCount {
				return errTooManyKeys
			}
			return nil
		})
		if errors.Is(err, errTooManyKeys) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if size := memory.size; memory.grow(2*int64(len(values))) != nil {
			_ = memory.resize(size) // Only growth fails. The query is right without the filter.
			continue
		}
		if scope == x {
			scope = new(*x)
			scope.rowFilters = map[*plan.Scan][]rowFilter{}
			maps.Copy(scope.rowFilters, x.rowFilters)
		}
		for _, target := range flow.Targets {
			if keyCount <= getMaxKeyCount(target) {
				filter := rowFilter{Key: target.Key, IsOnOutput: target.IsOnOutput, Values: values, ValueType: flow.Key.Type}
				scope.rowFilters[target.Scan] = append(slices.Clip(scope.rowFilters[target.Scan]), filter)
			}
		}
	}
	return scope, nil
}

// annotateRowFilters describes the filters of a Gather in EXPLAIN ANALYZE.
func (x *execution) annotateRowFilters(gather *plan.Node) {
	scan := gather.FindScan()
	for _, filter := range x.rowFilters[scan] {
		if x.statistics == nil {
			return
		}
		name := "the output"
		if !filter.IsOnOutput {
			name = scan.Table.Columns[scan.Columns[filter.Key.Index]].Name
		}
		x.statistics.addNote(gather, fmt.Sprintf("Key filter on %s: %d bytes", name, len(filter.Values)))
	}
}

// withBroadcastKeys is withKeyFlows for the encoded Broadcast at index in the Gather or Stage node.
func (x *execution) withBroadcastKeys(node *plan.Node, index int, encoded []byte, memory *reservation) (*execution, error) {
	input := node.Inputs[index+1]
	return x.withKeyFlows(node.ListKeyFlows(index), x.newKeySource(input, 0, func(next sink) error { return x.newChunkReader(input, next)(encoded) }), memory)
}

// withTableKeys is withKeyFlows for the left input of a join at the gateway.
func (x *execution) withTableKeys(table *joinTable, memory *reservation) (*execution, error) {
	node := table.node
	if !node.Join.Kind.NeedsRightRows() || x.partition != nil {
		return x, nil
	}
	var flows []plan.KeyFlow
	for i, key := range node.Join.RightKeys {
		if plan.CanPartitionBy(node.Join.RightKeys[i : i+1]) {
			flows = append(flows, plan.KeyFlow{Key: key, Targets: node.Inputs[0].ListKeyTargets(node.Join.LeftKeys[i])})
		}
	}
	return x.withKeyFlows(flows, x.newKeySource(node.Inputs[1], table.rowCount, func(next sink) error { return x.emitAll(table.buffer.rows, next) }), memory)
}

// minBytesPerValue estimates the rows of an exchange from its size.
const minBytesPerValue = 3

// newExchangeKeySource returns the source of a complete input, which source has produced. If stores retain
// some of it, a stage of its own returns the keys.
func (r *stageRun) newExchangeKeySource(input *exchangeInput, source *plan.Node) keySource {
	if !input.isRetained() {
		return r.newKeySource(input.leaf, 0, input.visit)
	}
	size := input.rows.Size()
	for _, outputs := range input.outputs {
		size += outputs.Size()
	}
	return keySource{minRowCount: int(size) / minBytesPerValue / max(len(input.leaf.Types), 1), readKeys: func(key *expr.Expr, next sink) error {
		node := plan.NewStage(plan.NewProject(plan.NewExchange(source, input.leaf.Expressions), []*expr.Expr{key}))
		return r.runOnStores(&preparedStage{node: node, inputs: []*exchangeInput{input}}, next)
	}}
}
