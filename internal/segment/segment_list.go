package segment

import (
	"bytes"
	"slices"
	"sort"

	"tessel/internal/keys"
)

// segmentList holds disjoint segments in key order.
type segmentList struct {
	segments []*Segment
	// ends repeats the end key of each segment, so that a search does not load the segments.
	ends []inlineKey
}

// inlineKey is the first bytes of a key, in half a cache line.
type inlineKey struct {
	prefix [31]byte
	// length is that of the key, or 1 more than that of prefix if the key is longer.
	length uint8
}

func newInlineKey(key keys.Key) (inline inlineKey) {
	copy(inline.prefix[:], key)
	inline.length = uint8(min(len(key), len(inline.prefix)+1))
	return inline
}

// search returns the index of the first segment that ends after key.
func (l *segmentList) search(key keys.Key) int {
	return sort.Search(len(l.ends), func(i int) bool {
		end := &l.ends[i]
		if int(end.length) <= len(end.prefix) {
			return bytes.Compare(end.prefix[:end.length], key) > 0
		}
		order := bytes.Compare(end.prefix[:], key[:min(len(key), len(end.prefix))])
		return order > 0 || order == 0 && bytes.Compare(l.segments[i].validSpan.End, key) > 0
	})
}

// findSegment returns the segment that covers key, or nil.
func (l *segmentList) findSegment(key keys.Key) *Segment {
	if i := l.search(key); i < len(l.segments) && bytes.Compare(l.segments[i].validSpan.Start, key) <= 0 {
		return l.segments[i]
	}
	return nil
}

// visitParts cuts span at the bounds of the segments. A gap has a nil segment.
func (l *segmentList) visitParts(span keys.Span, visit func(part keys.Span, s *Segment)) {
	for _, s := range l.segments[l.search(span.Start):] {
		part := s.validSpan.Intersect(span) // Equal bounds are the segment's, so later comparisons read no key.
		if part.IsEmpty() {
			break
		}
		if !bytes.Equal(part.Start, span.Start) {
			visit(keys.Span{Start: span.Start, End: part.Start}, nil)
		}
		visit(part, s)
		if span.Start = part.End; span.IsEmpty() {
			return
		}
	}
	if !span.IsEmpty() {
		visit(span, nil)
	}
}

// trimSegment reduces the valid span of s, a member of the list, to part.
func (l *segmentList) trimSegment(s *Segment, part keys.Span) {
	index := l.search(s.validSpan.Start)
	s.trim(part)
	l.ends[index] = newInlineKey(part.End)
}

// splice releases the segments that overlap span, and registers added, which are in key order, in their stead.
func (l *segmentList) splice(span keys.Span, added ...*Segment) {
	start := l.search(span.Start)
	end := start
	ends := make([]inlineKey, len(added))
	// A layer that an added segment inherits must not be released in between.
	for i, s := range added {
		if s.register(); !s.isTrimmed.Load() {
			s.validSpan = s.span
		}
		ends[i] = newInlineKey(s.validSpan.End)
	}
	for ; end < len(l.segments) && l.segments[end].validSpan.Overlaps(span); end++ {
		l.segments[end].release()
	}
	l.segments, l.ends = slices.Replace(l.segments, start, end, added...), slices.Replace(l.ends, start, end, ends...)
}
