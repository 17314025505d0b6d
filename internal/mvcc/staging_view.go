package mvcc

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// mayHaveRow reports whether the staging of entry may have written key.
func (e *Engine) mayHaveRow(entry *protocol.Staging, key keys.Key) bool {
	if entry.HasChanges {
		found, err := e.findPendingWrite(newStagingList([]*protocol.Staging{entry}), key, false)
		return found != nil || err != nil
	}
	_, closer, err := e.db.Get(versionKeyspace.appendKey(nil, key, protocol.Timestamp(entry.VersionTs)))
	if err == nil {
		err = closer.Close()
	}
	return !errors.Is(err, pebble.ErrNotFound)
}

// takeStagings gives the view its region's stagings, and counts the sealed ones as locks.
func (v *View) takeStagings() {
	v.stagings = v.region.stagings.Load()
	for _, entry := range v.stagings.listPending() {
		if entry.State == stagingSealed && protocol.Timestamp(entry.Transaction.GetStartTs()) <= v.ReadTS &&
			(!isPointSpan(v.Span) || v.snapshot.engine.mayHaveRow(entry, v.Span.Start)) {
			v.stagingLocks = append(v.stagingLocks, entry)
		}
	}
}

// lacksStaging reports whether the view's snapshot may have rows of a staging that was added after takeStagings.
func (v *View) lacksStaging() bool { return !v.IsRejected && v.region.stagings.Load() != v.stagings }

// CountOpenStagingsAsLocks makes the view's locks include the stagings that cannot have committed. Garbage collection must end those too.
func (v *View) CountOpenStagingsAsLocks() {
	v.stagingLocks = slices.DeleteFunc(slices.Clone(v.stagings.listPending()), func(entry *protocol.Staging) bool {
		return protocol.Timestamp(entry.Transaction.GetStartTs()) > v.ReadTS
	})
}

// FindStagingCommitAfter returns the lowest commit_ts above afterTS among the stagings of the view's region, or 0.
func (v *View) FindStagingCommitAfter(afterTS protocol.Timestamp) (lowestTS protocol.Timestamp) {
	for _, entry := range v.stagings.listEntries() {
		if commitTS := protocol.Timestamp(entry.CommitTs); commitTS > afterTS {
			lowestTS = getMinUnlessZero(lowestTS, commitTS)
		}
	}
	return lowestTS
}

// ShowOwnStagings adds the rows of the stagings with the ascending ids to the view. It returns false if one was rolled back.
func (v *View) ShowOwnStagings(ids []uint64) bool {
	for _, entry := range v.stagings.listEntries() {
		if _, isOwn := slices.BinarySearch(ids, entry.Id); isOwn && entry.State == stagingRolledBack {
			return false
		} else if isOwn {
			v.showStaging(entry, ownCommitTS)
		}
	}
	return true
}

// VisitStagedVersions passes visit the newest version of each key that the stagings with the ascending ids have written, in key order
// and without a CommitTS, until it returns false. The version is valid only during the call.
func (v *View) VisitStagedVersions(ids []uint64, visit func(*Version) bool) error {
	minVersionTS := protocol.MaxTimestamp
	for _, id := range ids {
		if entry := v.stagings.find(id); entry != nil {
			minVersionTS = min(minVersionTS, protocol.Timestamp(entry.VersionTs))
		}
	}
	if minVersionTS == protocol.MaxTimestamp {
		return nil
	}
	iterator, err := v.snapshot.newIterator(newIterOptionsBetween(v.Span, max(minVersionTS, 1)-1, protocol.MaxTimestamp))
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return errors.Join(err, iterator.Close())
		} else if !isStaged(stored) && !isStagedChange(stored) || !slices.Contains(ids, getStagingID(stored)) {
			isValid = iterator.Next()
			continue
		}
		version := Version{IsDeleted: isDeletion(stored)}
		version.Key, _ = decodeStorageKey(iterator.Key())
		_, version.Value = decodeVersion(stored)
		isValid = visit(&version) && iterator.NextPrefix()
	}
	return iterator.Close()
}

func (v *View) showCommittedStagings(outcomes map[protocol.Timestamp]Outcome) {
	for _, entry := range v.stagingLocks {
		if commitTS := outcomes[protocol.Timestamp(entry.Transaction.GetStartTs())].CommitTS; commitTS != 0 && commitTS <= v.ReadTS {
			v.showStaging(entry, commitTS)
		}
	}
}

func (v *View) showStaging(entry *protocol.Staging, commitTS protocol.Timestamp) {
	hasOwnChanges := v.stagings.hasOwnChanges || entry.HasChanges && commitTS == ownCommitTS
	v.stagings = v.stagings.withState(entry, stagingCommitted, commitTS)
	v.stagings.hasUnobservedRows, v.stagings.hasOwnChanges = true, hasOwnChanges
}

// HasUnobservedRows reports whether the view has rows that are neither patches nor known to the engine's Observer.
func (v *View) HasUnobservedRows() bool { return v.stagings != nil && v.stagings.hasUnobservedRows }

// appendStagingBlockers appends the sealed stagings that may have written one of mutations.
func (e *Engine) appendStagingBlockers(blockers []Blocker, stagings *stagingList, mutations MutationList) []Blocker {
	for _, entry := range stagings.listPending() {
		for i := 0; i < mutations.Len() && entry.State == stagingSealed; i++ {
			if key := mutations.GetKey(i); e.mayHaveRow(entry, key) {
				blockers = append(blockers, Blocker{Transaction: NewTransaction(entry.Transaction), Key: key})
			}
		}
	}
	return blockers
}

// visitPendingStagings calls visit for each region's open and sealed stagings.
func (e *Engine) visitPendingStagings(visit func(protocol.RegionID, *protocol.Staging)) {
	for _, candidate := range e.stagingRegions.list() {
		for _, entry := range candidate.stagings.Load().listPending() {
			visit(candidate.RegionID, entry)
		}
	}
}
