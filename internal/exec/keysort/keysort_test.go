package keysort_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/exec/keysort"
	"tessel/internal/exec/spill"
	"tessel/internal/keys"
)

// drawKey returns keys with long shared prefixes, trailing zeros and duplicates.
func drawKey(random *rand.Rand) keys.Key {
	key := bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, 3, 8, 20, 300}[random.IntN(5)])
	for range random.IntN(12) {
		key = append(key, byte(random.IntN(3)))
	}
	return key
}

func TestMergeVisitsAllPairsInKeyOrder(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		directory := &spill.Directory{FS: vfs.NewMem(), Path: "spill", Limit: 1 << (16 + random.IntN(8))}
		runs := keysort.RunSet{Directory: directory, MaxMergeBytes: 100 << 10}
		var buffers []*keysort.Buffer
		var expected, actual []string
		for range random.IntN(8) {
			buffer := new(keysort.Buffer)
			for range random.IntN(3000) {
				key, value := drawKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(10))
				buffer.Add(key, value)
				expected = append(expected, fmt.Sprintf("%x %x", key, value))
			}
			if buffer.Sort(); runs.Add(buffer) != nil {
				buffers = append(buffers, buffer)
			}
		}
		var previousKey keys.Key
		require.NoError(t, runs.Merge(buffers, func(key keys.Key, value []byte) error {
			if bytes.Compare(previousKey, key) > 0 {
				return fmt.Errorf("key %x follows %x with seed %d", key, previousKey, seed)
			}
			previousKey, actual = bytes.Clone(key), append(actual, fmt.Sprintf("%x %x", key, value))
			return nil
		}))
		slices.Sort(expected)
		slices.Sort(actual)
		require.Equal(t, expected, actual)
		runs.Reset()
		require.Zero(t, directory.Size())
	}
}

func TestQuantilesCutEqualParts(t *testing.T) {
	const pairCount, pairBytes, partCount = 100_000, 256, 5
	random := rand.New(rand.NewPCG(1, 0))
	runs := keysort.RunSet{Directory: &spill.Directory{FS: vfs.NewMem(), Path: "spill", Limit: 1 << 30}, MaxMergeBytes: 1 << 20}
	defer runs.Reset()
	var buffer keysort.Buffer
	for i := range pairCount {
		if buffer.Add(keys.Key{byte(random.IntN(250))}, make([]byte, pairBytes)); (i+1)%(pairCount/4) == 0 {
			buffer.Sort()
			require.NoError(t, runs.Add(&buffer))
			buffer.Reset()
		}
	}
	quantiles := runs.ListQuantiles(pairCount * pairBytes / partCount * 11 / 10)
	require.GreaterOrEqual(t, len(quantiles), partCount-1)
	for i, quantile := range quantiles[:partCount-1] {
		require.InDelta(t, 50*(i+1), quantile[0], 20)
	}
}
