package operations_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

// segmentCountingFS counts the files in the directory of the column segments.
type segmentCountingFS struct {
	vfs.FS
	fileCount *atomic.Int64
}

func (f segmentCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(path, "segments/") {
		f.fileCount.Add(1)
	}
	return f.FS.Create(path, category)
}

func (f segmentCountingFS) Remove(path string) error {
	if strings.Contains(path, "segments/") {
		f.fileCount.Add(-1)
	}
	return f.FS.Remove(path)
}

func TestStoreWithoutSpaceForCompactionsRemovesItsSegments(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1274", "segment files keep the space") {
		return
	}
	var freeBytes atomic.Uint64
	var fileCount atomic.Int64
	freeBytes.Store(5 * fixedSpaceReserveBytes)
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, WrapFS: func(_ string, fs vfs.FS) vfs.FS {
		return segmentCountingFS{fixedSpaceFS{fs, &freeBytes}, &fileCount}
	}}, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE requests (id int PRIMARY KEY, body text)")
		f.First.Run("INSERT INTO requests SELECT id, md5(id::text) FROM generate_series(1, 20000) id")
		time.Sleep(30 * time.Second)
		initialCount := fileCount.Load()
		require.Positive(t, initialCount)

		freeBytes.Store(fixedSpaceReserveBytes / 100)
		time.Sleep(30 * time.Second)
		require.Less(t, fileCount.Load(), initialCount, "segment files keep the space that compactions need")
	})
}
