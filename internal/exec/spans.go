package exec

import (
	"slices"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

const (
	// maxPrefixCount bounds the product of the array lengths in one key range.
	maxPrefixCount = 1 << 20
	// A span takes memoryPerSpan bytes, with its copy in a request, and has two keys of about the size of its prefix.
	memoryPerSpan, keysPerSpan = 64, 2
	// keyBytesPerValue estimates the encoding of a key column apart from its variable-length bytes.
	keyBytesPerValue = 8
	// maxUnchargedSpanBytes keeps many concurrent scans with ordinary lists from filling the pool.
	maxUnchargedSpanBytes = 16 << 20
)

// spanBuilder computes the spans of one scan.
type spanBuilder struct {
	execution *execution
	scan      *plan.Scan
	meter     types.WorkMeter
	// spans has one span per key prefix. They may overlap or be empty. For a Get, each starts at a full key if isExact.
	spans   []keys.Span
	isExact bool
	// memory is charged for what products and repeated prefixes add to sizeBytes beyond listBytes, the size for the longest list alone.
	memory               admission.MemoryAccount
	sizeBytes, listBytes int64
}

// withSpans passes the spans of the scan's ranges to use, and charges the pool for them until that returns.
func (x *execution) withSpans(scan *plan.Scan, use func(spans []keys.Span, isExact bool) error) error {
	if scan.Partitions == nil {
		return x.withTableSpans(scan, use)
	}
	return x.withTableSpans(scan, func(spans []keys.Span, isExact bool) error {
		return x.withPartitionSpans(scan, spans, func(stored []keys.Span) error { return use(stored, isExact) })
	})
}

// withTableSpans is withSpans under the key prefix of scan.Table.
func (x *execution) withTableSpans(scan *plan.Scan, use func(spans []keys.Span, isExact bool) error) error {
	if len(scan.Ranges) == 0 {
		return use([]keys.Span{keys.TableSpan(scan.Table.ID)}, true)
	}
	b := spanBuilder{execution: x, scan: scan, meter: x.newWorkMeter(), isExact: true}
	b.memory.Pool = x.budget.account.Pool
	defer b.memory.Clear()
	for i := range scan.Ranges {
		if err := b.addRange(&scan.Ranges[i]); err != nil {
			return err
		}
	}
	// The later sorts cannot be canceled, but take linear time on sorted spans.
	if slices.SortFunc(b.spans, types.MeterComparisons(&b.meter, keys.CompareStarts)); b.meter.Err != nil {
		return b.meter.Err
	}
	return use(b.spans, b.isExact)
}

// estimateSpanMemory returns the bytes of spanCount spans whose prefixes have keyBytes together.
func estimateSpanMemory(spanCount, keyBytes int64) int64 {
	return memoryPerSpan*spanCount + keysPerSpan*keyBytes
}

// getMaxProductBytes returns the memory for the spans of one range that can also use a shorter prefix.
func (b *spanBuilder) getMaxProductBytes() int64 {
	availableBytes := int64(DefaultMemoryLimit)
	if b.memory.Pool != nil {
		availableBytes = b.memory.GetAvailable() + b.memory.GetUsed()
	}
	return max(availableBytes/2, admission.MaxUnadmittedSize) / int64(len(b.scan.Ranges))
}

// selectPrefixColumns returns the alternatives of each leading key column, for as many columns as their product allows, and
// charges its spans. values has the Prefix of keyRange, and then its bounds.
func (b *spanBuilder) selectPrefixColumns(keyRange *plan.KeyRange, keyTypes []types.Type, values []types.Datum) (columns [][]types.Datum, _ error) {
	spanCount, keyBytes := int64(1), measureKeyValues(values[len(keyRange.Prefix):])
	for i, prefix := range keyRange.Prefix {
		alternatives := values[i : i+1]
		if prefix.Type.IsArray && !keyTypes[i].IsArray {
			alternatives = values[i].Elements()
		}
		if err := b.meter.Add(len(alternatives)); err != nil {
			return nil, err
		}
		factor, valueBytes := int64(len(alternatives)), measureKeyValues(alternatives)
		b.listBytes = max(b.listBytes, estimateSpanMemory(factor, valueBytes))
		extendedCount, extendedBytes := spanCount*factor, keyBytes*factor+spanCount*valueBytes
		if min(spanCount, factor) > 1 && extendedCount > maxPrefixCount ||
			extendedCount > 1 && keyRange.HasSeveralLists() && estimateSpanMemory(extendedCount, extendedBytes) > b.getMaxProductBytes() {
			break
		}
		columns, spanCount, keyBytes = append(columns, alternatives), extendedCount, extendedBytes
	}
	b.sizeBytes += estimateSpanMemory(spanCount, keyBytes)
	if b.memory.Pool == nil {
		return columns, nil
	}
	unchargedBytes := maxUnchargedSpanBytes + min(b.listBytes, b.memory.Pool.GetLimit())
	return columns, b.memory.Resize(max(b.sizeBytes-unchargedBytes, 0))
}

func (b *spanBuilder) addRange(keyRange *plan.KeyRange) error {
	values, err := b.execution.evaluateAll(slices.Concat(keyRange.Prefix, keyRange.Low, keyRange.High))
	if err != nil {
		return err
	}
	table := b.scan.Table
	keyTypes, prefixLength := table.ListTypes(table.PrimaryKey), len(keyRange.Prefix)
	columns, err := b.selectPrefixColumns(keyRange, keyTypes, values)
	if err != nil {
		return err
	}
	if len(columns) < prefixLength {
		b.isExact = false
		return b.addProduct(keys.TablePrefix(table.ID), keyTypes, columns, keyBounds{isLowInclusive: true, isHighInclusive: true})
	}
	return b.addProduct(keys.TablePrefix(table.ID), keyTypes, columns, encodeBounds(keyRange, keyTypes[prefixLength:], values[prefixLength:]))
}

// addProduct adds a span for prefix followed by each combination of the alternatives of columns that has no NULL.
func (b *spanBuilder) addProduct(prefix keys.Key, keyTypes []types.Type, columns [][]types.Datum, bounds keyBounds) error {
	if len(columns) == 0 {
		b.spans = append(b.spans, bounds.newSpan(prefix))
		return nil
	}
	extended := slices.Clip(prefix)
	for _, value := range columns[0] {
		if err := b.meter.Add(len(extended)); err != nil {
			return err
		}
		if value.IsNull() {
			continue
		}
		extended = rowcodec.AppendKeyDatum(extended[:len(prefix)], keyTypes[0], value)
		if err := b.addProduct(extended, keyTypes[1:], columns[1:], bounds); err != nil {
			return err
		}
	}
	return nil
}

func measureKeyValues(values []types.Datum) (sizeBytes int64) {
	for _, value := range values {
		sizeBytes += keyBytesPerValue + int64(len(value.Text()))
	}
	return sizeBytes
}

// keyBounds holds the key suffixes that follow each prefix of a range.
type keyBounds struct {
	low, high                       []byte
	isLowInclusive, isHighInclusive bool
}

func encodeBounds(keyRange *plan.KeyRange, keyTypes []types.Type, values []types.Datum) (bounds keyBounds) {
	bounds.low, bounds.isLowInclusive = encodeBound(keyTypes, values[:len(keyRange.Low)], keyRange.IsLowInclusive)
	bounds.high, bounds.isHighInclusive = encodeBound(keyTypes, values[len(keyRange.Low):], keyRange.IsHighInclusive)
	if len(keyRange.Low) > 0 && len(keyRange.High) == 0 {
		// NULL sorts last in the keys of an index, and satisfies no bound.
		bounds.high, bounds.isHighInclusive = rowcodec.AppendKeyDatum(nil, keyTypes[0], types.Null), false
	}
	return bounds
}

func (b keyBounds) newSpan(prefix keys.Key) keys.Span {
	span := keys.Span{Start: slices.Concat(prefix, b.low), End: slices.Concat(prefix, b.high)}
	if !b.isLowInclusive {
		span.Start = keys.PrefixEnd(span.Start)
	}
	if b.isHighInclusive {
		span.End = keys.PrefixEnd(span.End)
	}
	return span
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
