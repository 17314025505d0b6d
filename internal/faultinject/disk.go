package faultinject

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tessel/internal/timeutil"
)

// faultyFS is errorfs.FS, except that it also covers reused files, which most of Pebble's write-ahead logs are.
// It is used by pointer, because Pebble compares file systems when it ingests a file.
type faultyFS struct {
	vfs.FS
	inject errorfs.InjectorFunc
}

func newFaultyFS(inner vfs.FS, inject errorfs.InjectorFunc) *faultyFS {
	return &faultyFS{FS: errorfs.Wrap(inner, inject), inject: inject}
}

func (f *faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, f.inject), nil
}

func (i *injector) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	for i.faults.Load().IsDiskStalled && timeutil.Sleep(i.ctx, pollInterval) {
	}
	switch faults := i.faults.Load(); operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		time.Sleep(faults.SyncDelay)
	case errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpFilePreallocate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if faults.IsDiskFull {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}
