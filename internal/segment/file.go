package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/vector"
)

// A segment's file is its columns, concatenated. Their sizes and checksums are in the segment's
// description, so a file that is damaged, incomplete or from another history fails its checksum.

const (
	fileSuffix = ".segment"
	// minSyncedFileSize is the size below which a sync costs more than building the segment again after a power loss.
	minSyncedFileSize = 512 << 10
	// minPrefetchedSize is the size of a column from which reading it ahead is worth a system call.
	minPrefetchedSize = 4 << 10
)

// fileExtent locates one column in its segment's file.
type fileExtent struct {
	offset         int64
	size, checksum uint32
}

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
	store, z := s.table.store, compressorPool.Get().(*compressor)
	defer compressorPool.Put(z)
	columns, err := s.loadAllColumns()
	data := z.fileData[:0]
	for i := 0; i < len(columns) && err == nil; i++ {
		start := len(data)
		if data, err = z.appendColumn(data, columns[:i+1], s.rowCount); err == nil {
			columns[i].file = fileExtent{offset: int64(start), size: uint32(len(data) - start), checksum: computeChecksum(data[start:])}
		}
	}
	if err != nil {
		return err
	}
	z.fileData, s.fileNumber, s.fileSize = data, store.lastFileNumber.Add(1), int64(len(data))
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
	// The operating system would read ahead into the columns that the scan does not need.
	file, err := store.config.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, c := range columns {
		if c.data == nil && c.file.size >= minPrefetchedSize {
			_ = file.Prefetch(c.file.offset, int64(c.file.size)) // It only overlaps the reads, which report errors.
		}
	}
	for i := 0; i < len(columns) && err == nil; i++ {
		if c := &columns[i]; c.data == nil {
			c.data = vector.ResizeSlice(allocate(i), c.size)
			err = s.readColumn(file, *c, columns[:i])
		}
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// readColumn fills the data of c. It reads the reference of c too, unless that is among loaded or in memory.
func (s *Segment) readColumn(file vfs.File, c loadedColumn, loaded []loadedColumn) error {
	if int(c.file.size) == c.size {
		return s.readExtent(file, c.file, c.data)
	}
	z := compressorPool.Get().(*compressor)
	defer compressorPool.Put(z)
	z.fileData = vector.ResizeSlice(z.fileData, int(c.file.size))
	if err := s.readExtent(file, c.file, z.fileData); err != nil {
		return err
	}
	return z.decodeColumn(c, z.fileData, s.rowCount, func(ordinal int) (loadedColumn, error) {
		if ordinal >= len(s.columns) || &s.columns[ordinal] == c.column || s.columns[ordinal].file.offset > c.file.offset {
			return loadedColumn{}, errInvalidColumn
		}
		reference, isResident := s.columns[ordinal].getResident()
		if i := slices.IndexFunc(loaded, func(other loadedColumn) bool { return other.column == reference.column }); i >= 0 {
			return loaded[i], nil
		} else if isResident {
			return reference, nil
		}
		z.referenceData = vector.ResizeSlice(z.referenceData, reference.size)
		reference.data = z.referenceData
		return reference, s.readColumn(file, reference, loaded)
	})
}

func (s *Segment) readExtent(file vfs.File, extent fileExtent, data []byte) error {
	if _, err := file.ReadAt(data, extent.offset); err != nil {
		return err
	}
	if actual := computeChecksum(data); actual != extent.checksum {
		return fmt.Errorf("the column at offset %d has checksum %#x, expected %#x", extent.offset, actual, extent.checksum)
	}
	s.table.store.metrics.loadedBytes.Add(float64(len(data)))
	return nil
}

func (s *Store) removeFiles(fileNumbers []uint64) {
	for _, number := range fileNumbers {
		if err := s.config.FS.Remove(s.getPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("removing a column segment's file failed", "error", err)
		}
	}
}
