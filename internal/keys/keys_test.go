package keys_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
)

const keyCount = 20

func drawSpanSet(t *rapid.T, label string) (keys.SpanSet, [keyCount]bool) {
	var spans []keys.Span
	var members [keyCount]bool
	for range rapid.IntRange(0, 5).Draw(t, label) {
		start, end := rapid.IntRange(0, keyCount).Draw(t, "start"), rapid.IntRange(0, keyCount).Draw(t, "end")
		spans = append(spans, keys.Span{Start: keys.Key{byte(start)}, End: keys.Key{byte(end)}})
		for i := start; i < end; i++ {
			members[i] = true
		}
	}
	return keys.NewSpanSet(spans...), members
}

func TestSpanSetMatchesBitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, inA := drawSpanSet(t, "a")
		b, inB := drawSpanSet(t, "b")
		isSubset := true
		for i := range keyCount {
			point := keys.PointSpan(keys.Key{byte(i)})
			require.Equal(t, inA[i] || inB[i], a.Union(b).Contains(point))
			require.Equal(t, inA[i] && !inB[i], a.Subtract(b).Contains(point))
			isSubset = isSubset && (inA[i] || !inB[i])
		}
		require.Equal(t, isSubset, a.ContainsSet(b))
		require.Equal(t, isSubset, b.Subtract(a).IsEmpty())
	})
}

func TestPrefixEndCarries(t *testing.T) {
	require.Equal(t, keys.Key{1, 3}, keys.PrefixEnd(keys.Key{1, 2, 0xff}))
	require.Equal(t, keys.Max, keys.PrefixEnd(keys.Key{0xff}))
}

func TestSpanString(t *testing.T) {
	require.Equal(t, "[/min, /max)", keys.FullSpan().String())
	require.Equal(t, "[/7/0a, /7/0a00)", keys.PointSpan(append(keys.TablePrefix(7), 10)).String())
}
