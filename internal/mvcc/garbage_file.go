package mvcc

import (
	"cmp"
	"errors"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// The tombstones of many deleted rows travel through the log as an sstable, which each replica ingests. Through the memtable, each
// flush would take a few thousand of each region down the levels, and compactions would rewrite the same files many times.
//
// An ingestion can be durable without its command's applied index, as in staging_file.go. So an earlier command raises the
// region's safe point, and the repeated command deletes nothing else.
const (
	// maxDeletionFileBytes holds about 400,000 tombstones. The compaction of a much smaller file would rewrite more than its own key range.
	maxDeletionFileBytes = 4 << 20
	// A collector gathers keys for a file only while there is a deleted row among each maxKeysPerDeletedRow. Hot rows keep to small commands.
	maxKeysPerDeletedRow = 8
	// minFileRowCount pays for the syncs of an ingestion, which delay the region's other commands.
	minFileRowCount = 4096
)

// deletionFile is the tombstones of the next command, once it has enough deleted rows. The zero value has none.
type deletionFile struct {
	builder     *storage.FileBuilder
	recordCount int
}

// isCommandFull reports whether c.command has as many keys as it may gather.
func (c *collector) isCommandFull() bool {
	if c.file.builder != nil {
		return len(c.command.StorageKeys) >= maxCollectKeyCount
	}
	return len(c.command.StorageKeys) >= max(maxCollectKeyCount, maxKeysPerDeletedRow*c.deletedRowCount) || c.keyBytes >= maxDeletionFileBytes
}

// moveKeysToFile follows the last key of a row, because the keys of one row are not deleted in their order.
func (c *collector) moveKeysToFile() error {
	files := c.engine.Files
	if files == nil || len(c.command.StorageKeys) == 0 || c.deletedRowCount < cmp.Or(files.Hooks.MinDeletionFileRowCount, minFileRowCount) {
		return nil
	} else if c.file.builder == nil {
		c.file.builder = files.NewFileBuilder()
	}
	slices.SortFunc(c.command.StorageKeys, compareStorageKeys)
	for _, storageKey := range c.command.StorageKeys {
		if err := c.file.builder.Delete(storageKey); err != nil {
			return err
		}
	}
	c.file.recordCount, c.command.StorageKeys, c.keyBytes = c.file.recordCount+len(c.command.StorageKeys), c.command.StorageKeys[:0], 0
	// The engine's files are smaller on a small disk, where the compaction of this one must fit in the reserve.
	if int64(c.file.builder.Raw().EstimatedSize()) < min(maxDeletionFileBytes, files.Options.TargetFileSizes[0]) {
		return nil
	}
	return c.flush()
}

// takeFile returns the content of c.file, or nil.
func (c *collector) takeFile() (content []byte, recordCount int, err error) {
	file := c.file
	if c.file = (deletionFile{}); file.builder != nil {
		content, err = file.builder.Finish()
	}
	return content, file.recordCount, err
}

// proposeDeletions proposes the keys of c.command in parts, and then its rest with c.file. They belong to different rows.
func (c *collector) proposeDeletions() error {
	content, fileRecordCount, err := c.takeFile()
	storageKeys := c.command.StorageKeys
	// With a file, even an empty part is needed for its safe point.
	for needsPart := content != nil; err == nil && (needsPart || len(storageKeys) > maxCollectKeyCount); needsPart = content != nil && len(storageKeys) > 0 {
		part := storageKeys[:min(len(storageKeys), maxCollectKeyCount)]
		err, storageKeys = c.proposeCommand(&protocol.Collect{StorageKeys: part}, len(part)), storageKeys[len(part):]
	}
	if err != nil {
		return err
	}
	c.command.StorageKeys, c.command.DeletionFile = storageKeys, content
	return c.proposeCommand(&c.command, len(storageKeys)+fileRecordCount)
}

// ingestDeletionFile applies the file of collect, unless it has a key outside the region's versions or precedes its safe point.
func (m *machine) ingestDeletionFile(collect *protocol.Collect) (isValid bool, err error) {
	records, err := m.engine.Files.OpenFile(m.file.Content)
	if err != nil {
		return false, err
	}
	bounds := versionKeyspace.encodeSpan(m.region.Span)
	firstKey, _ := records.First()
	isValid = firstKey != nil && compareStorageKeys(firstKey, bounds.Start) >= 0
	lastKey, _ := records.Last()
	isValid = isValid && compareStorageKeys(lastKey, bounds.End) < 0 && protocol.Timestamp(collect.SafePoint) <= m.batch.Attributes.GCSafePoint
	if err := records.Close(); err != nil || !isValid {
		return false, err
	}
	m.engine.DeletionFileCount.Add(1)
	batch := m.engine.db.NewBatch()
	return true, errors.Join(m.engine.Files.IngestFile(batch, m.file), batch.Close())
}
