package server

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reservingFS is the file system of segments, temporary files and backups. It refuses them the last half of the
// minimum free space, which the engine needs: a store exits when one of the engine's writes fails.
type reservingFS struct {
	vfs.FS
	// minFreeBytes is Config.MinFreeDisk. It can only lower the reserve, because a backup may be on a smaller file system.
	minFreeBytes uint64
}

func (n *node) newReservingFS() vfs.FS {
	return reservingFS{FS: n.config.FS, minFreeBytes: uint64(n.config.MinFreeDisk)}
}

// checkSpace returns an error that wraps ENOSPC if only the reserve is free beside the file at path.
func (r reservingFS) checkSpace(path string) error {
	usage, err := r.GetDiskUsage(r.PathDir(path))
	reservedBytes := getDefaultMinFreeBytes(usage) / 2
	if r.minFreeBytes > 0 {
		reservedBytes = min(reservedBytes, r.minFreeBytes/2)
	}
	if err == nil && usage.AvailBytes < reservedBytes {
		return fmt.Errorf("%w: %d bytes are free in %s, and %d are reserved", syscall.ENOSPC, usage.AvailBytes, r.PathDir(path), reservedBytes)
	}
	return nil
}

// Create checks only once, because segments and the files of a backup have a few MiB.
func (r reservingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := r.checkSpace(path); err != nil {
		return nil, err
	}
	return r.FS.Create(path, category)
}

// OpenReadWrite returns a file that checks at each WriteAt, because a temporary file can have any size.
func (r reservingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return reservingFile{File: file, fs: r, path: path}, nil
}

type reservingFile struct {
	vfs.File
	fs   reservingFS
	path string
}

func (f reservingFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.checkSpace(f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
