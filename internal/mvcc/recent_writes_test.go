package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShrinkKeepsEveryWriteAfterACompleteIndex(t *testing.T) {
	const lastIndex, writesPerEntry = 100, 5
	for regionSizeBytes, maxWriteCount := range map[int64]int{96 << 10: minRetainedWriteCount, 96 << 20: (lastIndex - 1) * writesPerEntry} {
		recent := recentWrites{baseIndex: 1}
		for index := uint64(2); index <= lastIndex; index++ {
			for hash := range uint64(writesPerEntry) {
				recent.add(index, hash)
			}
		}
		recent.shrink(regionSizeBytes)
		require.LessOrEqual(t, len(recent.writes), maxWriteCount)
		require.Equal(t, maxWriteCount > minRetainedWriteCount, recent.isComplete(1))
		require.True(t, recent.isComplete(lastIndex-1))
		for index := range uint64(lastIndex + 1) {
			if recent.isComplete(index) {
				var written writeSet
				written.load(&recent, index)
				require.Len(t, written.writes, int(lastIndex-index)*writesPerEntry)
				require.Equal(t, index < lastIndex, written.contains(writesPerEntry-1))
				require.False(t, written.contains(writesPerEntry))
			}
		}
	}
}
