package segment

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/schema"
)

// newDefectiveSegment returns a segment whose table has no codec, so that decoding its one version panics.
func newDefectiveSegment(log *strings.Builder) *Segment {
	store := &Store{config: Config{MemoryLimit: 1 << 30, Logger: slog.New(slog.NewTextHandler(log, nil))}}
	store.metrics = newMetrics(store)
	table := &Table{store: store, definition: &schema.Table{}}
	segment := table.addPlaceholder(keys.TableSpan(1), 0)
	segment.baseTS, segment.base = 1, table.newLayer(0)
	segment.log.versions.addVersion(&mvcc.Version{})
	segment.log.sizeBytes.Store(segment.log.versions.getMemorySize())
	return segment
}

func TestPanicInMaintenanceDropsOnlyItsSegment(t *testing.T) {
	for _, isRebuild := range []bool{false, true} {
		var log strings.Builder
		segment := newDefectiveSegment(&log)
		segment.log.isRebuildForced.Store(isRebuild)
		new(worker).maintainSegment(segment)
		require.Contains(t, log.String(), "panic: ")
		require.Equal(t, isRebuild, strings.Contains(log.String(), "rebuildSegment"))
		require.Nil(t, segment.table.list.findSegment(segment.span.Start))
	}
}

func TestPanicInABuildReturnsItsPlaceholder(t *testing.T) {
	segment := newDefectiveSegment(new(strings.Builder))
	placeholder, err := new(worker).buildChain(t.Context(), nil, segment)
	require.ErrorContains(t, err, "panic: ")
	require.Same(t, segment, placeholder)
}
