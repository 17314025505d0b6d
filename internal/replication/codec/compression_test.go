package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func TestCompressionIsReversible(t *testing.T) {
	var compressionBuffer, decompressionBuffer []byte
	for _, size := range []int{minCompressedSize, maxCompressedSize, 2 * minCompressedSize} {
		data := bytes.Repeat([]byte("outcome."), size/8)
		compressed := Compress(&compressionBuffer, data)
		require.Less(t, len(compressed), size/10)
		decompressed, err := Decompress(&decompressionBuffer, compressed)
		require.NoError(t, err)
		require.Equal(t, data, decompressed)
		_, err = Decompress(&decompressionBuffer, compressed[:len(compressed)-1])
		require.Error(t, err)
	}
}

func TestCompressionSkipsWhatGainsNothing(t *testing.T) {
	var buffer []byte
	random := make([]byte, 4*minCompressedSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{random, make([]byte, minCompressedSize-1), make([]byte, maxCompressedSize+1)} {
		require.Nil(t, Compress(&buffer, data), "%d bytes", len(data))
	}
	_, err := Decompress(&buffer, s2.Encode(nil, make([]byte, maxCompressedSize+1)))
	require.ErrorContains(t, err, "expected at most")
}
