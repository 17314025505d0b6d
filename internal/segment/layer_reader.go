package segment

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/kernel"
	"tessel/internal/vector"
)

// minPrefetchedSize is the size of a range of a file from which reading it ahead is worth a system call.
const minPrefetchedSize = 4 << 10

// layerReader provides the blocks of one layer, from memory or else from its file. It reads each block at most once.
type layerReader struct {
	table *Table
	layer *layer
	// file is nil until a column is not in memory.
	file *openFile
	// hasWaited is set once a read since reset has taken minDiskReadTime.
	hasWaited bool
}

// openFile holds the blocks that have been read from the file of a layer.
type openFile struct {
	vfs.File
	// columns is indexed by ordinal.
	columns []fileColumn
	// arena backs the data of the columns, so that the next file reuses the same memory. Its length is the used part.
	arena        []byte
	chargedBytes int64
	compressor   compressor
}

type fileColumn struct {
	// data is nil until a block is requested. It has the size of the column, and only the loaded blocks are valid.
	data   []byte
	loaded kernel.Selection
	// isPrefetched is set once the operating system has been asked for the rest of the column.
	isPrefetched bool
}

var openFilePool = sync.Pool{New: func() any { return new(openFile) }}

func (s *Store) openLayerFile(l *layer) (vfs.File, error) {
	// The operating system would read ahead into the columns that the scan does not need.
	return s.config.FS.Open(s.getPath(l.file.number), vfs.RandomReadsOption)
}

// prefetchBlocks starts to read the blocks of c from firstBlock on into the page cache.
func prefetchBlocks(file vfs.File, c *column, firstBlock int) {
	if firstBlock < len(c.blocks) {
		if start, end := c.getFileOffset(firstBlock), c.getFileOffset(len(c.blocks)); end-start >= minPrefetchedSize {
			_ = file.Prefetch(start, end-start) // It only overlaps the reads, which report errors.
		}
	}
}

// reset makes r read l. It must be closed.
func (r *layerReader) reset(t *Table, l *layer) { r.table, r.layer, r.hasWaited = t, l, false }

func (r *layerReader) open() error {
	if r.file != nil {
		return nil
	}
	file, err := r.table.store.openLayerFile(r.layer)
	if err != nil {
		return err
	}
	r.file = openFilePool.Get().(*openFile)
	r.file.File, r.file.columns = file, vector.ResizeSlice(r.file.columns, len(r.layer.columns))
	return nil
}

// close invalidates the data that r has read from the file.
func (r *layerReader) close() {
	f := r.file
	if f == nil {
		return
	}
	_ = f.Close() // Nothing was written.
	r.table.store.bufferBytes.Add(-f.chargedBytes)
	for i := range f.columns {
		f.columns[i] = fileColumn{loaded: f.columns[i].loaded}
	}
	f.File, f.arena, f.chargedBytes, r.file = nil, f.arena[:0], 0, nil
	openFilePool.Put(f)
}

// loadBlock returns the column at ordinal with valid data for the block at blockIndex. Blocks that it has returned before stay valid.
func (r *layerReader) loadBlock(ordinal, blockIndex int) (c loadedColumn, err error) {
	c, isResident := r.layer.columns[ordinal].getResident()
	if isResident {
		return c, nil
	}
	if err := r.open(); err != nil {
		return c, err
	}
	source := &r.file.columns[ordinal]
	if source.data == nil {
		source.data = r.allocate(c.size)
		source.loaded = vector.ResizeSlice(source.loaded, kernel.CountGroups(len(c.blocks)))
		clear(source.loaded)
	}
	if c.data = source.data; blockIndex >= len(c.blocks) || source.loaded.Contains(blockIndex) {
		return c, nil
	}
	if blockIndex > 1 && !source.isPrefetched && source.loaded.Contains(blockIndex-1) && source.loaded.Contains(blockIndex-2) {
		source.isPrefetched = true
		prefetchBlocks(r.file, c.column, blockIndex)
	}
	if err := r.readBlock(c, ordinal, blockIndex); err != nil {
		return c, fmt.Errorf("read block %d of column %d in %s: %w", blockIndex, ordinal, r.table.store.getPath(r.layer.file.number), err)
	}
	source.loaded.Add(blockIndex)
	return c, nil
}

// loadColumn is loadBlock for all blocks.
func (r *layerReader) loadColumn(ordinal int) (loadedColumn, error) {
	return r.loadBlocks(ordinal, 0, len(r.layer.columns[ordinal].blocks))
}

// loadBlocks is loadBlock for the blocks [start, end).
func (r *layerReader) loadBlocks(ordinal, start, end int) (c loadedColumn, err error) {
	for blockIndex := start; blockIndex < max(end, start+1) && err == nil; blockIndex++ {
		// A column that has become resident is complete, and one that is evicted afterwards would not be.
		if c, err = r.loadBlock(ordinal, blockIndex); !r.isFromFile(ordinal, c) {
			break
		}
	}
	return c, err
}

// hasBlock reports whether r has read one block of a column from the file.
func (r *layerReader) hasBlock(ordinal, blockIndex int) bool {
	return r.file != nil && r.file.columns[ordinal].data != nil && r.file.columns[ordinal].loaded.Contains(blockIndex)
}

// isFromFile reports whether the data of c, a result of loadBlock, is invalidated by close.
func (r *layerReader) isFromFile(ordinal int, c loadedColumn) bool {
	return r.file != nil && c.data != nil && r.file.columns[ordinal].data != nil && &r.file.columns[ordinal].data[0] == &c.data[0]
}

func (r *layerReader) allocate(size int) []byte {
	f := r.file
	if size > cap(f.arena)-len(f.arena) {
		f.arena = make([]byte, 0, int(f.chargedBytes)+size)
	}
	f.chargedBytes += int64(size)
	r.table.store.bufferBytes.Add(int64(size))
	start := len(f.arena)
	f.arena = f.arena[:start+size]
	return f.arena[start : start+size : start+size]
}

func (r *layerReader) readBlock(c loadedColumn, ordinal, blockIndex int) error {
	data, offset := c.getBlockData(blockIndex), c.getFileOffset(blockIndex)
	storedSize := int(c.getFileOffset(blockIndex+1) - offset)
	if storedSize == len(data) {
		return r.readExtent(data, offset, c.blocks[blockIndex].checksum)
	}
	var reference loadedColumn
	if c.prediction.Kind == predictFromColumn {
		if int(c.prediction.Reference) >= ordinal {
			return errInvalidColumn
		}
		var err error
		if reference, err = r.loadBlock(int(c.prediction.Reference), blockIndex); err != nil {
			return err
		}
	}
	z := &r.file.compressor
	z.fileData = vector.ResizeSlice(z.fileData, storedSize)
	if err := r.readExtent(z.fileData, offset, c.blocks[blockIndex].checksum); err != nil {
		return err
	}
	return z.decodeBlock(c, reference, blockIndex, r.layer.rowCount, z.fileData)
}

var errChecksumMismatch = errors.New("the data does not match its checksum")

func (r *layerReader) readExtent(data []byte, offset int64, checksum uint32) error {
	if len(data) == 0 {
		return nil
	}
	startTime := time.Now()
	if _, err := r.file.ReadAt(data, offset); err != nil {
		return err
	}
	r.hasWaited = r.hasWaited || time.Since(startTime) >= minDiskReadTime
	if computeChecksum(data) != checksum {
		return errChecksumMismatch
	}
	r.table.store.metrics.loadedBytes.Add(float64(len(data)))
	return nil
}

// isMostlyLoaded reports whether r has read at least half of the blocks of a column from the file.
func (r *layerReader) isMostlyLoaded(ordinal int) bool {
	if r.file == nil {
		return false
	}
	source := &r.file.columns[ordinal]
	return source.data != nil && 2*source.loaded.Count() >= len(r.layer.columns[ordinal].blocks)
}

// cacheColumns keeps the columns that are mostly loaded in memory, as far as they fit.
func (r *layerReader) cacheColumns() error {
	store := r.table.store
	for ordinal := 0; r.file != nil && ordinal < len(r.layer.columns); ordinal++ {
		if !r.isMostlyLoaded(ordinal) {
			continue
		}
		r.table.columns[ordinal].lastUse.refresh(store)
		// The reader is about to free its buffers.
		if !store.hasRoomFor(r.layer.columns[ordinal].size - int(r.file.chargedBytes)) {
			store.recordRefusal(&r.layer.columns[ordinal])
			continue
		}
		c, err := r.loadColumn(ordinal)
		if err != nil {
			return err
		}
		store.admitColumn(r.layer, c)
	}
	return nil
}
