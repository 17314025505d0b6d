package exec

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// maxPrefixCount bounds the product of the array lengths in one key range.
const maxPrefixCount = 1 << 20

// evaluateRanges returns one span per key prefix of the scan's ranges. The spans
// are unsorted and may overlap or be empty. For a Get, each starts at a full key if isExact.
func (x *execution) evaluateRanges(scan *plan.Scan) (spans []keys.Span, isExact bool, err error) {
	if len(scan.Ranges) == 0 {
		return []keys.Span{keys.TableSpan(scan.Table.ID)}, true, nil
	}
	isExact = true
	for i := range scan.Ranges {
		var isRangeExact bool
		if spans, isRangeExact, err = x.appendSpans(spans, scan.Table, &scan.Ranges[i]); err != nil {
			return nil, false, err
		}
		isExact = isExact && isRangeExact
	}
	return spans, isExact, nil
}

func (x *execution) appendSpans(spans []keys.Span, table *schema.Table, keyRange *plan.KeyRange) (_ []keys.Span, isExact bool, _ error) {
	values, err := x.evaluateAll(slices.Concat(keyRange.Prefix, keyRange.Low, keyRange.High))
	if err != nil {
		return nil, false, err
	}
	keyTypes, prefixLength := table.ListTypes(table.PrimaryKey), len(keyRange.Prefix)
	prefixes := []keys.Key{keys.TablePrefix(table.ID)}
	for i, value := range values[:prefixLength] {
		alternatives := values[i : i+1]
		if keyRange.Prefix[i].Type.IsArray && !keyTypes[i].IsArray {
			alternatives = value.Elements()
		}
		if min(len(prefixes), len(alternatives)) > 1 && len(prefixes)*len(alternatives) > maxPrefixCount {
			for _, prefix := range prefixes {
				spans = append(spans, keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)})
			}
			return spans, false, nil
		}
		prefixes = extendPrefixes(prefixes, keyTypes[i], alternatives)
	}
	keyTypes, values = keyTypes[prefixLength:], values[prefixLength:]
	low, isLowInclusive := encodeBound(keyTypes, values[:len(keyRange.Low)], keyRange.IsLowInclusive)
	high, isHighInclusive := encodeBound(keyTypes, values[len(keyRange.Low):], keyRange.IsHighInclusive)
	if len(keyRange.Low) > 0 && len(keyRange.High) == 0 {
		// NULL sorts last in the keys of an index, and satisfies no bound.
		high, isHighInclusive = rowcodec.AppendKeyDatum(nil, keyTypes[0], types.Null), false
	}
	for _, prefix := range prefixes {
		span := keys.Span{Start: slices.Concat(prefix, low), End: slices.Concat(prefix, high)}
		if !isLowInclusive {
			span.Start = keys.PrefixEnd(span.Start)
		}
		if isHighInclusive {
			span.End = keys.PrefixEnd(span.End)
		}
		spans = append(spans, span)
	}
	return spans, true, nil
}

// extendPrefixes returns each prefix followed by each alternative that is not NULL.
func extendPrefixes(prefixes []keys.Key, keyType types.Type, alternatives []types.Datum) []keys.Key {
	var extended []keys.Key
	for _, prefix := range prefixes {
		for _, value := range alternatives {
			if !value.IsNull() {
				extended = append(extended, rowcodec.AppendKeyDatum(slices.Clip(prefix), keyType, value))
			}
		}
	}
	return extended
}

// encodeBound returns the key suffix of a bound. A row comparison that reaches a
// NULL is not true, so the bound then ends before that column and is exclusive.
func encodeBound(keyTypes []types.Type, values []types.Datum, isInclusive bool) ([]byte, bool) {
	var suffix []byte
	for i, value := range values {
		if value.IsNull() {
			return suffix, false
		}
		suffix = rowcodec.AppendKeyDatum(suffix, keyTypes[i], value)
	}
	return suffix, isInclusive || len(values) == 0
}
