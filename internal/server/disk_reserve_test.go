package server

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/exec/spill"
	"tessel/internal/sqlerror"
)

type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

func TestOnlyTheEngineMayUseTheReserve(t *testing.T) {
	disk := &fixedUsageFS{FS: vfs.NewMem(), usage: vfs.DiskUsage{TotalBytes: 1000, AvailBytes: 50}}
	fs := (&node{config: Config{FS: disk}}).newReservingFS()
	file, err := (&spill.Directory{FS: fs, Path: "/data", Limit: spillLimit}).Create()
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Append([]byte("rows"))
	require.NoError(t, err)

	disk.usage.AvailBytes = 49
	_, err = file.Append([]byte("rows"))
	require.Equal(t, sqlerror.DiskFull, sqlerror.GetCode(err))
	_, err = fs.Create("/data/1.segment", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = (&node{config: Config{FS: disk, MinFreeDisk: 98}}).newReservingFS().Create("/data/1.segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
}

func TestQueriesDoNotMakeAStoreRefuseWrites(t *testing.T) {
	// The minimum is 100 bytes, and its margin 25.
	disk := &fixedUsageFS{FS: vfs.NewMem(), usage: vfs.DiskUsage{TotalBytes: 1000, AvailBytes: 129}}
	store := &node{config: Config{FS: disk}}
	temporary, err := (&spill.Directory{FS: store.newReservingFS(), Path: "/data", Limit: spillLimit}).Create()
	require.NoError(t, err)
	defer temporary.Close()
	segment, err := store.newSegmentFS().Create("/data/1.segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for sizeBytes, expected := range map[int]error{4: nil, 5: syscall.ENOSPC} {
		_, err = temporary.Append(make([]byte, sizeBytes))
		require.ErrorIs(t, err, expected)
		_, err = segment.Write(make([]byte, sizeBytes))
		require.ErrorIs(t, err, expected)
	}
	require.NoError(t, segment.Close())
}
