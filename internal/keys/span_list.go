package keys

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// PackSpans encodes spans as one string of length-prefixed keys. A scan names thousands of spans, and
// a message for each would cost three allocations on both sides.
func PackSpans(spans []Span) []byte {
	size := 0
	for _, span := range spans {
		size += len(span.Start) + len(span.End) + 2
	}
	packed := make([]byte, 0, size)
	for _, span := range spans {
		packed = append(binary.AppendUvarint(packed, uint64(len(span.Start))), span.Start...)
		packed = append(binary.AppendUvarint(packed, uint64(len(span.End))), span.End...)
	}
	return packed
}

// UnpackSpans decodes the result of PackSpans. The keys share the memory of packed.
func UnpackSpans(packed []byte) ([]Span, error) {
	const typicalSpanSize = 32
	spans := make([]Span, 0, len(packed)/typicalSpanSize)
	for len(packed) > 0 {
		var bounds [2]Key
		for i := range bounds {
			length, prefixLength := binary.Uvarint(packed)
			if prefixLength <= 0 || length > uint64(len(packed)-prefixLength) {
				return nil, fmt.Errorf("packed span %d is truncated", len(spans))
			}
			end := prefixLength + int(length)
			bounds[i], packed = packed[prefixLength:end:end], packed[end:]
		}
		spans = append(spans, Span{Start: bounds[0], End: bounds[1]})
	}
	return spans, nil
}

// ChecksumSpans returns a value that depends only on how often spans cover each key, and that adds up
// over lists. Each span counts as hash(End) - hash(Start), so the inner bounds of adjacent spans cancel.
// Except for a collision of the 64-bit hash, equal checksums prove that there is no gap and no overlap.
func ChecksumSpans(spans []Span) (checksum uint64) {
	for _, span := range spans {
		checksum += xxhash.Sum64(span.End) - xxhash.Sum64(span.Start)
	}
	return checksum
}
