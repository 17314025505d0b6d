package distributor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func newSpans(start, end string) []keys.Span {
	return []keys.Span{{Start: keys.Key(start), End: keys.Key(end)}}
}

func TestPendingSpansDetectOverlapAndGap(t *testing.T) {
	pending := newPendingSpans(newSpans("a", "z"))
	require.NoError(t, pending.remove(newSpans("f", "m")))
	require.False(t, pending.overlaps(newSpans("f", "m")[0]))
	require.ErrorContains(t, pending.remove(newSpans("a", "z")), "not pending")
	require.ErrorContains(t, pending.remove(newSpans("l", "n")), "not pending")
	require.NoError(t, pending.remove(newSpans("m", "z")))
	require.True(t, pending.overlaps(keys.FullSpan()))
	require.NoError(t, pending.remove(newSpans("a", "f")))
	require.False(t, pending.overlaps(keys.FullSpan()))
}
