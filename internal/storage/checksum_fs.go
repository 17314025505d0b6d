package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for a torn tail, and replays the write-ahead logs that it
// finds without looking for a gap. Either leaves a database with later batches but without earlier ones.
//
// So the length and checksum of what these files have synced are recorded outside them, in the name of
// an empty file. Such a marker is written only after the sync that it describes, and is removed before its
// file. A power loss can therefore leave a marker that covers too little, but none that covers too much.

const (
	manifestPrefix = "MANIFEST-"
	logSuffix      = ".log"
	markerFormat   = "synced.%d.%08x.%s"
	// markerSuffix keeps a marker's name from ending like that of a log.
	markerSuffix = ".crc"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// filePrefix describes the first length bytes of a file.
type filePrefix struct {
	fileName string
	length   int64
	checksum uint32
}

func (p *filePrefix) Write(data []byte) (int, error) {
	p.length, p.checksum = p.length+int64(len(data)), crc32.Update(p.checksum, checksumTable, data)
	return len(data), nil
}

func (p *filePrefix) formatMarker() string {
	return fmt.Sprintf(markerFormat, p.length, p.checksum, p.fileName) + markerSuffix
}

func parseMarker(name string) (prefix filePrefix, isMarker bool) {
	_, err := fmt.Sscanf(strings.TrimSuffix(name, markerSuffix), markerFormat, &prefix.length, &prefix.checksum, &prefix.fileName)
	return prefix, err == nil && prefix.formatMarker() == name
}

func isLog(name string) bool { return strings.HasSuffix(name, logSuffix) }

// checksumFS maintains and verifies the markers of the manifests and logs in directory.
type checksumFS struct {
	vfs.FS
	directory string
	// lastLog is the log that was created last, or nil.
	lastLog atomic.Pointer[checksumFile]

	mutex sync.Mutex
	// markers maps a file's name to the names of its markers. Only a crash leaves more than one.
	markers map[string][]string
}

func (fs *checksumFS) Unwrap() vfs.FS { return fs.FS }

func (fs *checksumFS) getPath(name string) string { return fs.PathJoin(fs.directory, name) }

// Lock also verifies the directory: from here on no other process changes it, and Pebble has not yet.
func (fs *checksumFS) Lock(path string) (io.Closer, error) {
	lock, err := fs.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	if err := fs.verifyDirectory(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// NewDamageError describes a damaged file of a data directory, and the remedy.
func NewDamageError(format string, values ...any) error {
	return fmt.Errorf("the directory is damaged: %s; %s", fmt.Sprintf(format, values...), damageRemedy)
}

func (fs *checksumFS) verifyDirectory() error {
	names, err := fs.List(fs.directory)
	if err != nil {
		return err
	}
	description, err := pebble.Peek(fs.directory, fs.FS)
	if err != nil {
		return err
	}
	if !description.Exists && slices.ContainsFunc(names, isLog) {
		return NewDamageError("it has write-ahead logs, but no current manifest")
	}
	fs.markers = map[string][]string{}
	var prefixes []filePrefix
	for _, name := range names {
		if prefix, isMarker := parseMarker(name); isMarker {
			prefixes, fs.markers[prefix.fileName] = append(prefixes, prefix), append(fs.markers[prefix.fileName], name)
		}
	}
	// A manifest without a marker comes from a release that writes none, and that has left the others out of date.
	manifestName := fs.PathBase(description.ManifestFilename)
	areMarkersCurrent := len(fs.markers[manifestName]) > 0
	var obsoleteNames []string
	for _, prefix := range prefixes {
		if !areMarkersCurrent || !isLog(prefix.fileName) && prefix.fileName != manifestName {
			obsoleteNames = append(obsoleteNames, prefix.fileName)
		} else if err := fs.verifyPrefix(prefix); err != nil {
			return err
		}
	}
	return fs.removeMarkers(obsoleteNames...)
}

func (fs *checksumFS) verifyPrefix(expected filePrefix) error {
	actual := filePrefix{fileName: expected.fileName}
	file, err := fs.Open(fs.getPath(expected.fileName))
	if errors.Is(err, os.ErrNotExist) {
		return NewDamageError("%s is missing", expected.fileName)
	} else if err != nil {
		return err
	}
	_, err = io.Copy(&actual, io.LimitReader(file, expected.length))
	if err = errors.Join(err, file.Close()); err == nil && actual != expected {
		return NewDamageError("%s does not start with the %d bytes that were synced", expected.fileName, expected.length)
	}
	return err
}

// writeMarker replaces the marker of the file, if that has been synced. It does not sync the directory. file may be nil.
func (fs *checksumFS) writeMarker(file *checksumFile) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if file == nil || file.synced.Load() == nil {
		return nil
	}
	prefix := file.synced.Load()
	name, previous := prefix.formatMarker(), fs.markers[prefix.fileName]
	if slices.Contains(previous, name) {
		return nil
	}
	var err error
	if len(previous) > 0 {
		err = fs.Rename(fs.getPath(previous[0]), fs.getPath(name))
	} else {
		var marker vfs.File
		if marker, err = fs.FS.Create(fs.getPath(name), vfs.WriteCategoryUnspecified); err == nil {
			err = marker.Close()
		}
	}
	if err == nil {
		fs.markers[prefix.fileName] = []string{name}
	}
	return err
}

// removeMarkers durably removes the markers of the files.
func (fs *checksumFS) removeMarkers(fileNames ...string) (err error) {
	hasRemoved := false
	fs.mutex.Lock()
	for _, fileName := range fileNames {
		for _, name := range fs.markers[fileName] {
			hasRemoved, err = true, errors.Join(err, fs.FS.Remove(fs.getPath(name)))
		}
		delete(fs.markers, fileName)
	}
	fs.mutex.Unlock()
	if err != nil || !hasRemoved {
		return err
	}
	return SyncDirectory(fs.FS, fs.directory)
}

func (fs *checksumFS) Remove(path string) error {
	if err := fs.removeMarkers(fs.PathBase(path)); err != nil {
		return err
	}
	return fs.FS.Remove(path)
}

func (fs *checksumFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return fs.wrapFile(file, fs.PathBase(path)), nil
}

func (fs *checksumFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.removeMarkers(fs.PathBase(oldPath)); err != nil {
		return nil, err
	}
	file, err := fs.FS.ReuseForWrite(oldPath, path, category)
	if err != nil {
		return nil, err
	}
	return fs.wrapFile(file, fs.PathBase(path)), nil
}

func (fs *checksumFS) wrapFile(file vfs.File, name string) vfs.File {
	if !isLog(name) && !strings.HasPrefix(name, manifestPrefix) {
		return file
	}
	wrapped := &checksumFile{File: file, fs: fs, written: filePrefix{fileName: name}}
	if isLog(name) {
		fs.lastLog.Store(wrapped)
	}
	return wrapped
}

// checksumFile is a manifest or a log, which Pebble writes sequentially, from one goroutine at a time.
type checksumFile struct {
	vfs.File
	fs      *checksumFS
	written filePrefix
	// synced is nil before the first sync.
	synced atomic.Pointer[filePrefix]
}

func (f *checksumFile) Write(data []byte) (int, error) {
	_, _ = f.written.Write(data) // It cannot fail. It comes first, because File.Write may modify data.
	return f.File.Write(data)
}

func (f *checksumFile) Sync() error { return f.recordSync(f.File.Sync) }

func (f *checksumFile) SyncData() error { return f.recordSync(f.File.SyncData) }

// recordSync adds no sync to those of a log: the loss of the last log's tail leaves a prefix of the batches.
func (f *checksumFile) recordSync(sync func() error) error {
	if err := sync(); err != nil {
		return err
	}
	isFirstSync := f.synced.Swap(new(f.written)) == nil
	if !isLog(f.written.fileName) {
		// An ingestion is only in the manifest, and depends on the batches before it.
		return errors.Join(f.fs.writeMarker(f), f.fs.writeMarker(f.fs.lastLog.Load()), SyncDirectory(f.fs.FS, f.fs.directory))
	} else if isFirstSync {
		return f.fs.writeMarker(f)
	}
	return nil
}

// Close relies on Pebble to sync the directory before it writes the next log.
func (f *checksumFile) Close() error {
	if isLog(f.written.fileName) {
		return errors.Join(f.fs.writeMarker(f), f.File.Close())
	}
	return f.File.Close()
}
