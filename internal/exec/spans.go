package exec

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxPrefixCount bounds the product of the array lengths in one key range.
const maxPrefixCount = 1 << 20

// evaluateRanges returns one span per key prefix of the scan's ranges. The spans
// are unsorted and may overlap or be empty. For a Get, each starts at a full key.
func (x *execution) evaluateRanges(scan *plan.Scan) ([]keys.Span, error) {
	if len(scan.Ranges) == 0 {
		return []keys.Span{keys.TableSpan(scan.Table.ID)}, nil
	}
	var spans []keys.Span
	for i := range scan.Ranges {
		var err error
		if spans, err = x.appendSpans(spans, scan.Table, &scan.Ranges[i]); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

func (x *execution) appendSpans(spans []keys.Span, table *schema.Table, keyRange *plan.KeyRange) ([]keys.Span, error) {
	values, err := x.evaluateAll(slices.Concat(keyRange.Prefix, keyRange.Low, keyRange.High))
	if err != nil {
		return nil, err
	}
	keyTypes, prefixLength := table.ListTypes(table.PrimaryKey), len(keyRange.Prefix)
	prefixes := []keys.Key{keys.TablePrefix(table.ID)}
	for i, value := range values[:prefixLength] {
		alternatives := values[i : i+1]
		if keyRange.Prefix[i].Type.IsArray && !keyTypes[i].IsArray {
			alternatives = value.Elements()
		}
		if prefixes, err = extendPrefixes(prefixes, keyTypes[i], alternatives); err != nil {
			return nil, err
		}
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
	return spans, nil
}

// extendPrefixes returns each prefix followed by each alternative that is not NULL.
func extendPrefixes(prefixes []keys.Key, keyType types.Type, alternatives []types.Datum) ([]keys.Key, error) {
	if count := len(prefixes) * len(alternatives); count > maxPrefixCount {
		return nil, sqlerror.New(sqlerror.ProgramLimitExceeded,
			"key conditions select %d key prefixes, the maximum is %d", count, maxPrefixCount)
	}
	var extended []keys.Key
	for _, prefix := range prefixes {
		for _, value := range alternatives {
			if !value.IsNull() {
				extended = append(extended, rowcodec.AppendKeyDatum(slices.Clip(prefix), keyType, value))
			}
		}
	}
	return extended, nil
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
