package segment

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"
	"google.golang.org/protobuf/encoding/protowire"

	"tessel/internal/vector"
)

// huffmanChunkSize is the number of bytes that share one code table.
const huffmanChunkSize = 128 << 10

var errInvalidColumn = errors.New("a compressed column has an invalid encoding")

// huffmanCodec entropy-codes byte strings whose lengths the decoder knows. Each chunk is a length and
// then the bytes themselves, one byte that fills the chunk, or a shorter Huffman stream.
type huffmanCodec struct {
	scratch huff0.Scratch
}

func (h *huffmanCodec) appendBytes(output, input []byte) []byte {
	// A stream that saves less than 1/16 is not worth decoding.
	h.scratch.Reuse, h.scratch.WantLogLess = huff0.ReusePolicyNone, 4
	for chunk := range slices.Chunk(input, huffmanChunkSize) {
		switch stream, _, err := huff0.Compress4X(chunk, &h.scratch); {
		case err == nil && len(stream) < len(chunk):
			chunk = stream
		case errors.Is(err, huff0.ErrUseRLE):
			chunk = chunk[:1]
		}
		output = protowire.AppendBytes(output, chunk)
	}
	return output
}

// decodeBytes fills output from the start of input, and returns the remaining input.
func (h *huffmanCodec) decodeBytes(output, input []byte) (remaining []byte, err error) {
	for chunk := range slices.Chunk(output, huffmanChunkSize) {
		stream, length := protowire.ConsumeBytes(input)
		switch {
		case length < 0:
			return nil, errInvalidColumn
		case len(stream) == len(chunk):
			copy(chunk, stream)
		case len(stream) == 1:
			vector.FillSlice(chunk, stream[0])
		default:
			if _, stream, err = huff0.ReadTable(stream, &h.scratch); err == nil {
				// The decoder fills the capacity of its first argument, which Chunk has clipped.
				_, err = h.scratch.Decoder().Decompress4X(chunk[:0], stream)
			}
			if err != nil {
				return nil, errors.Join(errInvalidColumn, err)
			}
		}
		input = input[length:]
	}
	return input, nil
}
