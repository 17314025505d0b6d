package exec

import (
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/exec/aggregate"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// maxIdentifiedBroadcastSize bounds the broadcast inputs, which each request must hash.
	maxIdentifiedBroadcastSize = 1 << 20
	// maxPartialResultSize bounds the table that records a partial result, and the one that merges them.
	maxPartialResultSize = 512 << 10
)

// IdentifyResult describes what the fragment computes from the rows that pass the filter of its scan: shape is
// the plan, and bindings are its parameters, settings and broadcast inputs. Workers of fragments that are equal in
// both can exchange partial results. It returns false unless the fragment is an aggregate that depends on nothing else.
func (f *Fragment) IdentifyResult() (shape, bindings []byte, isReusable bool) {
	// EXPLAIN ANALYZE counts the rows of each operator.
	if f.aggregation == nil || f.counters != nil || len(f.rowFilters) > 0 {
		return nil, nil, false
	}
	var expressions []*expr.Expr
	for _, node := range f.nodes[0].ListNodes() {
		expressions = append(expressions, node.ListExpressions()...)
	}
	if bindings, isReusable = f.execution.environment.EncodeBindings(expressions...); !isReusable {
		return nil, nil, false
	}
	for _, input := range f.execution.broadcasts {
		if len(bindings)+len(input) > maxIdentifiedBroadcastSize {
			return nil, nil, false
		}
		bindings = append(binary.AppendUvarint(bindings, uint64(len(input))), input...)
	}
	shape, err := cbor.Marshal(omitRowSelection(f.nodes[0]))
	return shape, bindings, err == nil
}

// omitRowSelection returns a copy of the plan of a fragment whose scan does not say which rows it reads.
func omitRowSelection(node *plan.Node) *plan.Node {
	copied := new(*node)
	if node.Scan != nil {
		copied.Scan = new(*node.Scan)
		copied.Scan.Filter, copied.Scan.Partitions = nil, nil
	} else {
		copied.Inputs = append([]*plan.Node{omitRowSelection(node.Inputs[0])}, node.Inputs[1:]...)
	}
	return copied
}

// resultRecorder precedes the aggregator of a worker. It aggregates chosen runs of batches apart from the others.
type resultRecorder struct {
	aggregator *partialAggregator
	// maxGroupCount is positive while a result is being recorded. hasRows tells whether recorded has any of them.
	maxGroupCount int
	hasRows       bool
	// recorded and merged are nil until they are needed. merged has the results that were recorded or added.
	recorded, merged *aggregate.Table
	mergeBatches     func(batches []byte) error
}

func (r *resultRecorder) add(batch *vector.Batch) error {
	if r.maxGroupCount == 0 {
		return r.aggregator.add(batch)
	}
	if r.recorded == nil {
		r.recorded = r.aggregator.shared.newTable()
	}
	r.hasRows = true
	if err := r.recorded.Add(batch); err != nil || r.recorded.GroupCount() <= r.maxGroupCount && r.recorded.MemorySize() <= maxPartialResultSize {
		return err
	}
	abandoned := r.recorded
	r.recorded, r.maxGroupCount = nil, 0
	return abandoned.Emit(r.aggregator.emit)
}

// finish precedes that of the aggregator.
func (r *resultRecorder) finish() error {
	if r.merged == nil {
		return nil
	}
	return r.aggregator.shared.merge(r.merged)
}

// BeginResult makes EndResult return the partial result of the batches that are pushed in between, if it has at most
// maxGroupCount groups, which is positive. The methods for partial results require that Fragment.IdentifyResult returns true.
func (w *Worker) BeginResult(maxGroupCount int) {
	w.recorder.maxGroupCount, w.recorder.hasRows = maxGroupCount, false
}

// EndResult returns false if the result was too large. Its rows count for the fragment in any case.
func (w *Worker) EndResult() (result []byte, isRecorded bool, err error) {
	defer recoverAsError(&err)
	r := &w.recorder
	if isRecorded, r.maxGroupCount = r.maxGroupCount > 0, 0; !isRecorded || !r.hasRows {
		return nil, isRecorded, nil
	}
	result, err = encodeGroups(r.recorded)
	if r.recorded.Reset(); err != nil {
		return nil, false, err
	}
	return result, true, w.AddResult(result)
}

func encodeGroups(table *aggregate.Table) (result []byte, err error) {
	err = table.Emit(func(batch *vector.Batch) error {
		result = batch.AppendEncoded(result)
		return nil
	})
	return result, err
}

// newMergeTable returns a table, and a function that merges a result into it.
func (w *Worker) newMergeTable() (table *aggregate.Table, merge func(result []byte) error) {
	partial := w.aggregator.shared.aggregate
	_, final, _ := partial.Split()
	table = aggregate.NewTable(&final, w.execution.environment)
	return table, w.execution.newChunkReader(&plan.Node{Types: partial.ListTypes()}, table.Add)
}

// MergeResults returns a result with the effect of all of results, unless that is too large. They do not count for the fragment.
func (w *Worker) MergeResults(results [][]byte) (merged []byte, isMerged bool, err error) {
	defer recoverAsError(&err)
	table, merge := w.newMergeTable()
	for _, result := range results {
		if err := merge(result); err != nil || table.MemorySize() > maxPartialResultSize {
			return nil, false, err
		}
	}
	merged, err = encodeGroups(table)
	return merged, err == nil, err
}

// AddResult has the effect of pushing the batches that result was recorded from. It does not change result.
func (w *Worker) AddResult(result []byte) (err error) {
	defer recoverAsError(&err)
	r, x := &w.recorder, w.execution
	if err := x.checkCanceled(); err != nil || len(result) == 0 {
		return err
	}
	if r.merged == nil {
		r.merged, r.mergeBatches = w.newMergeTable()
	}
	if err := r.mergeBatches(result); err != nil || r.merged.MemorySize() <= maxPartialResultSize {
		return err
	}
	full := r.merged
	r.merged = nil
	return full.Emit(r.aggregator.emit)
}
