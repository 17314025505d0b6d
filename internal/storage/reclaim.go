package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble compacts a level only once it exceeds its size, or has many tombstones for the bytes below them. The tombstones
// of large values, such as wide rows and the records of the Raft journal, can so wait above the last level without end.

const (
	// maxRewriteFactor bounds the bytes that ReclaimSpace rewrites for each one that it expects to free.
	maxRewriteFactor = 32
	// minReclaimedBytes keeps an idle store from compacting its few tombstones again and again.
	minReclaimedBytes = 32 << 10
)

// reclaimCandidate is a file whose deletions free freedShare of the bytes that their compaction reads.
type reclaimCandidate struct {
	startKey   []byte
	freedShare float64
}

// ReclaimSpace compacts the files whose deletions free the most space, one at a time, while isNeeded returns true.
// It moves each down by at least one level, so several calls may be needed. The disk must have space for a new log.
func (e *Engine) ReclaimSpace(ctx context.Context, isNeeded func() bool) error {
	candidates, err := e.listReclaimCandidates()
	for i := 0; i < len(candidates) && err == nil && ctx.Err() == nil && isNeeded(); i++ {
		// A range of one key takes one file from each level, and so the least temporary space.
		comparer := e.Options.Comparer
		prefix := comparer.Split.Prefix(candidates[i].startKey)
		err = e.Compact(ctx, prefix, comparer.ImmediateSuccessor(nil, prefix), false)
	}
	return err
}

// listReclaimCandidates returns the best candidate first.
func (e *Engine) listReclaimCandidates() (candidates []reclaimCandidate, err error) {
	levels, err := e.SSTables()
	if err != nil {
		return nil, err
	}
	for level, tables := range levels[:len(levels)-1] {
		for _, table := range tables {
			freedBytes := table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
			if freedBytes < minReclaimedBytes {
				continue
			}
			inputBytes := table.Size
			for _, lowerTables := range levels[level+1:] {
				inputBytes += e.sumOverlappingBytes(lowerTables, table)
			}
			if freedBytes*maxRewriteFactor >= inputBytes {
				candidates = append(candidates, reclaimCandidate{table.Smallest.UserKey, float64(freedBytes) / float64(inputBytes)})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b reclaimCandidate) int { return cmp.Compare(b.freedShare, a.freedShare) })
	return candidates, nil
}

// sumOverlappingBytes returns the size of those sortedTables that overlap table.
func (e *Engine) sumOverlappingBytes(sortedTables []pebble.SSTableInfo, table pebble.SSTableInfo) (sizeBytes uint64) {
	compare := e.Options.Comparer.Compare
	index, _ := slices.BinarySearchFunc(sortedTables, table.Smallest.UserKey, func(other pebble.SSTableInfo, key []byte) int {
		return compare(other.Largest.UserKey, key)
	})
	for ; index < len(sortedTables) && compare(sortedTables[index].Smallest.UserKey, table.Largest.UserKey) <= 0; index++ {
		sizeBytes += sortedTables[index].Size
	}
	return sizeBytes
}
