package recovery

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/protocol"
)

// SyncCounterDirectory holds the shared-memory sync counter. It must outlive the process but not the boot, and no
// restore of the data directory may touch it. With a nil FS, a crashed process asks all other voters for reports.
type SyncCounterDirectory struct {
	FS   vfs.FS
	Path string
	// Create, if not nil, creates the directory again after it was deleted.
	Create func() error
}

func (d SyncCounterDirectory) getPath(nodeID protocol.NodeID) string {
	return d.FS.PathJoin(d.Path, strconv.FormatUint(uint64(nodeID), 10))
}

const syncCounterSize = 16

// syncCounterFile is the copy of a node's sync count in shared memory. Its methods accept nil, which stands for none.
type syncCounterFile struct {
	directory SyncCounterDirectory
	path      string

	mutex   sync.Mutex
	file    vfs.File
	content [syncCounterSize]byte
}

// openSyncCounterFile also returns what the last run has written.
func openSyncCounterFile(directory SyncCounterDirectory, nodeID protocol.NodeID) (_ *syncCounterFile, _ syncCounterState, err error) {
	if directory.FS == nil {
		return nil, syncCounterState{}, nil
	}
	f := &syncCounterFile{directory: directory, path: directory.getPath(nodeID)}
	if f.file, err = directory.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, syncCounterState{}, err
	} else if _, err := f.file.ReadAt(f.content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, syncCounterState{}, errors.Join(err, f.file.Close())
	}
	state := syncCounterState{runID: binary.BigEndian.Uint64(f.content[:]), syncCount: binary.BigEndian.Uint64(f.content[8:])}
	if state == (syncCounterState{}) {
		state.runID = generateRunID()
	}
	// This allocates the file's memory, so that no later write fails.
	if err := f.write(state); err != nil {
		return nil, state, errors.Join(err, f.file.Close())
	}
	return f, state, nil
}

func (f *syncCounterFile) write(state syncCounterState) error {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	binary.BigEndian.PutUint64(f.content[:], state.runID)
	binary.BigEndian.PutUint64(f.content[8:], state.syncCount)
	return f.writeContentTo(f.file)
}

// writeContentTo passes a copy, because a vfs.File may modify the buffer.
func (f *syncCounterFile) writeContentTo(file vfs.File) error {
	_, err := file.WriteAt(bytes.Clone(f.content[:]), 0)
	return err
}

// restore creates the file again if it was deleted, as systemd's RemoveIPC does when the user logs out.
func (f *syncCounterFile) restore() (isDeleted bool, err error) {
	if f == nil {
		return false, nil
	} else if _, err := f.directory.FS.Stat(f.path); !errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if f.directory.Create != nil {
		if err := f.directory.Create(); err != nil {
			return true, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file, err := f.directory.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return true, err
	} else if err := f.writeContentTo(file); err != nil {
		// A file that later syncs do not update would be a false proof.
		return true, errors.Join(err, file.Close(), f.directory.FS.Remove(f.path))
	}
	file, f.file = f.file, file
	return true, file.Close()
}

func (f *syncCounterFile) close() {
	if f != nil {
		_ = f.file.Close() // The file is in memory.
	}
}
