package operations_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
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
	err := f.FS.Remove(path)
	if err == nil && strings.Contains(path, "segments/") {
		f.fileCount.Add(-1)
	}
	return err
}

func TestStoreWithoutSpaceForCompactionsRemovesItsSegments(t *testing.T) {
	var freeBytes atomic.Uint64
	var fileCount atomic.Int64
	freeBytes.Store(5 * fixedSpaceReserveBytes)
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, WrapFS: func(_ string, fs vfs.FS) vfs.FS {
		return segmentCountingFS{fixedSpaceFS{fs, &freeBytes}, &fileCount}
	}}, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE requests (id int PRIMARY KEY, body text)")
		f.First.Run("INSERT INTO requests SELECT id, md5(id::text) FROM generate_series(1, 20000) id")
		time.Sleep(30 * time.Second)
		require.Positive(t, fileCount.Load())

		freeBytes.Store(fixedSpaceReserveBytes / 100)
		time.Sleep(30 * time.Second)
		require.Zero(t, fileCount.Load(), "segment files keep the space that compactions need")
		f.First.RequireResult("SELECT count(DISTINCT body) FROM requests", "20000")

		freeBytes.Store(5 * fixedSpaceReserveBytes)
		f.WaitUntil("the three stores have segments again", func() bool { return fileCount.Load() >= 3 })
	})
}
