// Package spill holds the temporary files of queries that exceed their memory budget.
//
// A file is unlinked as soon as it is created, so a crash leaves nothing to clean up.
// Its index and checksums are in memory, and no other process ever reads it.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/sqlerror"
)

// Directory creates temporary files. It is safe for concurrent use.
type Directory struct {
	FS   vfs.FS
	Path string
	// Limit bounds the bytes of all open files.
	Limit int64

	size atomic.Int64
}

// Size returns the bytes of all open files.
func (d *Directory) Size() int64 { return d.size.Load() }

// File is an append-only file. Read is safe for concurrent use.
type File struct {
	directory *Directory
	file      vfs.File
	size      int64
}

// Extent locates the data of one Append.
type Extent struct {
	offset   int64
	length   int
	checksum uint32
}

// Length returns the number of bytes at e.
func (e Extent) Length() int { return e.length }

func wrapError(err error) error {
	code := sqlerror.IOError
	if errors.Is(err, syscall.ENOSPC) {
		code = sqlerror.DiskFull
	}
	return sqlerror.Wrap(code, fmt.Errorf("temporary file of a query: %w", err))
}

// Create returns an empty file, which must be closed.
func (d *Directory) Create() (*File, error) {
	if err := d.FS.MkdirAll(d.Path, 0o700); err != nil {
		return nil, wrapError(err)
	}
	name := d.FS.PathJoin(d.Path, fmt.Sprintf("spill-%016x", rand.Uint64()))
	opened, err := d.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, wrapError(err)
	}
	file := &File{directory: d, file: opened}
	if err := d.FS.Remove(name); err != nil {
		file.Close()
		return nil, wrapError(err)
	}
	return file, nil
}

// Append writes data at the end of the file. It may modify data.
func (f *File) Append(data []byte) (Extent, error) {
	extent := Extent{offset: f.size, length: len(data), checksum: crc32.ChecksumIEEE(data)}
	f.size += int64(len(data))
	if f.directory.size.Add(int64(len(data))) > f.directory.Limit {
		return extent, sqlerror.New(sqlerror.ConfigurationLimitExceeded, "temporary files exceed their limit of %d bytes", f.directory.Limit)
	}
	if _, err := f.file.WriteAt(data, extent.offset); err != nil {
		return extent, wrapError(err)
	}
	return extent, nil
}

// Read returns the data at extent in a new slice.
func (f *File) Read(extent Extent) ([]byte, error) {
	data := make([]byte, extent.length)
	if _, err := f.file.ReadAt(data, extent.offset); err != nil {
		return nil, wrapError(err)
	}
	if crc32.ChecksumIEEE(data) != extent.checksum {
		return nil, wrapError(fmt.Errorf("wrong checksum at offset %d", extent.offset))
	}
	return data, nil
}

// Close frees the file's disk space. f may be nil.
func (f *File) Close() {
	if f != nil {
		f.directory.size.Add(-f.size)
		_ = f.file.Close() // The contents are no longer needed.
	}
}
