package server

import (
	"cmp"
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
	// holdsSegments is set if the files of Create can be recomputed.
	holdsSegments bool
}

func (n *node) newReservingFS() vfs.FS {
	return reservingFS{FS: n.config.FS, minFreeBytes: uint64(n.config.MinFreeDisk)}
}

func (n *node) newSegmentFS() vfs.FS {
	return reservingFS{FS: n.config.FS, minFreeBytes: uint64(n.config.MinFreeDisk), holdsSegments: true}
}

// checkSpace returns an error that wraps ENOSPC if only the reserve is free beside the file at path. A query's write,
// of queryBytes, also gets none of the margin above the minimum, so that a query cannot make a store refuse rows.
func (r reservingFS) checkSpace(path string, queryBytes int) error {
	usage, err := r.GetDiskUsage(r.PathDir(path))
	minFreeBytes := cmp.Or(r.minFreeBytes, getDefaultMinFreeBytes(usage))
	reservedBytes := min(getDefaultMinFreeBytes(usage), minFreeBytes) / 2
	// A disk that is full already still serves the queries that need a temporary file.
	if queryBytes > 0 && (r.holdsSegments || usage.AvailBytes >= minFreeBytes) {
		reservedBytes = minFreeBytes + min(getDefaultMinFreeBytes(usage), minFreeBytes)/recoveryMarginDivisor + uint64(queryBytes)
	}
	if err == nil && usage.AvailBytes < reservedBytes {
		return fmt.Errorf("%w: %d bytes are free in %s, and %d are reserved", syscall.ENOSPC, usage.AvailBytes, r.PathDir(path), reservedBytes)
	}
	return nil
}

// Create checks only once for a file of a backup, which has a few MiB.
func (r reservingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := r.checkSpace(path, 0); err != nil {
		return nil, err
	}
	file, err := r.FS.Create(path, category)
	if err != nil || !r.holdsSegments {
		return file, err
	}
	return reservingFile{File: file, fs: r, path: path}, nil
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
	if err := f.fs.checkSpace(f.path, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f reservingFile) Write(data []byte) (int, error) {
	if err := f.fs.checkSpace(f.path, len(data)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}
