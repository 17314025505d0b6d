package segment

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/types"
)

const loggedVersionCount = 1000

// newWrittenSegment returns a segment that was read a moment ago. Its log has rows with the commit timestamps 1 to loggedVersionCount.
func newWrittenSegment() *Segment {
	store := &Store{config: Config{MemoryLimit: 1 << 30, FS: vfs.NewMem(), TargetRowCount: defaultTargetRowCount}}
	store.metrics = newMetrics(store)
	table := store.newTable(&schema.Table{ID: 100, Columns: []schema.Column{{ID: 1, Type: types.Int8}}, PrimaryKey: []int{0}})
	segment := table.addPlaceholder(keys.TableSpan(100), 0)
	segment.baseTS, segment.base = 0, table.newLayer(0)
	segment.register()
	for i := range loggedVersionCount {
		row := []types.Datum{types.NewInt(int64(i))}
		segment.recordVersion(&mvcc.Version{Key: table.codec.AppendKey(nil, row), Value: table.codec.AppendValue(nil, row), CommitTS: protocol.Timestamp(i + 1)})
	}
	return segment
}

func TestRebuildIndexesTheNewerVersionsOnlyOfASegmentThatIsRead(t *testing.T) {
	const mergedCount = 600
	for idleTime, expectedCount := range map[time.Duration]int{0: loggedVersionCount - mergedCount, 2 * segmentIdleTimeout: 0} {
		old := newWrittenSegment()
		old.table.store.clock.Add(int64(idleTime))
		require.NoError(t, new(worker).rebuildSegment(old, mergedCount))
		rebuilt := old.table.list.findSegment(old.span.Start)
		require.Equal(t, mergedCount, rebuilt.GetRowCount())
		require.Equal(t, loggedVersionCount-mergedCount, rebuilt.log.getVersions().count())
		require.Len(t, rebuilt.overlay.entries, expectedCount)
		require.Equal(t, rebuilt.log.sizeBytes.Load(), old.table.store.overlayBytes.Load())
	}
}

func TestRebuildOfADroppedSegmentKeepsNoOverlayMemory(t *testing.T) {
	old := newWrittenSegment()
	require.True(t, old.table.dropSegment(old))
	require.NoError(t, new(worker).rebuildSegment(old, loggedVersionCount/2))
	require.Nil(t, old.table.list.findSegment(old.span.Start))
	require.Zero(t, old.table.store.overlayBytes.Load())
}

func TestBackgroundIndexingReleasesTheOverlayAfterEachStep(t *testing.T) {
	segment := newWrittenSegment()
	var finder segmentFinder
	finder.reset(segment)
	defer finder.close()
	isDone, err := segment.overlay.runIndexStep(segment.log.getVersions(), &finder)
	require.NoError(t, err)
	require.False(t, isDone)
	require.Len(t, segment.overlay.entries, indexStepVersionCount)
	require.NoError(t, segment.overlay.catchUpInSteps(segment.log.getVersions(), &finder))
	require.Len(t, segment.overlay.entries, loggedVersionCount)
}
