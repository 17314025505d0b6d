package segment

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func TestSegmentsOfEqualSizeHaveDifferentRebuildThresholds(t *testing.T) {
	const rowCount, segmentCount = 1000 * rowsPerVersion, 1000
	table := &Table{store: &Store{}}
	thresholds := make([]int, segmentCount)
	for i := range thresholds {
		segment := &Segment{table: table, base: layer{rowCount: rowCount}, span: keys.TableSpan(keys.TableID(i))}
		thresholds[i] = segment.getRebuildThreshold()
	}
	slices.Sort(thresholds)
	for index, expected := range map[int]int{0: 750, segmentCount / 4: 875, segmentCount / 2: 1000, segmentCount - 1: 1250} {
		require.InDelta(t, expected, thresholds[index], 30, "index %d", index)
	}
}
