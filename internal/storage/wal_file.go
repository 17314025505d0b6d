package storage

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The sync of an append must also write the file's size and extents, which takes a commit of the file system's
// journal. Pebble avoids that by reusing log files, but only after several memtables have filled, which takes a
// store with small writes many minutes. So those logs are extended with zeros ahead of their end. To Pebble's
// recovery, zeros end a log as the old content of a reused file does.

const (
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// zeroFillSize is the size in bytes of one extension. A sync of more than maxSmallSyncSize bytes causes none,
	// because writing everything twice would cost more than it saves.
	zeroFillSize, maxSmallSyncSize = 256 << 10, 32 << 10
	// maxPreallocationSize bounds the extents that a log reserves, in bytes, and maxFullDiskPreallocationSize those on a nearly full disk.
	maxPreallocationSize, maxFullDiskPreallocationSize = 16 << 20, 2 << 20
)

var zeros [zeroFillSize]byte

// zeroFillingFS opens write-ahead logs as walFile.
type zeroFillingFS struct {
	vfs.FS
	// isDiskFull ends the reuse of logs, each of which would keep the space of a full memtable.
	isDiskFull *atomic.Bool
}

// SetDiskFull makes the next write-ahead logs take no more space than their records need, or ends that.
func (e *Engine) SetDiskFull(isFull bool) { e.isDiskFull.Store(isFull) }

func (fs zeroFillingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &walFile{File: file, isDiskFull: fs.isDiskFull.Load()}, nil
}

func (fs zeroFillingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == walCategory && fs.isDiskFull.Load() {
		if err := fs.Remove(oldName); err != nil {
			return nil, err
		}
		return fs.Create(newName, category)
	}
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	if err != nil || category != walCategory {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	return &walFile{File: file, sizeBytes: info.Size(), reservedBytes: info.Size()}, nil
}

func (fs zeroFillingFS) Unwrap() vfs.FS { return fs.FS }

// walFile is written sequentially from its start, by one goroutine at a time.
type walFile struct {
	vfs.File
	// syncedOffset <= writeOffset <= sizeBytes.
	syncedOffset, writeOffset, sizeBytes int64
	reservedBytes, preallocationSize     int64
	isDiskFull                           bool
}

// Preallocate leaves it to Write, in smaller steps. Pebble asks for the size of a full memtable, also for a store's first, small logs.
func (f *walFile) Preallocate(_, length int64) error {
	if f.preallocationSize = min(length, maxPreallocationSize); f.isDiskFull {
		f.preallocationSize = min(length, maxFullDiskPreallocationSize)
	}
	return nil
}

func (f *walFile) Write(data []byte) (int, error) {
	for ; f.preallocationSize > 0 && f.reservedBytes < f.writeOffset+int64(len(data)); f.reservedBytes += f.preallocationSize {
		_ = f.File.Preallocate(f.reservedBytes, f.preallocationSize) // The write reports a full disk.
	}
	length, err := f.File.Write(data)
	f.writeOffset += int64(length)
	f.sizeBytes = max(f.sizeBytes, f.writeOffset)
	return length, err
}

func (f *walFile) SyncData() error {
	if f.writeOffset == f.sizeBytes && f.writeOffset-f.syncedOffset <= maxSmallSyncSize {
		// An error, such as a full disk, only makes the next sync an append.
		length, _ := f.WriteAt(zeros[:], f.sizeBytes)
		f.sizeBytes += int64(length)
	}
	f.syncedOffset = f.writeOffset
	return f.File.SyncData()
}

// HasSpaceForNewLog reports whether the log that a flush starts can preallocate its blocks. Without a flush, the current log keeps its own.
// The logs that Pebble keeps for reuse count as space, because only the start of a new log removes one.
func (e *Engine) HasSpaceForNewLog() bool {
	const requiredBytes = 2 * maxFullDiskPreallocationSize
	fs := e.Options.FS
	path := fs.PathJoin(e.Directory, ingestionDirectory, fmt.Sprintf("space-probe-%d", e.lastIngestionNumber.Add(1)))
	file, err := fs.Create(path, DiscardableCategory)
	if err == nil {
		err = errors.Join(file.Preallocate(0, requiredBytes), file.Close(), fs.Remove(path))
	}
	return !isOutOfSpace(err) || e.Metrics().WAL.ObsoletePhysicalSize >= requiredBytes
}
