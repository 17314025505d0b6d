package exec

import (
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// maxRankedRowCount is the largest top-N whose rows lie in few enough blocks for a scan to gain by deferring them.
const maxRankedRowCount = 1024

// ranking tracks the first sort key of the rows that a scan has announced to a top-N, and will push later unless others displace them.
type ranking struct {
	rowCount int
	mutex    sync.Mutex
	keys     keyHeap
	// threshold is the last of keys, once there are rowCount.
	threshold atomic.Pointer[types.Datum]
}

// keyHeap implements heap.Interface. Its root is the value that sorts last.
type keyHeap struct {
	plan.SortKey
	values []types.Datum
}

func (h *keyHeap) Len() int           { return len(h.values) }
func (h *keyHeap) Less(i, j int) bool { return h.Compare(h.values[i], h.values[j]) > 0 }
func (h *keyHeap) Swap(i, j int)      { h.values[i], h.values[j] = h.values[j], h.values[i] }
func (h *keyHeap) Push(value any)     { h.values = append(h.values, value.(types.Datum)) }
func (h *keyHeap) Pop() any           { panic("a keyHeap does not shrink") }

func (r *ranking) announce(values *vector.Vector) (first types.Datum) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	h := &r.keys
	for row := range values.Length {
		value := values.Get(row)
		if row == 0 || h.Compare(value, first) < 0 {
			first = value
		}
		if h.Len() < r.rowCount {
			heap.Push(h, value)
		} else if h.Compare(value, h.values[0]) < 0 {
			h.values[0] = value
			heap.Fix(h, 0)
		}
	}
	if h.Len() == r.rowCount {
		r.threshold.Store(new(h.values[0]))
	}
	return first
}

// getThreshold returns a value of the first sort key that every row of the top-N equals or precedes.
func (f *Fragment) getThreshold() (threshold types.Datum, isPresent bool) {
	if keys := f.topN.threshold.Load(); keys != nil {
		threshold, isPresent = (*keys)[0], true
	}
	if announced := f.ranking.threshold.Load(); announced != nil && (!isPresent || f.topN.keys[0].Compare(*announced, threshold) < 0) {
		return *announced, true
	}
	return threshold, isPresent
}

// GetRanking returns nil unless every scanned row reaches a small top-N whose first key is a column of the scan.
func (f *Fragment) GetRanking() *plan.Ranking {
	if f.topN == nil || f.ranking.rowCount == 0 || len(f.rowFilters) > 0 ||
		slices.ContainsFunc(f.nodes[1:len(f.nodes)-1], func(node *plan.Node) bool { return node.Kind != plan.KindProject }) {
		return nil
	}
	key := f.topN.keys[0]
	column, isFound := f.nodes[1].FindScanColumn(key.Expr)
	if !isFound {
		return nil
	}
	return &plan.Ranking{Column: column, Announce: f.ranking.announce, MayQualify: func(value types.Datum) bool {
		threshold, isPresent := f.getThreshold()
		return !isPresent || key.Compare(value, threshold) <= 0
	}}
}
