package codec

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// The commands of one tick repeat their batches' timestamps, primary keys and outcomes for each region, which is most of their
// bytes, and the keys of a snapshot share their prefixes. A smaller message fits one packet anyway, and a larger one has very large rows.
const minCompressedSize, maxCompressedSize = 1 << 10, 2 << 20

// Compress returns the compressed form of data, or nil if that is not worth it. The result is in *buffer, which may grow.
func Compress(buffer *[]byte, data []byte) []byte {
	if len(data) < minCompressedSize || len(data) > maxCompressedSize {
		return nil
	}
	*buffer = slices.Grow((*buffer)[:0], s2.MaxEncodedLen(len(data)))
	if compressed := s2.Encode(*buffer, data); len(compressed) < len(data)-len(data)/8 {
		return compressed
	}
	return nil
}

// Decompress reverses Compress. The result is in *buffer, which may grow.
func Decompress(buffer *[]byte, compressed []byte) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil {
		return nil, err
	} else if size > maxCompressedSize {
		return nil, fmt.Errorf("the decompressed size is %d bytes, expected at most %d", size, maxCompressedSize)
	}
	*buffer = slices.Grow((*buffer)[:0], size)
	return s2.Decode(*buffer, compressed)
}
