package tablelock

import (
	"cmp"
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
	// firstCatalog is the committed catalog of the first read.
	firstCatalog *catalog.Snapshot
	// listed has those of partitions after the first maxSearchedCount.
	listed map[*catalog.Relation]bool
}

// maxSearchedCount is the length up to which searching a list costs less than building a map.
const maxSearchedCount = 128

// Add records a read of partition in the catalog committed.
func (r *PartitionReads) Add(partition *catalog.Relation, committed *catalog.Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstCatalog = cmp.Or(r.firstCatalog, committed)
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
		return current.LookupID(read.ID).GetParentID() != read.GetParentID() && !r.isExpired(current, read)
	})
}

// isExpired reports whether partition is dropped from a table with a retention, and no partition in current can have received its rows.
// A migration that moves them to the default partition raises the RewriteCount of that.
func (r *PartitionReads) isExpired(current *catalog.Snapshot, partition *catalog.Relation) bool {
	parent := current.GetPartitioned(current.LookupID(partition.GetParentID()))
	if parent == nil || current.LookupID(partition.ID) != nil {
		return false
	}
	policy, bound := parent.Table.PartitionKey.Policy, partition.Table.PartitionOf
	if policy == nil || policy.Retention == (types.Interval{}) || bound.IsDefault || parent.FindOverlap(bound) != tablepartition.NotFound {
		return false
	}
	successor := current.FindDefaultPartition(partition.GetParentID())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.firstCatalog.FindDefaultPartition(partition.GetParentID())
	return successor == nil || previous != nil && successor.HasRowsOf(previous)
}
