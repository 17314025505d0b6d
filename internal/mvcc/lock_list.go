package mvcc

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
)

// VisitFirstLocks calls visit, in key order, for the first maxCount of the locks that CountLocks counts and for
// the other locks of the last key. It returns the key at which the others start, or nil if there are none.
func (v *View) VisitFirstLocks(maxCount int, visit func(key keys.Key, holder Transaction)) (resumeKey keys.Key) {
	type candidate struct {
		key    keys.Key
		holder *Transaction
	}
	var candidates []candidate
	for _, entry := range v.stagingLocks {
		candidates = append(candidates, candidate{v.Span.Start, new(NewTransaction(entry.Transaction))})
	}
	truncateCandidates := func() {
		slices.SortFunc(candidates, func(a, b candidate) int { return bytes.Compare(a.key, b.key) })
		for i := maxCount; i < len(candidates); i++ {
			if !bytes.Equal(candidates[i].key, candidates[i-1].key) {
				candidates, resumeKey = candidates[:i], candidates[i].key
			}
		}
	}
	truncationCount := 2 * maxCount
	// In this order, the first runs exclude most of the others.
	runs := slices.SortedFunc(slices.Values(v.locks), func(a, b lockRun) int {
		return bytes.Compare(a.group.mutations.GetKey(a.from), b.group.mutations.GetKey(b.from))
	})
	for _, run := range runs {
		for i := run.from; i < run.to; i++ {
			key := run.group.mutations.GetKey(i)
			if resumeKey != nil && bytes.Compare(key, resumeKey) >= 0 {
				break // The keys of a run ascend.
			}
			if candidates = append(candidates, candidate{key, &run.group.Transaction}); len(candidates) >= truncationCount {
				truncateCandidates()
				truncationCount = 2 * len(candidates)
			}
		}
	}
	truncateCandidates()
	for _, lock := range candidates {
		visit(lock.key, *lock.holder)
	}
	return resumeKey
}
