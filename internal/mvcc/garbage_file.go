package mvcc

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"tessel/internal/protocol"
)

// The tombstones of many deleted rows travel through the log as an sstable, which each replica ingests. Through the memtable, each
// flush would take a few thousand of each region down the levels, and compactions would rewrite the same files many times.
//
// An ingestion can be durable without its command's applied index, as in staging_file.go. So an earlier command raises the
// region's safe point, and the repeated command deletes nothing else.
const (
	// A collector gathers up to maxGatheredKeyBytes of storage keys.
	maxGatheredKeyBytes = 8 << 20
	// It does so only while there is a deleted row among each maxKeysPerDeletedRow. Hot rows keep to small commands.
	maxKeysPerDeletedRow = 8
	// minFileRowCount pays for the syncs of an ingestion, which delay the region's other commands.
	minFileRowCount = 4096
)

// proposeDeletions proposes c.command, and divides it if it has too many keys.
func (c *collector) proposeDeletions() (err error) {
	storageKeys, usesFile := c.command.StorageKeys, c.deletedRowCount >= minFileRowCount && c.engine.Files != nil
	proposeKeys := func(storageKeys [][]byte) error {
		return c.proposeCommand(&protocol.Collect{StorageKeys: storageKeys}, len(storageKeys))
	}
	if usesFile {
		c.command.StorageKeys = nil
		if c.command.DeletionFile, err = c.buildDeletionFile(storageKeys); err == nil {
			err = proposeKeys(nil)
		}
	}
	for ; !usesFile && len(storageKeys) > maxCollectKeyCount && err == nil; c.command.StorageKeys = storageKeys {
		err, storageKeys = proposeKeys(storageKeys[:maxCollectKeyCount]), storageKeys[maxCollectKeyCount:]
	}
	if err != nil {
		return err
	}
	return c.proposeCommand(&c.command, len(storageKeys))
}

func (c *collector) buildDeletionFile(storageKeys [][]byte) ([]byte, error) {
	slices.SortFunc(storageKeys, compareStorageKeys)
	return c.engine.Files.BuildFile(func(writer *sstable.Writer) (err error) {
		for i := 0; i < len(storageKeys) && err == nil; i++ {
			err = writer.Delete(storageKeys[i])
		}
		return err
	})
}

// ingestDeletionFile applies the DeletionFile of collect, unless it has a key outside the region's versions or precedes its safe point.
func (m *machine) ingestDeletionFile(collect *protocol.Collect) (isValid bool, err error) {
	records, err := m.engine.Files.OpenFile(collect.DeletionFile)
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
	batch := m.engine.db.NewBatch()
	return true, errors.Join(m.engine.Files.IngestFile(batch, collect.DeletionFile), batch.Close())
}
