package segment

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A layer's file is its columns, concatenated, and a column is its blocks. Their sizes and checksums are in
// the segment's description, so a file that is damaged, incomplete or from another history fails a checksum.

const (
	fileSuffix = ".segment"
	// minSyncedFileSize is the size of a base below which a sync costs more than building the segment again after a power loss.
	minSyncedFileSize = 256 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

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

// writeFile writes the columns of a new layer.
func (s *Store) writeFile(l *layer) error {
	z := compressorPool.Get().(*compressor)
	defer compressorPool.Put(z)
	data, columns := z.fileData[:0], make([]loadedColumn, len(l.columns))
	for i := range columns {
		columns[i], _ = l.columns[i].getResident()
		data = z.appendColumn(data, columns[:i+1], l.rowCount)
	}
	z.fileData, l.file.number, l.file.size = data, s.lastFileNumber.Add(1), int64(len(data))
	file, err := s.config.FS.Create(s.getPath(l.file.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	s.metrics.writtenBytes.Add(float64(len(data)))
	return errors.Join(err, file.Close())
}

func syncPath(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// syncFiles lets large segments survive a power loss. A failure affects only speed, because reads verify checksums.
func (s *Store) syncFiles(segments []*Segment) {
	var err error
	hasSynced := false
	for _, segment := range segments {
		for _, l := range segment.listLayers() {
			if segment.base.file.size >= minSyncedFileSize && !l.file.isSynced {
				err, hasSynced, l.file.isSynced = errors.Join(err, syncPath(s.config.FS.Open(s.getPath(l.file.number)))), true, true
			}
		}
	}
	if hasSynced {
		err = errors.Join(err, syncPath(s.config.FS.OpenDir(s.config.Directory)))
	}
	if err != nil {
		s.config.Logger.Warn("syncing the files of column segments failed", "error", err)
	}
}

func (s *Store) discardFile(l *layer) {
	if l.file != nil && l.file.number != 0 {
		s.obsoleteFiles.push(l.file.number)
	}
}

func (s *Store) removeFiles(fileNumbers []uint64) {
	for _, number := range fileNumbers {
		if err := s.config.FS.Remove(s.getPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("removing a column segment's file failed", "error", err)
		}
	}
}
