package keys

import (
	"bytes"
	"slices"
	"sort"
)

// SpanSet is a set of keys, stored as spans. The zero value is the empty set. A SpanSet is
// immutable: operations return a new set, in time linear in the sizes of their inputs.
type SpanSet struct {
	// spans is sorted. No span is empty, and no two spans overlap or touch.
	spans []Span
}

// NewSpanSet returns the union of spans, which may be unsorted, overlapping or empty.
func NewSpanSet(spans ...Span) SpanSet {
	sorted := slices.DeleteFunc(slices.Clone(spans), Span.IsEmpty)
	slices.SortFunc(sorted, CompareStarts)
	merged := sorted[:0]
	for _, span := range sorted {
		last := len(merged) - 1
		if last < 0 || bytes.Compare(merged[last].End, span.Start) < 0 {
			merged = append(merged, span)
		} else if bytes.Compare(merged[last].End, span.End) < 0 {
			merged[last].End = span.End
		}
	}
	return SpanSet{spans: merged}
}

// Spans returns the set's maximal spans in key order. The caller must not modify the slice.
func (s SpanSet) Spans() []Span { return s.spans }

// IsEmpty reports whether the set contains no key.
func (s SpanSet) IsEmpty() bool { return len(s.spans) == 0 }

// Contains reports whether every key of the non-empty span is in the set.
func (s SpanSet) Contains(span Span) bool {
	return s.findFirstEndingAfter(span.Start).Contains(span)
}

// ContainsKey reports whether key is in the set.
func (s SpanSet) ContainsKey(key Key) bool { return s.findFirstEndingAfter(key).ContainsKey(key) }

// Overlaps reports whether any key of span is in the set.
func (s SpanSet) Overlaps(span Span) bool { return s.findFirstEndingAfter(span.Start).Overlaps(span) }

// findFirstEndingAfter returns an empty span if there is none.
func (s SpanSet) findFirstEndingAfter(key Key) Span {
	if index := sort.Search(len(s.spans), func(i int) bool { return bytes.Compare(s.spans[i].End, key) > 0 }); index < len(s.spans) {
		return s.spans[index]
	}
	return Span{}
}

// ContainsSet reports whether every key of other is in the set.
func (s SpanSet) ContainsSet(other SpanSet) bool {
	return !slices.ContainsFunc(other.spans, func(span Span) bool { return !s.Contains(span) })
}

// Union returns the keys that are in either set.
func (s SpanSet) Union(other SpanSet) SpanSet {
	return NewSpanSet(slices.Concat(s.spans, other.spans)...)
}

// Subtract returns the keys of the set that are not in other.
func (s SpanSet) Subtract(other SpanSet) SpanSet {
	var remaining []Span
	removed := other.spans
	for _, span := range s.spans {
		for len(removed) > 0 && bytes.Compare(removed[0].Start, span.End) < 0 {
			if bytes.Compare(span.Start, removed[0].Start) < 0 {
				remaining = append(remaining, Span{Start: span.Start, End: removed[0].Start})
			}
			if bytes.Compare(span.Start, removed[0].End) < 0 {
				span.Start = removed[0].End
			}
			if span.IsEmpty() {
				break // removed[0] may also overlap the next span.
			}
			removed = removed[1:]
		}
		if !span.IsEmpty() {
			remaining = append(remaining, span)
		}
	}
	return SpanSet{spans: remaining}
}
