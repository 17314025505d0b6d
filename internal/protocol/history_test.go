package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/protocol"
)

func TestIntersectionHasTheTimestampsOfBothHistories(t *testing.T) {
	const maxTimestamp = 12
	drawHistory := func(t *rapid.T) protocol.History {
		timestamps := rapid.SliceOf(rapid.Uint64Range(0, maxTimestamp)).Draw(t, "snapshot_timestamps")
		slices.Sort(timestamps)
		return protocol.History{SafePoint: protocol.Timestamp(rapid.Uint64Range(0, maxTimestamp).Draw(t, "safe_point")), SnapshotTimestamps: timestamps}
	}
	rapid.Check(t, func(t *rapid.T) {
		left, right := drawHistory(t), drawHistory(t)
		for ts := range protocol.Timestamp(maxTimestamp + 2) {
			require.Equal(t, ts >= left.SafePoint || slices.Contains(left.SnapshotTimestamps, uint64(ts)), left.Contains(ts), "timestamp %d", ts)
			require.Equal(t, left.Contains(ts) && right.Contains(ts), left.Intersect(right).Contains(ts), "timestamp %d", ts)
		}
	})
}
