package raftlog

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/replication/codec"
	"tessel/internal/storage"
)

// An entry can end with the content of a file, which the state machine ingests. A node that has made that content durable before it
// appends the entry stores the entry without it, and the ingestion links the same file. So those bytes reach the disk once, and
// pass no group commit, memtable or compaction. Otherwise the entry is stored whole, which only costs time. See journal/entry-files.md.

const (
	// FileFormat is the first byte of such an entry's data. The FileID, the length of the content, a body and the content follow.
	FileFormat       byte = 4
	fileLengthOffset      = 1 + len(FileID{})
	fileHeaderSize        = fileLengthOffset + 4
	// detachedEntryType marks a stored entry that has the content's checksum instead of the content.
	detachedEntryType raftpb.EntryType = 64

	entryFileDirectory = "entries"
	// minFileAge is how long a file waits for its append.
	minFileAge = 2 * time.Second
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// FileID identifies a content on all nodes.
type FileID [16]byte

// File is the file of an entry. The zero value is none.
type File struct {
	ID      FileID
	Content []byte
}

// NewFile gives content a random ID.
func NewFile(content []byte) File {
	file := File{Content: content}
	binary.BigEndian.PutUint64(file.ID[:], rand.Uint64())
	binary.BigEndian.PutUint64(file.ID[8:], rand.Uint64())
	return file
}

// EncodeEntry returns the data of an entry with body and f.
func (f File) EncodeEntry(body []byte) []byte {
	return slices.Concat([]byte{FileFormat}, f.ID[:], binary.BigEndian.AppendUint32(nil, uint32(len(f.Content))), body, f.Content)
}

// HasFile reports whether entry has the result of File.EncodeEntry.
func HasFile(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] == FileFormat && entry.GetType() == raftpb.EntryNormal
}

// DecodeFileEntry reverses File.EncodeEntry. The results share the memory of data.
func DecodeFileEntry(data []byte) (body []byte, file File) {
	bodyEnd := len(data) - int(binary.BigEndian.Uint32(data[fileLengthOffset:]))
	return data[fileHeaderSize:bodyEnd], File{FileID(data[1:]), data[bodyEnd:]}
}

// EntryFiles has the files of all logs of a node. It is safe for concurrent use.
type EntryFiles struct {
	engine    *storage.Engine
	directory string

	mutex sync.Mutex
	// files has each file from before its creation until after its removal.
	files map[FileID]*entryFile
}

// entryFile is needed while the engine has a journal record or a spilled entry that refers to it.
type entryFile struct {
	// isDurable is false while the file is written or removed, and for one of an earlier run to which nothing refers.
	isDurable, isBeingWritten bool
	checksum                  uint32
	writeTime                 time.Time
	// lastSequence is that of the last record of this run that refers to the file, or 0.
	lastSequence Sequence
	spilledKeys  [][]byte
}

// OpenEntryFiles lists the files of earlier runs.
func OpenEntryFiles(engine *storage.Engine) (*EntryFiles, error) {
	fs := engine.Options.FS
	f := &EntryFiles{engine: engine, directory: fs.PathJoin(engine.Directory, entryFileDirectory), files: map[FileID]*entryFile{}}
	if err := errors.Join(fs.MkdirAll(f.directory, 0o755), storage.SyncDirectory(fs, engine.Directory)); err != nil {
		return nil, err
	}
	names, err := fs.List(f.directory)
	for _, name := range names {
		if id, err := hex.DecodeString(name); err == nil && len(id) == len(FileID{}) {
			f.files[FileID(id)] = new(entryFile)
		}
	}
	return f, err
}

func (f *EntryFiles) getPath(id FileID) string {
	return f.engine.Options.FS.PathJoin(f.directory, hex.EncodeToString(id[:]))
}

// Write makes file durable, unless it is known. After an error, its entry is stored whole.
func (f *EntryFiles) Write(file File, category vfs.DiskWriteCategory) error {
	written := &entryFile{isBeingWritten: true, checksum: crc32.Checksum(file.Content, checksumTable)}
	f.mutex.Lock()
	isKnown := f.files[file.ID] != nil
	if !isKnown {
		f.files[file.ID] = written
	}
	f.mutex.Unlock()
	if isKnown {
		return nil
	}
	fs := f.engine.Options.FS
	f.engine.WaitBeforeSync()
	err := errors.Join(storage.WriteFile(fs, f.getPath(file.ID), file.Content, category), storage.SyncDirectory(fs, f.directory))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	written.isDurable, written.isBeingWritten, written.writeTime = err == nil, false, time.Now()
	return err
}

// FindPath returns the path of the durable file with id, or "". The file may be removed at any time, but is never changed.
func (f *EntryFiles) FindPath(id FileID) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file := f.files[id]; file == nil || !file.isDurable {
		return ""
	}
	return f.getPath(id)
}

// detach returns the stored form of entry. If that refers to a file, it passes the file to addReference.
func (f *EntryFiles) detach(entry *raftpb.Entry, addReference func(*entryFile)) *raftpb.Entry {
	if !HasFile(entry) {
		return entry
	}
	_, attached := DecodeFileEntry(entry.Data)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.files[attached.ID]
	if file == nil || !file.isDurable {
		return entry
	}
	addReference(file)
	data := binary.BigEndian.AppendUint32(slices.Clip(entry.Data[:len(entry.Data)-len(attached.Content)]), file.checksum)
	return codec.NewEntry(entry.GetTerm(), entry.GetIndex(), detachedEntryType, data)
}

// loadReference records that data, of a stored entry with detachedEntryType, refers to its file. spilledKey is nil for one in the journal.
func (f *EntryFiles) loadReference(data, spilledKey []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.files[FileID(data[1:])]
	if file == nil {
		return storage.NewDamageError("%s is missing", f.getPath(FileID(data[1:])))
	}
	if file.isDurable, file.checksum = true, binary.BigEndian.Uint32(data[len(data)-crc32.Size:]); spilledKey != nil {
		file.spilledKeys = append(file.spilledKeys, spilledKey)
	}
	return nil
}

// attach reverses detach.
func (f *EntryFiles) attach(stored *raftpb.Entry) (*raftpb.Entry, error) {
	if stored.GetType() != detachedEntryType {
		return stored, nil
	}
	path, contentOffset := f.getPath(FileID(stored.Data[1:])), len(stored.Data)-crc32.Size
	data := make([]byte, contentOffset+int(binary.BigEndian.Uint32(stored.Data[fileLengthOffset:])))
	content := data[copy(data, stored.Data[:contentOffset]):]
	file, err := f.engine.Options.FS.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the file of log entry %d: %w", stored.GetIndex(), err)
	}
	_, err = file.ReadAt(content, 0)
	if errors.Join(err, file.Close()) != nil || crc32.Checksum(content, checksumTable) != binary.BigEndian.Uint32(stored.Data[contentOffset:]) {
		return nil, storage.NewDamageError("%s does not have the %d bytes of log entry %d", path, len(content), stored.GetIndex())
	}
	return codec.NewEntry(stored.GetTerm(), stored.GetIndex(), raftpb.EntryNormal, data), nil
}

// RemoveUnused removes the files to which nothing refers. The deletion of all journal records below endSequence must have been added to a
// batch, and each batch of Log.Spill committed. syncLogs must make all earlier batches durable. No two calls may be concurrent.
func (f *EntryFiles) RemoveUnused(endSequence Sequence, syncLogs func() error) error {
	unusedIDs, err := f.takeUnused(endSequence)
	if err != nil || len(unusedIDs) == 0 {
		return err
	} else if err := syncLogs(); err != nil {
		return err
	}
	for _, id := range unusedIDs {
		if err := f.engine.Options.FS.RemoveAll(f.getPath(id)); err != nil {
			return err
		}
		f.mutex.Lock()
		delete(f.files, id)
		f.mutex.Unlock()
	}
	return nil
}

// takeUnused returns the files to which no later append will refer either.
func (f *EntryFiles) takeUnused(endSequence Sequence) (unusedIDs []FileID, err error) {
	isDeleted := func(key []byte) bool {
		_, closer, getErr := f.engine.Get(key)
		if getErr == nil {
			getErr = closer.Close()
		} else if errors.Is(getErr, pebble.ErrNotFound) {
			return true
		}
		err = errors.Join(err, getErr)
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for id, file := range f.files {
		if file.isBeingWritten || file.lastSequence >= endSequence || time.Since(file.writeTime) < minFileAge {
			continue
		}
		if file.spilledKeys = slices.DeleteFunc(file.spilledKeys, isDeleted); len(file.spilledKeys) == 0 {
			file.isDurable, unusedIDs = false, append(unusedIDs, id)
		}
	}
	return unusedIDs, err
}
