package tablepartition

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
)

// ListAll returns the index of each member.
func (s *Set) ListAll() []int {
	indexes := make([]int, len(s.Members))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// Select returns the ascending indexes of the members that may have a partition key whose encoding is in values.
func (s *Set) Select(values keys.SpanSet) (indexes []int) {
	needsDefault := false
	for _, rest := range values.Spans() {
		for i := s.findFirstAbove(rest.Start); i < s.rangeCount && s.Members[i].Values.Overlaps(rest); i++ {
			needsDefault = needsDefault || bytes.Compare(rest.Start, s.Members[i].Values.Start) < 0
			if rest.Start = s.Members[i].Values.End; len(indexes) == 0 || indexes[len(indexes)-1] != i {
				indexes = append(indexes, i)
			}
		}
		needsDefault = needsDefault || !rest.IsEmpty()
	}
	if needsDefault && s.FindDefault() != NotFound {
		indexes = append(indexes, s.FindDefault())
	}
	return indexes
}

// AppendSpans appends the spans that span, of the keys of Table, has in the members at the ascending indexes selected.
// A span that reaches OIDColumn must have only one value of it.
func (s *Set) AppendSpans(spans []keys.Span, span keys.Span, selected []int) []keys.Span {
	if span.IsEmpty() {
		return spans
	}
	if start, end := s.findRoutingColumn(span); end > 0 {
		index := s.findEncodedValue(span.Start[start:end])
		if s.HasOIDInKey() {
			oid, _ := rowcodec.DecodeKeyDatum(span.Start[start:], s.Table.Columns[s.OIDOrdinal].Type)
			index, span = s.FindOID(oid.Int()), keys.PrefixSpan(span.Start[:start])
		}
		position, isSelected := slices.BinarySearch(selected, index)
		if !isSelected {
			return spans
		}
		selected = selected[position : position+1]
	}
	for _, index := range selected {
		id := s.Members[index].Table.ID
		spans = append(spans, keys.Span{Start: s.translateKey(span.Start, id), End: s.translateKey(span.End, id)})
	}
	return spans
}

// findRoutingColumn returns the offsets in span.Start of the column that determines the partition, or 0 unless all keys of span have its value.
func (s *Set) findRoutingColumn(span keys.Span) (start, end int) {
	if s.routingLength == 0 {
		return 0, 0
	}
	end = keys.TablePrefixLength
	for _, ordinal := range s.Table.PrimaryKey[:s.routingLength] {
		_, size := rowcodec.DecodeKeyDatum(span.Start[end:], s.Table.Columns[ordinal].Type)
		if size == 0 {
			return 0, 0
		}
		start, end = end, end+size
	}
	if !keys.PrefixSpan(span.Start[:end]).Contains(span) {
		return 0, 0
	}
	return start, end
}

// translateKey moves a key of Table, or the end of its span, to the key prefix id.
func (s *Set) translateKey(key keys.Key, id keys.TableID) keys.Key {
	if keys.DecodeTableID(key) != s.Table.ID {
		return keys.TableSpan(id).End
	}
	return append(keys.AppendTablePrefix(make(keys.Key, 0, len(key)), id), key[keys.TablePrefixLength:]...)
}

// VisitTableSpans passes the parts of spans to visit, so that each lies in one table. The union of two adjacent partitions is one span.
func VisitTableSpans(spans []keys.Span, visit func(keys.TableID, keys.Span)) {
	for _, rest := range spans {
		for !rest.IsEmpty() {
			var prefix [keys.TablePrefixLength]byte
			copy(prefix[:], rest.Start)
			id := keys.DecodeTableID(prefix[:])
			if keys.DecodeTableID(rest.End) == id {
				visit(id, rest)
				break
			}
			table := keys.TableSpan(id)
			if part := rest.Intersect(table); !part.IsEmpty() {
				visit(id, keys.Span{Start: rest.Start, End: part.End})
			}
			rest.Start = table.End
		}
	}
}
