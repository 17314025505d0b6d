package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A staging of changes has the puts and deletions of a large statement, on keys that may have rows. It differs from one of inserts:
//
//   - Each run has its own timestamp, which the oracle has issued after the rows were read. So it lies above their versions.
//   - A read skips a change that it may not see, and finds the older version. Garbage collection keeps that one.
//   - A pending change refuses all other writers of its key, so the statement can release the row's lock.
//
// A transaction stages no inserts after changes, because they would lie below those.

// These start a staged change, which continues like a staged insert.
const kindStagedPut, kindStagedDelete = 5, 6

// These bound the versions that a region visits, and those that it copies, to report the changes of a committed staging one by one.
const maxVisitedRecordCount, maxObservedVersionCount, maxObservedBytes = 1 << 15, 1 << 11, 1 << 20

func isStagedChange(stored []byte) bool { return stored[0]&storedKindMask >= kindStagedPut }

// isHidden reports whether a read at readTS skips the version stored at versionTS.
func (l *stagingList) isHidden(stored []byte, versionTS, readTS protocol.Timestamp) bool {
	if isStagedChange(stored) {
		if entry := l.find(getStagingID(stored)); entry != nil {
			return entry.State != stagingCommitted || protocol.Timestamp(entry.CommitTs) > readTS
		}
	}
	return versionTS > readTS
}

// findChangeEntry returns the entry of stored if that is a staged change whose staging is listed, or else nil.
func (l *stagingList) findChangeEntry(stored []byte) *protocol.Staging {
	if !isStagedChange(stored) {
		return nil
	}
	return l.find(getStagingID(stored))
}

// isDiscardedChange reports whether stored is a change that will never commit.
func (l *stagingList) isDiscardedChange(stored []byte) bool {
	return l.findChangeEntry(stored).GetState() == stagingRolledBack
}

// skipDiscardedChanges moves iterator past the changes of key that will never commit, and reports whether it is then on a version of key.
func (l *stagingList) skipDiscardedChanges(iterator *pebble.Iterator, key keys.Key) bool {
	for len(l.listEntries()) > 0 {
		if stored, err := iterator.ValueAndErr(); err != nil || !l.isDiscardedChange(stored) {
			break // The caller reads the value again.
		}
		if !iterator.Next() {
			return false
		} else if nextKey, _ := decodeStorageKey(iterator.Key()); !bytes.Equal(nextKey, key) {
			return false
		}
	}
	return true
}

// stageChanges writes the mutations of group, which have passed the checks of a prewrite, as staged changes.
func (m *machine) stageChanges(group *lockGroup) (Result, error) {
	versionTS := protocol.Timestamp(group.run.VersionTs)
	for i := range group.mutations.Len() {
		if mutation := group.mutations.Get(i); mutation.Kind > KindDelete || mutation.ReadTS == 0 || mutation.ReadTS >= versionTS {
			return Result{Status: StatusInvalid}, nil
		}
	}
	// An unwritten increment would put its version back into the caches.
	if err := errors.Join(m.writeResolvedLocks(), m.addStaging(group, protocol.Timestamp(group.run.StagingId), false)); err != nil {
		return Result{}, err
	}
	m.garbageCount += group.mutations.Len()
	header := encodeStagedHeader(group.run)
	for i := range group.mutations.Len() {
		mutation := group.mutations.Get(i)
		if header[0] = kindStagedPut | mutation.EarlierRemoval.encode(); mutation.Kind == KindDelete {
			header[0] = kindStagedDelete
		}
		m.recordWrite(mutation.Key)
		m.cacheNewestVersion(mutation.Key, storedVersion{})
		m.region.locks.incrementedRows.setNewest(mutation.Key, storedVersion{})
		if err := m.writeVersion(Version{Key: mutation.Key, Value: mutation.Value, CommitTS: versionTS}, header); err != nil {
			return Result{}, err
		}
	}
	return Result{}, nil
}

// reportStagedChanges passes the versions of entries, which are the ascending stagings of changes that commit at commitTS, to the Observer.
// It reports nothing, and returns false, if they are too many or if a key has a newer version.
func (m *machine) reportStagedChanges(entries []*protocol.Staging, commitTS protocol.Timestamp) (isReported bool, err error) {
	if err := m.writeResolvedLocks(); err != nil {
		return false, err
	}
	firstTS := protocol.Timestamp(entries[0].Id)
	iterator, err := m.batch.NewIter(newIterOptionsBetween(m.region.Span, firstTS, protocol.MaxTimestamp))
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var versions []Version
	var otherKey keys.Key // The last key with a version of another transaction.
	var sizeBytes int
	for recordCount, isValid := 0, iterator.First(); isValid; recordCount++ {
		key, versionTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil || recordCount == maxVisitedRecordCount || len(versions) > maxObservedVersionCount || sizeBytes > maxObservedBytes {
			return false, err
		}
		switch entry := m.getStagings().findChangeEntry(stored); {
		case versionTS < firstTS:
			isValid = iterator.NextPrefix()
		case entry.GetState() == stagingRolledBack:
			isValid = iterator.Next()
		case !slices.Contains(entries, entry):
			otherKey = append(otherKey[:0], key...)
			isValid = iterator.Next()
		case bytes.Equal(key, otherKey):
			return false, nil
		default:
			_, row := decodeVersion(stored)
			versions = append(versions, Version{Key: bytes.Clone(key), Value: bytes.Clone(row), CommitTS: commitTS, IsDeleted: isDeletion(stored)})
			sizeBytes, isValid = sizeBytes+len(key)+len(row), iterator.NextPrefix()
		}
	}
	for _, version := range versions {
		m.reportVersion(version)
	}
	return true, nil
}

// MayDiscardSegments reports whether the commit of the stagings with the ascending ids will probably
// be reported to the Observer as an invalid span, because the view's span has too many recent versions.
func (v *View) MayDiscardSegments(ids []uint64) (isLarge bool, err error) {
	entries := slices.DeleteFunc(slices.Clone(v.stagings.listPending()), func(entry *protocol.Staging) bool { return !slices.Contains(ids, entry.Id) })
	if len(entries) == 0 || slices.ContainsFunc(entries, isStagingOfInserts) {
		return len(entries) > 0, nil
	}
	iterator, err := v.snapshot.newIterator(newIterOptionsBetween(v.Span, protocol.Timestamp(entries[0].Id), protocol.MaxTimestamp))
	if err != nil {
		return false, err
	}
	recordCount, versionCount, sizeBytes := 0, 0, 0
	for isValid := iterator.First(); isValid && !isLarge; isValid = iterator.Next() {
		if stored, err := iterator.ValueAndErr(); err == nil && slices.Contains(entries, v.stagings.findChangeEntry(stored)) {
			versionCount, sizeBytes = versionCount+1, sizeBytes+len(iterator.Key())+len(stored)
		}
		// Other writers go on until the commit.
		recordCount++
		isLarge = recordCount > maxVisitedRecordCount/2 || versionCount > maxObservedVersionCount || sizeBytes > maxObservedBytes
	}
	return isLarge, iterator.Close()
}

func isStagingOfInserts(entry *protocol.Staging) bool { return !entry.HasChanges }

// findPendingWrite returns the entry of the newest pending change of key that iterator has, or nil. With includesInserts,
// the insert of an open staging counts too. A sealed one is about to end, and may have no lock to wait for.
func (l *stagingList) findPendingWrite(iterator *pebble.Iterator, key keys.Key, includesInserts bool) (*protocol.Staging, error) {
	minTS := protocol.MaxTimestamp
	for _, entry := range l.listPending() {
		if minTS = min(minTS, protocol.Timestamp(entry.Id)); includesInserts && !entry.HasChanges {
			minTS = min(minTS, protocol.Timestamp(entry.VersionTs))
		}
	}
	for isValid := iterator.SeekPrefixGE(versionKeyspace.appendKey(nil, key, protocol.MaxTimestamp)); isValid; isValid = iterator.Next() {
		stored, err := iterator.ValueAndErr()
		if _, versionTS := decodeStorageKey(iterator.Key()); err != nil || versionTS < minTS {
			return nil, err
		} else if isStagedChange(stored) || includesInserts && isStaged(stored) {
			if entry := l.find(getStagingID(stored)); entry != nil && isPending(entry) && (entry.HasChanges || entry.State == stagingOpen) {
				return entry, nil
			}
		}
	}
	return nil, iterator.Error()
}

func (l *stagingList) hasPendingWrites(includesInserts bool) bool {
	return slices.ContainsFunc(l.listPending(), func(entry *protocol.Staging) bool {
		return entry.HasChanges || includesInserts && entry.State == stagingOpen
	})
}

// findPendingWrite is that of stagings, in the current state of Pebble.
func (e *Engine) findPendingWrite(stagings *stagingList, key keys.Key, includesInserts bool) (entry *protocol.Staging, err error) {
	if !stagings.hasPendingWrites(includesInserts) {
		return nil, nil
	}
	iterator, err := e.db.NewIter(versionKeyspace.newIterOptions(keys.PointSpan(key)))
	if err != nil {
		return nil, err
	}
	entry, err = stagings.findPendingWrite(iterator, key, includesInserts)
	return entry, errors.Join(err, iterator.Close())
}

// FindStagedWriter returns the ID of the pending staging that has changed key, or with includesInserts inserted it.
// It is 0 if there is none or if it is among ownIDs.
func (e *Engine) FindStagedWriter(regionID protocol.RegionID, key keys.Key, ownIDs []uint64, includesInserts bool) (stagingID uint64, err error) {
	owner := e.getRegion(regionID)
	if owner == nil {
		return 0, nil
	}
	entry, err := e.findPendingWrite(owner.stagings.Load(), key, includesInserts)
	if slices.Contains(ownIDs, entry.GetId()) {
		return 0, err
	}
	return entry.GetId(), err
}

// HasStagedWriter reports whether the view's only key has a pending change, or with includesInserts an insert, that the view does not show.
func (v *View) HasStagedWriter(includesInserts bool) (bool, error) {
	if !v.stagings.hasPendingWrites(includesInserts) {
		return false, nil
	}
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return false, err
	}
	entry, err := v.stagings.findPendingWrite(iterator, v.Span.Start, includesInserts)
	return entry != nil, errors.Join(err, iterator.Close())
}
