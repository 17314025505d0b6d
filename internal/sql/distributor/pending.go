package distributor

import (
	"fmt"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
)

// pendingSpans is the set of keys whose result has not been delivered. Each operation takes time
// logarithmic in the size of the set.
type pendingSpans struct {
	// byEnd holds disjoint, non-empty spans.
	byEnd *btree.BTreeG[*keys.Span]
}

func newPendingSpans(spans []keys.Span) pendingSpans {
	pending := pendingSpans{byEnd: btree.NewBTreeGOptions(
		func(a, b *keys.Span) bool { return string(a.End) < string(b.End) }, btree.Options{NoLocks: true})}
	for _, span := range spans {
		pending.byEnd.Load(&span)
	}
	return pending
}

// findFirstAfter returns the first span that has a key at or above key, or nil.
func (p pendingSpans) findFirstAfter(key keys.Key) (found *keys.Span) {
	p.byEnd.Ascend(&keys.Span{End: key}, func(span *keys.Span) bool {
		if string(span.End) > string(key) {
			found = span
		}
		return found == nil
	})
	return found
}

// overlaps reports whether a key of span is pending.
func (p pendingSpans) overlaps(span keys.Span) bool {
	first := p.findFirstAfter(span.Start)
	return first != nil && first.Overlaps(span)
}

// remove marks the spans as delivered. It fails if one of their keys is not pending.
func (p pendingSpans) remove(spans []keys.Span) error {
	for _, span := range spans {
		holder := p.findFirstAfter(span.Start)
		if span.IsEmpty() || holder == nil || !holder.Contains(span) {
			return fmt.Errorf("a store covered key range %s, which is not pending", span)
		}
		before := keys.Span{Start: holder.Start, End: span.Start}
		if holder.Start = span.End; holder.IsEmpty() {
			p.byEnd.Delete(holder)
		}
		if !before.IsEmpty() {
			p.byEnd.Set(&before)
		}
	}
	return nil
}
