package tablelock

import (
	"slices"
	"sync"

	"tessel/internal/sql/catalog"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// PartitionReads has the partitions that a transaction has read through their parents. A parent has no rows, so its
// definition does not show that they were replaced. Unlike a TableRead, such a read makes no writer wait: one that
// commits before the partition's holder precedes it.
//
// It is safe for concurrent use. A nil pointer has no partitions.
type PartitionReads struct {
	mutex sync.Mutex
	// partitions has committed definitions.
	partitions []*catalog.Relation
	// listed has those of partitions after the first maxSearchedCount.
	listed map[*catalog.Relation]bool
}

// maxSearchedCount is the length up to which searching a list costs less than building a map.
const maxSearchedCount = 128

// Add records a read of partition.
func (r *PartitionReads) Add(partition *catalog.Relation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.listed[partition] || slices.Contains(r.partitions[:min(len(r.partitions), maxSearchedCount)], partition) {
		return
	}
	if r.partitions = append(r.partitions, partition); len(r.partitions) > maxSearchedCount {
		if r.listed == nil {
			r.listed = map[*catalog.Relation]bool{}
		}
		r.listed[partition] = true
	}
}

// List returns the partitions so far. The caller must not change the result.
func (r *PartitionReads) List() []*catalog.Relation {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.partitions
}

// HasReplaced reports whether a partition has other data in current, apart from the commits of writers.
func (r *PartitionReads) HasReplaced(current *catalog.Snapshot) bool {
	return slices.ContainsFunc(r.List(), func(read *catalog.Relation) bool {
		found := current.LookupID(read.ID)
		return found != nil && !found.HasRowsOf(read)
	})
}

// HasRemoved reports whether a partition is dropped or detached in current. That affects only the statements which
// run in current, and may write to a successor of it. It ignores an expiry that leaves no successor.
func (r *PartitionReads) HasRemoved(current *catalog.Snapshot) bool {
	return slices.ContainsFunc(r.List(), func(read *catalog.Relation) bool {
		return current.LookupID(read.ID).GetParentID() != read.GetParentID() && !isExpired(current, read)
	})
}

// isExpired reports whether partition is dropped from a table with a retention, and no partition in current accepts a row of its range.
func isExpired(current *catalog.Snapshot, partition *catalog.Relation) bool {
	parent := current.GetPartitioned(current.LookupID(partition.GetParentID()))
	if parent == nil || current.LookupID(partition.ID) != nil {
		return false
	}
	policy, bound := parent.Table.PartitionKey.Policy, partition.Table.PartitionOf
	return policy != nil && policy.Retention != types.Interval{} && !bound.IsDefault &&
		parent.FindOverlap(bound) == tablepartition.NotFound && parent.FindDefault() == tablepartition.NotFound
}
