package distributor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func TestCoverageChecksumDetectsOverlapAndGap(t *testing.T) {
	for name, test := range map[string]struct {
		pages    []string
		expected error
	}{
		"exact":           {[]string{"mz", "af", "fm"}, nil},
		"gap":             {[]string{"af", "mz"}, errInexactCoverage},
		"overlap":         {[]string{"am", "fz"}, errInexactCoverage},
		"duplicate":       {[]string{"af", "fz", "af"}, errInexactCoverage},
		"gap and overlap": {[]string{"af", "af", "mz"}, errInexactCoverage},
	} {
		checksum := newCoverageChecksum(newSpans("a", "z"))
		for _, bounds := range test.pages {
			checksum.subtract(newSpans(bounds[:1], bounds[1:]))
		}
		require.Equal(t, test.expected, checksum.checkZero(), name)
	}
}

func BenchmarkCover60000RegionsOf100Stores(b *testing.B) {
	const regionCount, storeCount = 60_000, 100
	getKey := func(index int) keys.Key { return keys.TablePrefix(keys.TableID(index)) }
	spans, pages := []keys.Span{{Start: getKey(0), End: getKey(regionCount)}}, make([][]keys.Span, storeCount)
	for i := range regionCount {
		storeIndex := rand.N(storeCount)
		pages[storeIndex] = append(pages[storeIndex], keys.Span{Start: getKey(i), End: getKey(i + 1)})
	}
	b.Run("tree", func(b *testing.B) {
		for b.Loop() {
			pending := newPendingSpans(spans)
			for _, covered := range pages {
				require.NoError(b, pending.remove(covered))
			}
		}
	})
	b.Run("checksum", func(b *testing.B) {
		for b.Loop() {
			checksum := newCoverageChecksum(spans)
			for _, covered := range pages {
				checksum.subtract(covered)
			}
			require.NoError(b, checksum.checkZero())
		}
	})
}
