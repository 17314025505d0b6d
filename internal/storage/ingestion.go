package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ingestionDirectory holds a file from its creation until Pebble has linked it. Open empties it.
const ingestionDirectory = "ingestion"

func (e *Engine) resetIngestionDirectory() error {
	fs := e.Options.FS
	path := fs.PathJoin(e.Directory, ingestionDirectory)
	return errors.Join(fs.RemoveAll(path), fs.MkdirAll(path, 0o755))
}

// CreateFile creates a file whose writes reach the disk in small steps, so that its sync does not delay that of the log.
func CreateFile(fs vfs.FS, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	const writebackBytes = 512 << 10
	file, err := fs.Create(path, category)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

// NewFileWriter returns a writer of an sstable that the engine can ingest. It has the options of the last level but one:
// those of the last would mark point tombstones as obsolete, so that iterators skip them until a compaction.
func (e *Engine) NewFileWriter(output objstorage.Writable) *sstable.Writer {
	return sstable.NewWriter(output, e.Options.MakeWriterOptions(len(e.Options.Levels)-2, e.TableFormat()))
}

// FileBuilder writes an sstable in memory. The prefixes of the keys that it sets must differ, so that each value is beside its key.
type FileBuilder struct {
	*sstable.Writer
	content objstorage.MemObj
}

// NewFileBuilder returns a builder that needs Finish.
func (e *Engine) NewFileBuilder() *FileBuilder {
	builder := new(FileBuilder)
	builder.Writer = e.NewFileWriter(&builder.content)
	return builder
}

// Finish returns the content of the sstable.
func (b *FileBuilder) Finish() ([]byte, error) {
	err := b.Close()
	return b.content.Data(), err
}

// FileReader reads the records of an sstable. A method that moves it returns a nil key at the end, and after an
// error, which Close returns. Keys and values are valid until the next call.
type FileReader struct {
	reader     *sstable.Reader
	iterator   sstable.Iterator
	properties sstable.Properties
	err        error
}

// OpenFile returns a reader of the result of a FileBuilder.
func (e *Engine) OpenFile(content []byte) (*FileReader, error) {
	reader, err := sstable.NewMemReader(content, e.Options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	return newFileReader(reader)
}

// openPath returns a reader of the sstable at path.
func (e *Engine) openPath(ctx context.Context, path string) (*FileReader, error) {
	file, err := e.Options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, e.Options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return newFileReader(reader)
}

// newFileReader closes reader if it fails.
func newFileReader(reader *sstable.Reader) (_ *FileReader, err error) {
	r := &FileReader{reader: reader}
	if r.properties, err = r.reader.ReadPropertiesBlock(context.Background(), nil); err == nil {
		r.iterator, err = r.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	}
	if err != nil {
		return nil, errors.Join(err, r.reader.Close())
	}
	return r, nil
}

// Count returns the number of records.
func (r *FileReader) Count() int { return int(r.properties.NumEntries) }

// GetSizeBytes returns the uncompressed size of the keys and values.
func (r *FileReader) GetSizeBytes() int64 {
	const keyTrailerBytes = 8
	return int64(r.properties.RawKeySize - keyTrailerBytes*r.properties.NumEntries + r.properties.RawValueSize)
}

// First moves to the first record.
func (r *FileReader) First() (key, value []byte) {
	if record := r.iterator.First(); record != nil {
		return record.K.UserKey, record.InPlaceValue()
	}
	return r.recordEnd()
}

// Last moves to the last record.
func (r *FileReader) Last() (key, value []byte) {
	if record := r.iterator.Last(); record != nil {
		return record.K.UserKey, record.InPlaceValue()
	}
	return r.recordEnd()
}

// Next moves to the next record.
func (r *FileReader) Next() (key, value []byte) {
	if record := r.iterator.Next(); record != nil {
		return record.K.UserKey, record.InPlaceValue()
	}
	return r.recordEnd()
}

// SeekGE moves to the first record at or after target.
func (r *FileReader) SeekGE(target []byte) (key, value []byte) {
	if record := r.iterator.SeekGE(target, 0); record != nil {
		return record.K.UserKey, record.InPlaceValue()
	}
	return r.recordEnd()
}

func (r *FileReader) recordEnd() (key, value []byte) {
	r.err = errors.Join(r.err, r.iterator.Error())
	return nil, nil
}

// Close releases the reader, and returns its errors.
func (r *FileReader) Close() error { return errors.Join(r.err, r.iterator.Close(), r.reader.Close()) }

// DurableFile is the content of an sstable, and the path of a synced file with it. Path may be empty, or name a file that has been removed.
type DurableFile struct {
	Content []byte
	Path    string
}

// IngestFile commits batch, and then adds the records of file. Both are durable when it returns.
// A crash that keeps the records also keeps batch and every earlier one. It may lose all later batches.
func (e *Engine) IngestFile(batch *pebble.Batch, file DurableFile) (err error) {
	fs := e.Options.FS
	path := fs.PathJoin(e.Directory, ingestionDirectory, fmt.Sprintf("%d.sst", e.lastIngestionNumber.Add(1)))
	if file.Path == "" || fs.Link(file.Path, path) != nil {
		err = WriteFile(fs, path, file.Content, vfs.WriteCategoryUnspecified)
	}
	// Pebble syncs no empty batch.
	if err := errors.Join(err, batch.LogData(nil, nil), batch.Commit(pebble.Sync)); err != nil {
		return err
	}
	return e.Ingest(context.Background(), []string{path})
}

// Ingest is pebble.DB.Ingest for files of point keys, and does not make other writers wait for a flush.
//
// Pebble queues files that overlap a memtable behind that. If its queue has stopMemTableCount elements, it flushes instead,
// and commits no batch meanwhile. Earlier ingestions count, and so do the small memtables with which an engine starts.
func (e *Engine) Ingest(ctx context.Context, paths []string) error {
	bounds, err := e.readFileBounds(ctx, paths)
	if err != nil {
		return err
	}
	if e.overlapsMemTables(bounds) {
		if err := e.queuedIngestion.Acquire(ctx); err != nil {
			return err
		}
		defer e.queuedIngestion.Release()
		// The current memtable may fill before the ingestion.
		if e.Metrics().MemTable.Count+1 >= stopMemTableCount {
			if err := e.Flush(); err != nil {
				return err
			}
		}
	}
	return e.DB.Ingest(ctx, paths)
}

// readFileBounds returns sorted, disjoint ranges that cover the sstables at paths.
func (e *Engine) readFileBounds(ctx context.Context, paths []string) (bounds []pebble.KeyRange, err error) {
	comparer := e.Options.Comparer
	for _, path := range paths {
		records, err := e.openPath(ctx, path)
		if err != nil {
			return nil, err
		}
		// The methods of records also read the value, which a snapshot's file may not have beside its key.
		if first := records.iterator.First(); first != nil {
			startKey := slices.Clone(first.K.UserKey)
			if last := records.iterator.Last(); last != nil {
				bounds = append(bounds, pebble.KeyRange{Start: startKey, End: comparer.ImmediateSuccessor(nil, comparer.Split.Prefix(last.K.UserKey))})
			}
		}
		if err := records.Close(); err != nil {
			return nil, err
		}
	}
	return mergeRanges(bounds, comparer.Compare), nil
}

// mergeRanges sorts ranges, and joins those that overlap, as those of two files with versions of one row do.
func mergeRanges(ranges []pebble.KeyRange, compare func(a, b []byte) int) (merged []pebble.KeyRange) {
	slices.SortFunc(ranges, func(a, b pebble.KeyRange) int { return compare(a.Start, b.Start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || compare(merged[last].End, next.Start) < 0 {
			merged = append(merged, next)
		} else if compare(merged[last].End, next.End) < 0 {
			merged[last].End = next.End
		}
	}
	return merged
}

// overlapsMemTables reports whether an element of Pebble's queue of memtables may have a key in bounds.
func (e *Engine) overlapsMemTables(bounds []pebble.KeyRange) bool {
	snapshot := e.NewEventuallyFileOnlySnapshot(bounds)
	ctx, cancel := context.WithCancel(context.Background())
	cancel() // A snapshot without such keys needs no wait, and any other returns the error of ctx.
	return errors.Join(snapshot.WaitForFileOnlySnapshot(ctx, 0), snapshot.Close()) != nil
}

// WriteFile creates and syncs a file with content.
func WriteFile(fs vfs.FS, path string, content []byte, category vfs.DiskWriteCategory) error {
	file, err := CreateFile(fs, path, category)
	if err != nil {
		return err
	}
	// A vfs.File may modify the buffer of a write.
	buffer := make([]byte, min(len(content), 256<<10))
	for len(content) > 0 && err == nil {
		length := copy(buffer, content)
		_, err = file.Write(buffer[:length])
		content = content[length:]
	}
	return errors.Join(err, file.Sync(), file.Close())
}
