package keys

import "bytes"

// Span is the half-open key range [Start, End). It is empty if Start >= End.
type Span struct {
	Start Key
	End   Key
}

// FullSpan returns the span of the whole key space.
func FullSpan() Span { return Span{Start: Min, End: Max} }

// TableSpan returns the span of all keys of the table.
func TableSpan(id TableID) Span { return Span{Start: TablePrefix(id), End: TablePrefix(id + 1)} }

// PointSpan returns the span that contains only key.
func PointSpan(key Key) Span { return Span{Start: key, End: Next(key)} }

// PrefixSpan returns the span of all keys that start with prefix.
func PrefixSpan(prefix Key) Span { return Span{Start: prefix, End: PrefixEnd(prefix)} }

// CompareStarts orders spans by start key.
func CompareStarts(a, b Span) int { return bytes.Compare(a.Start, b.Start) }

// IsEmpty reports whether the span contains no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Equal reports whether both spans have the same bounds.
func (s Span) Equal(other Span) bool {
	return bytes.Equal(s.Start, other.Start) && bytes.Equal(s.End, other.End)
}

// ContainsKey reports whether key lies in the span.
func (s Span) ContainsKey(key Key) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Contains reports whether the bounds of other lie within the span.
func (s Span) Contains(other Span) bool {
	return bytes.Compare(s.Start, other.Start) <= 0 && bytes.Compare(other.End, s.End) <= 0
}

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// Intersect returns the keys that lie in both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}

func (s Span) String() string { return "[" + Format(s.Start) + ", " + Format(s.End) + ")" }
