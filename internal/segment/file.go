package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment's file is the data of its columns, concatenated. Sizes and checksums
// stay in memory: only the process that wrote a file reads it, so it needs no
// header, no version and no sync.

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

// writeFile writes every column, all of which are in memory, to a new file. It
// returns the path even on an error.
func (s *Segment) writeFile() (path string, err error) {
	store, config := s.table.store, &s.table.store.config
	store.lastFileNumber++
	path = config.FS.PathJoin(config.Directory, fmt.Sprintf("%d-%d.segment", s.table.definition.ID, store.lastFileNumber))
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return path, err
	}
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return path, err
	}
	var buffer []byte
	for i := 0; i < len(s.columns) && err == nil; i++ {
		// vfs.File.Write may modify its argument, which readers are using.
		resident, _ := s.columns[i].getResident()
		buffer = append(buffer[:0], resident.data...)
		s.columns[i].checksum = computeChecksum(buffer)
		_, err = file.Write(buffer)
	}
	return path, errors.Join(err, file.Close())
}

// readColumn fills data, which has the column's size.
func (s *Segment) readColumn(ordinal int, data []byte) error {
	store, path := s.table.store, s.getPath()
	file, err := store.config.FS.Open(path)
	if err != nil {
		return err
	}
	offset := 0
	for i := range ordinal {
		offset += s.columns[i].size
	}
	_, err = file.ReadAt(data, int64(offset))
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read column %d of %s: %w", ordinal, path, err)
	}
	if actual, expected := computeChecksum(data), s.columns[ordinal].checksum; actual != expected {
		return fmt.Errorf("column %d of %s has checksum %#x, expected %#x", ordinal, path, actual, expected)
	}
	store.metrics.loadedBytes.Add(float64(len(data)))
	return nil
}

func (s *Store) removeObsoleteFiles() {
	for _, path := range s.obsoleteFiles.takeAll() {
		if err := s.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("removing a column segment's file failed", "error", err)
		}
	}
}
