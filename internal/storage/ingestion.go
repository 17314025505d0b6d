package storage

import (
	"context"
	"errors"
	"fmt"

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

// NewFileWriter returns a writer of an sstable that the engine can ingest.
func (e *Engine) NewFileWriter(output objstorage.Writable) *sstable.Writer {
	return sstable.NewWriter(output, e.Options.MakeWriterOptions(len(e.Options.Levels)-1, e.TableFormat()))
}

// BuildFile returns the content of an sstable with the records that addRecords sets, in key order.
func (e *Engine) BuildFile(addRecords func(*sstable.Writer) error) ([]byte, error) {
	var content objstorage.MemObj
	writer := e.NewFileWriter(&content)
	err := errors.Join(addRecords(writer), writer.Close())
	return content.Data(), err
}

// VisitFile calls visit for each record of the sstable with content, in key order, until it fails.
func (e *Engine) VisitFile(content []byte, visit func(key, value []byte) error) (err error) {
	reader, err := sstable.NewMemReader(content, e.Options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for record := iterator.First(); record != nil && err == nil; record = iterator.Next() {
		var value []byte
		if value, _, err = record.Value(nil); err == nil {
			err = visit(record.K.UserKey, value)
		}
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}

// IngestFile commits batch, and then adds the records of the sstable with content. Both are durable when it returns.
// A crash that keeps the records also keeps batch and every earlier one. It may lose all later batches.
func (e *Engine) IngestFile(batch *pebble.Batch, content []byte) error {
	fs := e.Options.FS
	path := fs.PathJoin(e.Directory, ingestionDirectory, fmt.Sprintf("%d.sst", e.lastIngestionNumber.Add(1)))
	// Pebble syncs no empty batch.
	if err := errors.Join(batch.LogData(nil, nil), batch.Commit(pebble.Sync), writeFile(fs, path, content)); err != nil {
		return err
	}
	return e.Ingest(context.Background(), []string{path})
}

func writeFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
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
