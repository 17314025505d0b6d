package exec

import (
	"math"
	"slices"
	"sort"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// minBoundaryCount is the number of boundaries from which ranges spread the work well enough.
const minBoundaryCount = 3

// partitioning assigns rows to partitions: by the hash of keys, or by the range of the only key.
type partitioning struct {
	Keys []*expr.Expr `cbor:"1,keyasint"`
	// Boundaries is empty for a hash. Otherwise it ascends, and the partition of a row is the
	// number of its elements that are at most the key.
	Boundaries []types.Datum `cbor:"2,keyasint,omitempty"`
}

// findBoundaries returns the values of the first key column at which the regions of the inputs
// of a stage start, or nil if the stage must partition by hash. Each partition then lies in one
// region of each table, so that a task finds most of its rows on one store, in key order.
func (r *stageRun) findBoundaries(node *plan.Node) (boundaries []types.Datum, err error) {
	if r.exchange == nil || !node.HasSharedKey {
		return nil, nil
	}
	var keyType types.Type
	regionCount := 0
	for _, leaf := range node.Inputs[0].ListLeaves() {
		if leaf.Kind != plan.KindExchange {
			continue
		}
		var starts []keys.Key
		err := r.withSpans(node.Inputs[leaf.Index+1].FindScan(), func(spans []keys.Span, _ bool) error {
			starts = sampleEvenly(r.exchange.ListRegionStarts(keys.NewSpanSet(spans...).Spans()), PartitionCount-1)
			return nil
		})
		if err != nil {
			return nil, err
		}
		keyType, regionCount = leaf.Expressions[node.Index].Type, max(regionCount, len(starts))
		for _, start := range starts {
			if value, size := rowcodec.DecodeKeyDatum(start[keys.TablePrefixLength:], keyType); size > 0 && !value.IsNull() {
				boundaries = append(boundaries, value)
			}
		}
	}
	slices.SortFunc(boundaries, types.Compare)
	boundaries = slices.CompactFunc(boundaries, func(a, b types.Datum) bool { return types.Compare(a, b) == 0 })
	// If most regions lie within one value, the later keys are needed to divide the rows.
	if len(boundaries) < max(minBoundaryCount, regionCount/2) {
		return nil, nil
	}
	if keyType.Class() == types.ClassInt {
		boundaries = interpolateBoundaries(boundaries)
	}
	return sampleEvenly(boundaries, PartitionCount-1), nil
}

// interpolateBoundaries divides the ranges between integer boundaries evenly, and one more of the
// same width at each end, to use all partitions. Their hash tables then stay in the processor's cache.
func interpolateBoundaries(boundaries []types.Datum) (refined []types.Datum) {
	partCount := (PartitionCount - 1) / (len(boundaries) + 2)
	first, last := boundaries[0].Int(), boundaries[len(boundaries)-1].Int()
	const maxMagnitude = 1 << 60 // Keeps the arithmetic from overflowing.
	if partCount < 2 || first < -maxMagnitude || last > maxMagnitude {
		return boundaries
	}
	start := 2*first - boundaries[1].Int()
	for _, boundary := range append(boundaries, types.NewInt(2*last-boundaries[len(boundaries)-2].Int())) {
		end := boundary.Int()
		for step := (end-start)/int64(partCount) + 1; start < end; start += step {
			refined = append(refined, types.NewInt(start))
		}
		start = end
	}
	return refined
}

// sampleEvenly returns at most maxCount elements of values, in order.
func sampleEvenly[T any](values []T, maxCount int) []T {
	if len(values) <= maxCount {
		return values
	}
	sample := make([]T, maxCount)
	for i := range sample {
		sample[i] = values[(i+1)*len(values)/(maxCount+1)]
	}
	return sample
}

func (p partitioning) findRange(key types.Datum) int {
	return sort.Search(len(p.Boundaries), func(i int) bool { return types.Compare(p.Boundaries[i], key) > 0 })
}

// findRun returns the partition of the row start of key, and the end of the following rows that share it.
func (p partitioning) findRun(key *vector.Vector, start int) (partition, end int) {
	partition = p.findRange(key.Get(start))
	hasLow, hasHigh := partition > 0, partition < len(p.Boundaries)
	if key.Type.Class() != types.ClassInt || !key.IsFlat() || key.Nulls != nil {
		for end = start + 1; end < key.Length; end++ {
			if value := key.Get(end); hasLow && types.Compare(value, p.Boundaries[partition-1]) < 0 || hasHigh && types.Compare(value, p.Boundaries[partition]) >= 0 {
				break
			}
		}
		return partition, end
	}
	first, last := int64(math.MinInt64), int64(math.MaxInt64)
	if hasLow {
		first = p.Boundaries[partition-1].Int()
	}
	if hasHigh {
		last = p.Boundaries[partition].Int() - 1
	}
	for end = start + 1; end < len(key.Ints) && first <= key.Ints[end] && key.Ints[end] <= last; {
		end++
	}
	return partition, end
}
