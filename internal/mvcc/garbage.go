package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	// maxCollectKeyCount bounds the deletions of one Collect command.
	maxCollectKeyCount = 2048
	// A region is measured again while more than 1/uncertainSizeDivisor of its bytes are above the safe point. Those
	// writes so bound the cost of the scans.
	uncertainSizeDivisor = 8
	// maxMeasuredDropBytes is the size up to which a region is scanned for the exact size of its dropped rows.
	maxMeasuredDropBytes = 1 << 20
	// recordsPerIterator is the number of records after which a collection pauses at the next row key.
	recordsPerIterator = 4096
)

var errPauseDue = errors.New("the iterator has visited recordsPerIterator records")

// minimum is the lowest value that was reported since the last reset.
type minimum[T ~uint64] struct{ value atomic.Uint64 }

type minTimestamp = minimum[protocol.Timestamp]

func (m *minimum[T]) get() T { return T(m.value.Load()) }

func (m *minimum[T]) reset() { m.value.Store(uint64(protocol.MaxTimestamp)) }

func (m *minimum[T]) lowerTo(value T) {
	for current := m.value.Load(); uint64(value) < current && !m.value.CompareAndSwap(current, uint64(value)); {
		current = m.value.Load()
	}
}

func (m *minimum[T]) lowerToUnlessZero(value T) {
	if value != 0 {
		m.lowerTo(value)
	}
}

// Collection describes one round of garbage collection.
type Collection struct {
	// SafePoint and all later timestamps stay readable. No lock at or below it may be left.
	SafePoint protocol.Timestamp
	// SnapshotTimestamps is ascending. These stay readable too.
	SnapshotTimestamps []uint64
	// DroppedSnapshotCount grows whenever a timestamp leaves SnapshotTimestamps.
	DroppedSnapshotCount uint64
	// OutcomeHorizon is a safe point at or below which the whole cluster has no lock of a committed transaction.
	OutcomeHorizon protocol.Timestamp
	DroppedSpans   []keys.Span
	// SizeBytes, if not 0, is the region's size attribute at the start. A split only estimates it, so a scan of
	// the versions corrects it.
	SizeBytes int64
	// IsUrgent collects even the sparse garbage of a large region.
	IsUrgent bool
	// Pause, if not nil, may delay the collection, or end it with an error. It receives the work since its last call.
	Pause func(CollectionWork) error
}

// CollectionWork counts the operations of a collection.
type CollectionWork struct {
	VisitedRecordCount, DeletedRecordCount, CommandCount int
}

// collector turns the garbage of one region into Collect commands.
type collector struct {
	Collection
	engine  *Engine
	region  *region
	propose func(*protocol.Collect) error
	command protocol.Collect
	file    deletionFile
	// keyBytes is the size of the keys in command, and deletedRowCount the number of deletions among the versions in it and in file.
	keyBytes, deletedRowCount int
	// stagings is the region's list that matches the open iterator.
	stagings *stagingList
	// work is what the next call of Pause receives.
	work CollectionWork
}

// MayHaveGarbage reports whether CollectGarbage would read any record of the region.
func (e *Engine) MayHaveGarbage(id protocol.RegionID, collection Collection) bool {
	r := e.getRegion(id)
	return r != nil && (r.hasDueVersions(collection) || r.outcomeGarbageTS.get() <= collection.OutcomeHorizon ||
		r.retainingDropCount.get() < collection.DroppedSnapshotCount || slices.ContainsFunc(collection.DroppedSpans, r.Span.Overlaps) ||
		len(r.stagings.Load().listExpired(collection)) > 0)
}

// CollectGarbage finds the garbage of a region and passes it to propose, in commands that must be
// applied in order. It reads and proposes nothing for a region that has no garbage.
func (e *Engine) CollectGarbage(id protocol.RegionID, collection Collection, propose func(*protocol.Collect) error) error {
	c := collector{Collection: collection, engine: e, region: e.getRegion(id), propose: propose}
	if c.region == nil {
		return nil
	}
	if c.region.retainingDropCount.get() < c.DroppedSnapshotCount {
		c.region.versionGarbageTS.lowerTo(0)
		c.region.retainingDropCount.reset()
	}
	c.command.ForgottenStagingIds = c.region.stagings.Load().listExpired(collection)
	err := c.collectDroppedSpans()
	if err == nil && c.region.hasDueVersions(collection) {
		err = c.collectIfDue(&c.region.versionGarbageTS, c.SafePoint, c.collectVersions)
	}
	if err == nil {
		err = c.collectIfDue(&c.region.outcomeGarbageTS, c.OutcomeHorizon, c.collectOutcomes)
	}
	return err
}

// collectIfDue runs collect, which returns the lowest timestamp at which a record that it kept
// becomes garbage, unless garbageTS shows that nothing is garbage at limit.
func (c *collector) collectIfDue(garbageTS *minTimestamp, limit protocol.Timestamp, collect func() (protocol.Timestamp, error)) error {
	previous := garbageTS.get()
	if previous > limit {
		return nil
	}
	garbageTS.reset()
	next, err := collect()
	if err == nil {
		err = c.flush()
	}
	if err != nil {
		_, _, _ = c.takeFile() // The next pass finds those records again.
		next = previous
	}
	garbageTS.lowerTo(next)
	// The regions that a concurrent split or merge created may have inherited the reset value.
	if c.region.isRetired.Load() {
		for _, successor := range c.engine.listRegions() {
			if successor.Span.Overlaps(c.region.Span) {
				successor.outcomeGarbageTS.lowerTo(0)
			}
		}
	}
	return err
}

func (c *collector) deleteRecord(storageKey []byte, freedBytes int64) error {
	c.command.StorageKeys = append(c.command.StorageKeys, bytes.Clone(storageKey))
	c.command.FreedBytes += freedBytes
	if c.keyBytes += len(storageKey); !c.isCommandFull() {
		return nil
	}
	return c.flush()
}

func (c *collector) flush() error {
	if len(c.command.StorageKeys) == 0 && c.file.builder == nil && len(c.command.DroppedSpans) == 0 && c.command.FreedBytes == 0 && len(c.command.ForgottenStagingIds) == 0 {
		return nil
	}
	err := c.proposeDeletions()
	c.command.Reset()
	c.keyBytes, c.deletedRowCount = 0, 0
	return err
}

// proposeCommand proposes a command that deletes recordCount records.
func (c *collector) proposeCommand(command *protocol.Collect, recordCount int) error {
	command.SafePoint, command.SnapshotTimestamps = uint64(c.SafePoint), c.SnapshotTimestamps
	if err := c.propose(command); err != nil {
		return err
	}
	c.work.DeletedRecordCount, c.work.CommandCount = recordCount, 1
	return c.reportWork()
}

func (c *collector) reportWork() error {
	work := c.work
	if c.work = (CollectionWork{}); c.Pause == nil {
		return nil
	}
	return c.Pause(work)
}

// visitRegion visits the region's records in one keyspace. An iterator pins memtables and files, so it is
// closed for a pause. All records of a row key come from one iterator, and so from one state of Pebble.
func (c *collector) visitRegion(space keyspace, visit func(storageKey, value []byte) error) error {
	for rest := c.region.Span; !rest.IsEmpty(); {
		var lastKey keys.Key
		recordCount, resumeKey := 0, rest.End
		c.stagings = c.region.stagings.Load()
		err := visitRecords(c.engine.db, space, rest, func(storageKey, value []byte) error {
			// A change whose staging is not in the list would count as committed.
			if recordCount == 0 && c.region.stagings.Load() != c.stagings {
				resumeKey = rest.Start
				return errPauseDue
			}
			if key, _ := decodeStorageKey(storageKey); recordCount == recordsPerIterator-1 {
				lastKey = bytes.Clone(key)
			} else if recordCount >= recordsPerIterator && !bytes.Equal(key, lastKey) {
				resumeKey = bytes.Clone(key)
				return errPauseDue
			}
			recordCount++
			c.work.VisitedRecordCount++
			return visit(storageKey, value)
		})
		if err != nil && !errors.Is(err, errPauseDue) {
			return err
		}
		if err := c.reportWork(); err != nil {
			return err
		}
		rest.Start = resumeKey
	}
	return nil
}

func (c *collector) collectDroppedSpans() error {
	for _, dropped := range c.DroppedSpans {
		if dropped = dropped.Intersect(c.region.Span); dropped.IsEmpty() {
			continue
		}
		sizeBytes, err := c.measureDroppedSpan(dropped)
		if err != nil {
			return err
		}
		if sizeBytes > 0 {
			c.command.DroppedSpans = append(c.command.DroppedSpans, protocol.NewSpan(dropped))
			c.command.FreedBytes += sizeBytes
			c.SizeBytes = 0
		}
	}
	return c.flush()
}

// measureDroppedSpan returns 0 if the span has no version. It reads only the first one of a large region that is dropped whole.
func (c *collector) measureDroppedSpan(dropped keys.Span) (sizeBytes int64, err error) {
	if c.SizeBytes <= maxMeasuredDropBytes {
		return c.engine.MeasureSpan(dropped)
	}
	for _, kept := range keys.NewSpanSet(c.region.Span).Subtract(keys.NewSpanSet(dropped)).Spans() {
		if key, err := c.engine.FindFirstKey(kept); key != nil || err != nil {
			sizeBytes, measureErr := c.engine.MeasureSpan(dropped)
			return sizeBytes, errors.Join(err, measureErr)
		}
	}
	if key, err := c.engine.FindFirstKey(dropped); key == nil {
		return 0, err
	}
	return c.SizeBytes, nil
}

type deletedRecord struct {
	storageKey []byte
	sizeBytes  int64
}

// collectVersions deletes, for each key, the versions behind the newest one at or below the safe point, except those
// that are visible in a named snapshot. A visible deletion at or below the safe point is garbage too if no older row
// stays. It is deleted last, so that no crash or failure uncovers an older row.
func (c *collector) collectVersions() (protocol.Timestamp, error) {
	nextGarbageTS, history := protocol.MaxTimestamp, protocol.History{SnapshotTimestamps: c.SnapshotTimestamps}
	var currentKey []byte
	var deletions []deletedRecord
	var newerCommitTS protocol.Timestamp // Of the previous version of currentKey, or 0.
	// These bound the size at the start. A version above the safe point may have been written since.
	var minSizeBytes, maxSizeBytes int64
	var maxCommitTS protocol.Timestamp
	density, keptCount := &c.region.density, int64(0)
	density.keptCount.Store(0) // It stays 0 if the pass fails.
	density.garbageCount.Store(0)
	stagings, hasKeptDeletion := c.region.stagings.Load(), false
	finishKey := func() (err error) {
		c.deletedRowCount += len(deletions)
		for i := 0; i < len(deletions) && err == nil; i++ {
			err = c.deleteRecord(deletions[i].storageKey, deletions[i].sizeBytes)
		}
		if deletions = deletions[:0]; err != nil {
			return err
		}
		return c.moveKeysToFile()
	}
	err := c.visitRegion(versionKeyspace, func(storageKey, stored []byte) (err error) {
		key, commitTS := decodeStorageKey(storageKey)
		sizeBytes := getVersionSize(storageKey, stored)
		if maxSizeBytes += sizeBytes; commitTS <= c.SafePoint {
			minSizeBytes += sizeBytes
		}
		// The size attribute does not go below 0, so it must grow before the deletions that would take it there.
		if maxCommitTS = max(maxCommitTS, commitTS); c.SizeBytes != 0 && c.SizeBytes < minSizeBytes {
			c.command.FreedBytes -= minSizeBytes - c.SizeBytes
			c.SizeBytes = minSizeBytes
		}
		if !bytes.Equal(key, currentKey) {
			currentKey, newerCommitTS, err = append(currentKey[:0], key...), 0, finishKey()
		}
		if entry := c.stagings.findChangeEntry(stored); entry.GetState() == stagingCommitted {
			commitTS = protocol.Timestamp(entry.CommitTs)
		} else if entry.GetState() == stagingRolledBack {
			return errors.Join(err, c.deleteRecord(storageKey, sizeBytes))
		} else if entry != nil {
			density.garbageCount.Add(1)
			// A merge can make a committed change pending again, below a later deletion. Its resolution starts another pass.
			hasKeptDeletion, deletions = hasKeptDeletion || len(deletions) > 0, deletions[:0]
			return err // A pending change hides nothing yet.
		}
		// A version is garbage once the next newer one is visible, and a deletion once it is visible itself.
		garbageTS := newerCommitTS
		isShadowed := newerCommitTS != 0 && newerCommitTS <= c.SafePoint
		isInSnapshot := isShadowed && history.HasSnapshotIn(commitTS, newerCommitTS)
		isDeleted := isDeletion(stored) || stagings.isRolledBack(stored)
		if newerCommitTS = commitTS; isDeleted {
			garbageTS = commitTS
		}
		switch {
		case isInSnapshot && !isDeleted:
			hasKeptDeletion = hasKeptDeletion || len(deletions) > 0
			deletions = deletions[:0] // They hide this row from later reads.
			c.region.retainingDropCount.lowerTo(c.DroppedSnapshotCount)
		case isShadowed && !isInSnapshot:
			err = errors.Join(err, c.deleteRecord(storageKey, getVersionSize(storageKey, stored)))
		case garbageTS > c.SafePoint:
			if nextGarbageTS = min(nextGarbageTS, garbageTS); !isDeleted {
				density.garbageCount.Add(1)
			}
		case garbageTS != 0:
			deletions = append(deletions, deletedRecord{bytes.Clone(storageKey), sizeBytes})
		default:
			keptCount++
		}
		return err
	})
	if err == nil {
		err = finishKey()
		nextGarbageTS = min(nextGarbageTS, c.forgetRolledBack(stagings, hasKeptDeletion))
	}
	c.command.FreedBytes += max(c.SizeBytes-maxSizeBytes, 0)
	if maxSizeBytes-minSizeBytes > maxSizeBytes/uncertainSizeDivisor {
		nextGarbageTS = min(nextGarbageTS, maxCommitTS)
	} else if err == nil {
		density.keptCount.Store(keptCount)
	}
	return nextGarbageTS, err
}

func (c *collector) collectOutcomes() (protocol.Timestamp, error) {
	nextGarbageTS := protocol.MaxTimestamp
	err := c.visitRegion(outcomeKeyspace, func(storageKey, value []byte) error {
		_, startTS := decodeStorageKey(storageKey)
		garbageTS := max(startTS, decodeOutcomeRecord(value).getLastCommitTS())
		if garbageTS <= c.OutcomeHorizon {
			return c.deleteRecord(storageKey, 0)
		}
		nextGarbageTS = min(nextGarbageTS, garbageTS)
		return nil
	})
	return nextGarbageTS, err
}

func (m *machine) applyCollect(collect *protocol.Collect) (Result, error) {
	if !m.containsGarbage(collect) {
		return Result{Status: StatusInvalid}, nil
	}
	if m.file.Content != nil {
		if isValid, err := m.ingestDeletionFile(collect); !isValid || err != nil {
			return Result{Status: StatusInvalid}, err
		}
	}
	attributes := &m.batch.Attributes
	attributes.RestrictHistory(protocol.History{SafePoint: protocol.Timestamp(collect.GetSafePoint()), SnapshotTimestamps: collect.GetSnapshotTimestamps()})
	attributes.SizeBytes = max(attributes.SizeBytes-collect.GetFreedBytes(), 0)
	for _, storageKey := range collect.GetStorageKeys() {
		if err := m.batch.Delete(storageKey, nil); err != nil {
			return Result{}, err
		}
	}
	for _, dropped := range protocol.KeySpans(collect.GetDroppedSpans()) {
		m.region.recentWrites.forgetThrough(m.index) // Earlier checks of prewrites saw the deleted rows.
		m.region.locks.incrementedRows.forgetVersions()
		m.region.checks.cacheID.Store(0)
		changes := m.getChanges()
		changes.InvalidSpans = append(changes.InvalidSpans, dropped)
		bounds := versionKeyspace.encodeSpan(dropped)
		if err := m.batch.DeleteRange(bounds.Start, bounds.End, nil); err != nil {
			return Result{}, err
		}
	}
	return Result{}, m.forgetStagings(collect.GetForgottenStagingIds())
}

// containsGarbage reports whether everything that collect deletes belongs to the region.
func (m *machine) containsGarbage(collect *protocol.Collect) bool {
	for _, storageKey := range collect.GetStorageKeys() {
		if getPrefixLength(storageKey) == len(storageKey) || keyspace(storageKey[0]) == lockKeyspace {
			return false
		}
		if key, _ := decodeStorageKey(storageKey); !m.region.Span.ContainsKey(key) {
			return false
		}
	}
	for _, dropped := range protocol.KeySpans(collect.GetDroppedSpans()) {
		if dropped.IsEmpty() || !m.region.Span.Contains(dropped) {
			return false
		}
	}
	return true
}
