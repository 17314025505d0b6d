package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/vector"
)

// A segment's file is its columns, concatenated. Their sizes and checksums are in the segment's
// description, so a file that is damaged, incomplete or from another history fails its checksum.

const (
	fileSuffix = ".segment"
	// minSyncedFileSize is the size below which a sync costs more than building the segment again after a power loss.
	minSyncedFileSize = 128 << 10
)

// fileExtent locates one column in its segment's file.
type fileExtent struct {
	offset         int64
	size, checksum uint32
}

var fileBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func (s *Store) getPath(fileNumber uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, strconv.FormatUint(fileNumber, 10)+fileSuffix)
}

// listFiles creates the directory if it is missing, and returns the numbers of its files.
func (s *Store) listFiles() (fileNumbers []uint64, err error) {
	fileSystem := s.config.FS
	if err := fileSystem.MkdirAll(s.config.Directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(s.config.Directory)
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 64); err == nil {
			fileNumbers = append(fileNumbers, number)
		}
	}
	return fileNumbers, errors.Join(err, syncPath(fileSystem.OpenDir(fileSystem.PathDir(s.config.Directory))))
}

// writeFile writes the columns of a new segment.
func (s *Segment) writeFile() error {
	store, buffer := s.table.store, fileBufferPool.Get().(*[]byte)
	defer fileBufferPool.Put(buffer)
	data := (*buffer)[:0]
	for i := range s.columns {
		c, _ := s.columns[i].getResident()
		start := len(data)
		data = append(data, c.data...)
		c.file = fileExtent{offset: int64(start), size: uint32(len(data) - start), checksum: computeChecksum(data[start:])}
	}
	*buffer, s.fileNumber, s.fileSize = data, store.lastFileNumber.Add(1), int64(len(data))
	file, err := store.config.FS.Create(store.getPath(s.fileNumber), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	store.metrics.writtenBytes.Add(float64(len(data)))
	return errors.Join(err, file.Close())
}

func syncPath(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// syncFiles lets large files survive a power loss. A failure affects only speed, because reads verify checksums.
func (s *Store) syncFiles(segments []*Segment) {
	var err error
	hasSynced := false
	for _, segment := range segments {
		if segment.fileSize >= minSyncedFileSize {
			err, hasSynced = errors.Join(err, syncPath(s.config.FS.Open(s.getPath(segment.fileNumber)))), true
		}
	}
	if hasSynced {
		err = errors.Join(err, syncPath(s.config.FS.OpenDir(s.config.Directory)))
	}
	if err != nil {
		s.config.Logger.Warn("syncing the files of column segments failed", "error", err)
	}
}

// readColumns reads the elements of columns that have no data. allocate returns the buffer of one of them.
func (s *Segment) readColumns(columns []loadedColumn, allocate func(index int) []byte) (err error) {
	store := s.table.store
	path := store.getPath(s.fileNumber)
	file, err := store.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for i := range columns {
		c := &columns[i]
		if c.data != nil {
			continue
		}
		c.data = vector.ResizeSlice(allocate(i), c.size)
		if _, err := file.ReadAt(c.data, c.file.offset); err != nil {
			return fmt.Errorf("read offset %d of %s: %w", c.file.offset, path, err)
		}
		if actual := computeChecksum(c.data); actual != c.file.checksum {
			return fmt.Errorf("the column at offset %d of %s has checksum %#x, expected %#x", c.file.offset, path, actual, c.file.checksum)
		}
		store.metrics.loadedBytes.Add(float64(c.file.size))
	}
	return nil
}

func (s *Store) removeFiles(fileNumbers []uint64) {
	for _, number := range fileNumbers {
		if err := s.config.FS.Remove(s.getPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("removing a column segment's file failed", "error", err)
		}
	}
}
