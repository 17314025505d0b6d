package segment

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"tessel/internal/keys"
	"tessel/internal/storage"
)

const (
	// checkpointInterval is short enough that most journal records are deleted in the memtable.
	checkpointInterval = time.Second
	// A segment is not stored while it gains a version for each rowsPerUnstoredVersion rows between
	// checkpoints. Storing it for some seconds would cost more than building it after a restart.
	rowsPerUnstoredVersion = 16
)

// checkpointer brings the records in Pebble up to date with the segments in memory, and deletes the
// journal records that this makes redundant, in one batch. It belongs to one goroutine.
//
// The invariant: the stored layers, the stored log and then the journal hold every change that Pebble
// has in the segment's span. They may hold some twice, which is harmless because the journal
// repeats the most recent changes of a key in their order.
type checkpointer struct {
	store *Store
	// firstSequence is a lower bound of the sequences in the journal.
	firstSequence uint64
	tables        map[*Table]*storedTable
	// generations have ended, and may have files to delete. The oldest is first.
	generations []*fileGeneration

	batch *pebble.Batch
	// count numbers the checkpoints.
	count uint64
}

// storedTable is what Pebble holds of a table.
type storedTable struct {
	// entryCounts is the length of each column's shared dictionary.
	entryCounts []int
	segments    map[*Segment]*storedSegment
}

type storedSegment struct {
	versionCount, chunkCount int
	// lastCheckpoint is the last one that found the segment usable.
	lastCheckpoint uint64
}

func newStoredTable(t *Table) *storedTable {
	return &storedTable{entryCounts: make([]int, len(t.columns)), segments: map[*Segment]*storedSegment{}}
}

func (c *checkpointer) writeCheckpoint() (err error) {
	s, startTime := c.store, time.Now()
	c.count++
	c.batch = s.config.DB.NewBatch()
	defer func() { err = errors.Join(err, c.batch.Close()) }()
	// The changes before endSequence are in the logs, or have dropped their segments, before these are listed.
	endSequence, _ := s.journal.getBounds()
	obsoleteFiles := s.obsoleteFiles.takeAll()
	if err := c.deleteJournalPrefix(endSequence); err != nil {
		return err
	}
	closedTables := s.listClosedTables()
	if s.isCheckpointDue.Swap(false) || !c.batch.Empty() {
		if err := c.storeTables(endSequence); err != nil {
			return err
		}
		if err := c.batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		// The versions of a table must be journaled for as long as it has records.
		s.forgetTables(closedTables)
	}
	c.removeUnusedFiles(obsoleteFiles)
	c.firstSequence = endSequence
	s.metrics.checkpointSeconds.Add(time.Since(startTime).Seconds())
	return nil
}

func (c *checkpointer) deleteJournalPrefix(endSequence uint64) error {
	if endSequence == c.firstSequence {
		return nil
	}
	options := &pebble.IterOptions{LowerBound: appendJournalKey(nil, c.firstSequence), UpperBound: appendJournalKey(nil, endSequence)}
	// Each key is set once, so the deletion and the record cancel out when they meet.
	return storage.Scan(c.store.config.DB, options, func(key, _ []byte) error { return c.batch.SingleDelete(key, nil) })
}

func (c *checkpointer) storeTables(endSequence uint64) error {
	tables := c.store.listTables()
	// A table that is closed after this loop has no segments to list, or lists those that it had.
	for t := range c.tables {
		if t.isClosed.Load() {
			span := keys.PrefixSpan(t.makeKey())
			if err := c.batch.DeleteRange(span.Start, span.End, nil); err != nil {
				return err
			}
			delete(c.tables, t)
		}
	}
	for _, t := range tables {
		if t.firstSequence > endSequence {
			c.store.isCheckpointDue.Store(true)
		} else if err := c.storeTable(t); err != nil {
			return fmt.Errorf("store the column segments of table %d: %w", t.definition.ID, err)
		}
	}
	return nil
}

func (c *checkpointer) storeTable(t *Table) error {
	stored := c.tables[t]
	if stored == nil {
		if t.isClosed.Load() {
			return nil
		}
		definition, err := cbor.Marshal(t.definition)
		if err = errors.Join(err, c.batch.Set(t.makeKey(), definition, nil)); err != nil {
			return err
		}
		stored = newStoredTable(t)
		c.tables[t] = stored
	}
	var added []*Segment
	for _, s := range t.listSegments() {
		if s.isPlaceholder() || s.isTrimmed.Load() || s.log.isOverflowed.Load() {
			continue
		}
		if s.updateWriteRate() || !c.hasRoomForLog(s, stored.segments[s]) {
			c.store.isCheckpointDue.Store(true) // The writes may end.
			continue
		}
		if stored.segments[s] == nil {
			description, err := s.encodeDescription()
			if err = errors.Join(err, c.batch.Set(s.makeKey(), description, nil)); err != nil {
				return err
			}
			stored.segments[s], added = &storedSegment{}, append(added, s)
		}
		if err := c.storeLog(s, stored.segments[s]); err != nil {
			return err
		}
	}
	c.store.syncFiles(added)
	// The dictionaries are read last, so they have the codes of every listed segment.
	return errors.Join(c.deleteUnlistedSegments(stored), c.storeDictionaries(t, stored))
}

// updateWriteRate reports whether s has gained too many versions since the previous call to be worth storing.
func (s *Segment) updateWriteRate() (isTooHigh bool) {
	previousCount := s.log.checkpointedCount
	s.log.checkpointedCount = s.log.getVersions().count()
	return (s.log.checkpointedCount-previousCount)*rowsPerUnstoredVersion > s.estimateRebuildCost()
}

// hasRoomForLog reports whether the batch can take the versions of s that stored, which may be nil, lacks.
// A later checkpoint stores a segment that does not fit, after a rebuild if its log alone is too large.
func (c *checkpointer) hasRoomForLog(s *Segment, stored *storedSegment) bool {
	versions, firstIndex, sizeBytes := s.log.getVersions(), 0, 0
	if stored != nil {
		firstIndex = stored.versionCount
	}
	for i := firstIndex; i < versions.count(); i++ {
		version := versions.getVersion(i)
		sizeBytes += len(version.Key) + len(version.Value)
	}
	maxBatchBytes := int(max(c.store.config.MemoryLimit/segmentsPerLimit, minTargetSegmentBytes))
	if sizeBytes > maxBatchBytes {
		s.forceRebuild()
	}
	return sizeBytes <= maxRecordBytes || c.batch.Len()+sizeBytes <= maxBatchBytes
}

func (c *checkpointer) storeLog(s *Segment, stored *storedSegment) error {
	stored.lastCheckpoint = c.count
	versions := s.log.getVersions()
	var chunk []byte
	for stored.versionCount < versions.count() {
		for chunk = chunk[:0]; stored.versionCount < versions.count() && len(chunk) < maxRecordBytes; stored.versionCount++ {
			chunk = appendVersion(chunk, new(versions.getVersion(stored.versionCount)))
		}
		stored.chunkCount++
		if err := c.batch.Set(s.makeChunkKey(stored.chunkCount-1), chunk, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *checkpointer) deleteUnlistedSegments(table *storedTable) (err error) {
	for s, stored := range table.segments {
		if stored.lastCheckpoint != c.count {
			err = errors.Join(err, c.batch.Delete(s.makeKey(), nil))
			for index := range stored.chunkCount {
				err = errors.Join(err, c.batch.Delete(s.makeChunkKey(index), nil))
			}
			delete(table.segments, s)
		}
	}
	return err
}

func (c *checkpointer) storeDictionaries(t *Table, stored *storedTable) (err error) {
	for ordinal, entryCount := range stored.entryCounts {
		if entries := t.columns[ordinal].dictionary.getValues(); entries != nil && entries.Length > entryCount {
			err = errors.Join(err, c.batch.Set(t.makeDictionaryKey(ordinal, entryCount), encodeEntries(entries, entryCount), nil))
			stored.entryCounts[ordinal] = entries.Length
		}
	}
	return err
}
