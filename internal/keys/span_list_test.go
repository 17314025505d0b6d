package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func parseLetterSpans(bounds ...string) (spans []Span) {
	for _, pair := range bounds {
		spans = append(spans, Span{Start: Key(pair[:1]), End: Key(pair[1:])})
	}
	return spans
}

func TestChecksumSpansDetectsOverlapAndGap(t *testing.T) {
	whole := ChecksumSpans(parseLetterSpans("az"))
	require.Equal(t, whole, ChecksumSpans(parseLetterSpans("mz", "af", "fm")))
	for name, bounds := range map[string][]string{
		"gap": {"af", "mz"}, "overlap": {"am", "fz"}, "duplicate": {"af", "fz", "af"}, "gap and overlap": {"af", "af", "mz"},
	} {
		require.NotEqual(t, whole, ChecksumSpans(parseLetterSpans(bounds...)), name)
	}
}

func TestUnpackSpansRejectsTruncatedInput(t *testing.T) {
	spans := append(parseLetterSpans("ab"), Span{Start: Key("c"), End: make(Key, 300)})
	packed := PackSpans(spans)
	unpacked, err := UnpackSpans(packed)
	require.NoError(t, err)
	require.Equal(t, spans, unpacked)
	for length := len(PackSpans(spans[:1])) + 1; length < len(packed); length++ {
		_, err := UnpackSpans(packed[:length])
		require.Error(t, err)
	}
}
