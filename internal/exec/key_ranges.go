package exec

import (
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
	regionCount := 0
	for _, leaf := range node.Inputs[0].ListLeaves() {
		if leaf.Kind != plan.KindExchange {
			continue
		}
		scan := node.Inputs[leaf.Index+1].FindScan()
		spans, err := r.evaluateRanges(scan)
		if err != nil {
			return nil, err
		}
		starts := sampleEvenly(r.exchange.ListRegionStarts(keys.NewSpanSet(spans...).Spans()), PartitionCount-1)
		regionCount = max(regionCount, len(starts))
		for _, start := range starts {
			if value, size := rowcodec.DecodeKeyDatum(start[keys.TablePrefixLength:], leaf.Expressions[node.Index].Type); size > 0 && !value.IsNull() {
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
	return sampleEvenly(boundaries, PartitionCount-1), nil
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

// findCommonRange returns the partition of all rows of key, if it can tell cheaply that they have only one.
func (p partitioning) findCommonRange(key *vector.Vector) (partition int, isCommon bool) {
	if key.Type.Class() != types.ClassInt || !key.IsFlat() || key.Nulls != nil {
		return 0, false
	}
	minimum, maximum := vector.FindBounds(key.Ints)
	partition = p.findRange(types.NewInt(minimum))
	return partition, partition == len(p.Boundaries) || maximum < p.Boundaries[partition].Int()
}

// assignRanges sets the partition of each row of key. It is fastest if neighbors share one.
func (p partitioning) assignRanges(partitions []uint8, key *vector.Vector) {
	partition := 0
	for row := range partitions {
		value := key.Get(row)
		if partition > 0 && types.Compare(value, p.Boundaries[partition-1]) < 0 ||
			partition < len(p.Boundaries) && types.Compare(value, p.Boundaries[partition]) >= 0 {
			partition = p.findRange(value)
		}
		partitions[row] = uint8(partition)
	}
}
