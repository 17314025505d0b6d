package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tessel/internal/timeutil"
)

// Pebble cannot go on after a failed write of its log or its manifest. A write that found no space has had no other effect,
// so it is repeated until there is some, and the node is meanwhile one with a stalled disk. A failed sync cannot be repeated.

const (
	spaceRetryInterval = 50 * time.Millisecond
	// compactionRetryDelay follows a compaction that found no space. Pebble would start the next at once.
	// On a small disk, a failure wastes less work, and the delay is shorter in proportion.
	compactionRetryDelay, minCompactionRetryDelay = 5 * time.Second, 250 * time.Millisecond
	// Compactions leave maxProtectedBytes free, or 1/protectedReserveDivisor of a small reserve. A write of the manifest that
	// waits for their space would never end, because Pebble needs the manifest's lock before it removes their files.
	maxProtectedBytes, protectedReserveDivisor = 2 << 20, 16
	// spaceCheckBytes is the output of all compactions between two checks of the free space. Less than that cannot be protected.
	spaceCheckBytes = 64 << 10

	// The writes of these categories fail instead of waiting, because the removal of their files frees the space that others wait for.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// DiscardableCategory is for a file whose writer handles the error.
	DiscardableCategory vfs.DiskWriteCategory = "discardable"
)

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// spaceWaitingFS repeats the operations that fail for lack of space, from the end of Open until Config.StopWaiting is closed.
type spaceWaitingFS struct {
	vfs.FS
	logger              *slog.Logger
	stopWaiting         <-chan struct{}
	isOpen              atomic.Bool
	logLimiter          rate.Sometimes
	compactionRetryTime timeutil.AtomicTime
	retryDelay          time.Duration
	directory           string
	protectedBytes      uint64
	compactedBytes      atomic.Int64
}

func newSpaceWaitingFS(config Config) *spaceWaitingFS {
	return &spaceWaitingFS{
		FS: config.FS, logger: config.Logger, stopWaiting: config.StopWaiting, logLimiter: rate.Sometimes{Interval: 10 * time.Second},
		retryDelay: max(time.Duration(config.scaleToDiskReserve(compactionRetryDelay.Milliseconds()))*time.Millisecond, minCompactionRetryDelay),
		directory:  config.Directory, protectedBytes: uint64(min(config.DiskReserveBytes/protectedReserveDivisor, maxProtectedBytes)),
	}
}

func (fs *spaceWaitingFS) Unwrap() vfs.FS { return fs.FS }

// sleep returns false if waits have been stopped.
func (fs *spaceWaitingFS) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-fs.stopWaiting:
		return false
	}
}

func (fs *spaceWaitingFS) retryOperation(operation func() error) error {
	for {
		err := operation()
		if err == nil || !isOutOfSpace(err) || !fs.isOpen.Load() {
			return err
		}
		fs.logLimiter.Do(func() { fs.logger.Error("the disk is full: a write waits for free space", "error", err) })
		if !fs.sleep(spaceRetryInterval) {
			return err
		}
	}
}

func (fs *spaceWaitingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	switch category {
	case DiscardableCategory:
		return fs.FS.Create(path, category)
	case compactionCategory:
		if delay := time.Until(fs.compactionRetryTime.Load()); delay > 0 {
			fs.sleep(delay)
		}
		file, err := fs.FS.Create(path, category)
		if err != nil {
			return nil, fs.delayCompactions(err)
		}
		return compactionFile{file, fs}, nil
	}
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs *spaceWaitingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldPath, path, category) })
}

func (fs *spaceWaitingFS) openFile(open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := fs.retryOperation(func() error {
		file, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return spaceWaitingFile{file, fs}, nil
}

func (fs *spaceWaitingFS) Link(oldPath, path string) error {
	return fs.retryOperation(func() error { return fs.FS.Link(oldPath, path) })
}

func (fs *spaceWaitingFS) Rename(oldPath, path string) error {
	return fs.retryOperation(func() error { return fs.FS.Rename(oldPath, path) })
}

// delayCompactions returns err.
func (fs *spaceWaitingFS) delayCompactions(err error) error {
	if isOutOfSpace(err) {
		fs.compactionRetryTime.Store(time.Now().Add(fs.retryDelay))
	}
	return err
}

// checkCompactionSpace counts a write of sizeBytes, and may return ENOSPC if that would take protectedBytes.
func (fs *spaceWaitingFS) checkCompactionSpace(sizeBytes int64) error {
	if fs.protectedBytes < spaceCheckBytes || fs.compactedBytes.Add(sizeBytes)%spaceCheckBytes >= sizeBytes {
		return nil
	}
	if usage, err := fs.GetDiskUsage(fs.directory); err == nil && usage.AvailBytes < fs.protectedBytes+uint64(sizeBytes) {
		return fmt.Errorf("%w: %d bytes are free in %s, and compactions leave %d", syscall.ENOSPC, usage.AvailBytes, fs.directory, fs.protectedBytes)
	}
	return nil
}

type spaceWaitingFile struct {
	vfs.File
	fs *spaceWaitingFS
}

func (f spaceWaitingFile) Write(data []byte) (totalLength int, err error) {
	err = f.fs.retryOperation(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return err
	})
	return totalLength, err
}

type compactionFile struct {
	vfs.File
	fs *spaceWaitingFS
}

func (f compactionFile) Write(data []byte) (length int, err error) {
	if err = f.fs.checkCompactionSpace(int64(len(data))); err == nil {
		length, err = f.File.Write(data)
	}
	return length, f.fs.delayCompactions(err)
}
