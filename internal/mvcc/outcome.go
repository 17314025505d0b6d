package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"tessel/internal/protocol"
)

// MaxResolveBytes is the charged size of the lock groups that one command resolves, unless its first is larger.
// It bounds how long a large transaction delays the region's other commands and its read barriers.
const MaxResolveBytes = 512 << 10

// A transaction's primary lock is present only while it has no closed outcome record: the record is closed
// together with the lock's resolution, and a prewrite of the primary key is refused after it.

func (m *machine) applyCommit(commit *protocol.Commit, commitTS protocol.Timestamp) (Result, error) {
	transaction, members := NewTransaction(commit.GetTransaction()), MemberSet(commit.GetMembers())
	if commitTS <= transaction.StartTS || members != "" && !transaction.isBatch() {
		return Result{Status: StatusInvalid}, nil
	}
	return m.decideOutcome(transaction, func(recorded Outcome, primary *lockGroup) Outcome {
		if primary == nil {
			return recorded.Close(0)
		}
		if commit.GetMaxCommitTs() != 0 && uint64(commitTS) > commit.GetMaxCommitTs() {
			return recorded
		}
		if recorded.Excluded = recorded.Excluded.Unite(MemberSet(commit.GetExcludedMembers())); members == "" {
			return recorded.Close(commitTS)
		}
		if !recorded.Decisions.Contains(members) { // Otherwise the command is a duplicate.
			recorded.Decisions = recorded.Decisions.Append(commitTS, members)
		}
		return recorded
	})
}

func (m *machine) applyRollback(rollback *protocol.Rollback) (Result, error) {
	return m.decideOutcome(NewTransaction(rollback.GetTransaction()), func(recorded Outcome, primary *lockGroup) Outcome {
		if primary != nil && primary.outlasts(rollback) {
			return recorded
		}
		return recorded.Close(0)
	})
}

// outlasts reports whether the rollback is conditional on an expiry that the primary lock has not reached.
func (g *lockGroup) outlasts(rollback *protocol.Rollback) bool {
	return rollback.GetCurrentTs() != 0 && g.expiryTS.Load() > rollback.GetCurrentTs()
}

// decideOutcome returns the transaction's recorded outcome. Unless that is closed, it first records the one that
// decide returns for it and for the primary lock, which may be nil. It then resolves the transaction's locks in
// the region, up to MaxResolveBytes.
func (m *machine) decideOutcome(transaction Transaction, decide func(recorded Outcome, primary *lockGroup) Outcome) (Result, error) {
	if !m.region.Span.ContainsKey(transaction.PrimaryKey) {
		return Result{Status: StatusInvalid}, nil
	}
	primary := m.region.locks.findPrimaryGroup(transaction)
	outcome := Outcome{Status: StatusPending}
	if primary == nil || transaction.isBatch() {
		result, err := readOutcome(m.batch, transaction)
		if outcome = result.GetOutcome(); err != nil {
			return Result{}, err
		}
	}
	if recorded := outcome; !recorded.IsDecided() {
		switch {
		case transaction.StartTS > m.batch.Attributes.GCSafePoint:
			outcome = decide(recorded, primary)
		case recorded.HasCommit():
			outcome = recorded.Close(0) // StatusBelowSafePoint would have the committed members rolled back.
		default:
			// The record may have been collected, so none may be written in its stead.
			return Result{Status: StatusBelowSafePoint}, nil
		}
		if outcome == recorded {
			return newResult(outcome), nil
		} else if err := m.writeOutcome(transaction, outcome); err != nil {
			return Result{}, err
		}
	}
	if primary != nil {
		if err := m.resolveGroup(primary, outcome); err != nil {
			return Result{}, err
		}
	}
	_, err := m.applyResolve(&protocol.Resolve{Resolutions: []*protocol.Resolution{outcome.NewResolution(transaction.StartTS)}})
	return newResult(outcome), err
}

func (m *machine) writeOutcome(transaction Transaction, outcome Outcome) error {
	m.recordTransaction(transaction.StartTS)
	m.outcomeGarbageTS = getMinUnlessZero(m.outcomeGarbageTS, max(transaction.StartTS, outcome.getLastCommitTS()))
	m.keyBuffer = outcomeKeyspace.appendKey(m.keyBuffer[:0], transaction.PrimaryKey, transaction.StartTS)
	return m.batch.Set(m.keyBuffer, outcome.encodeRecord(), nil)
}

func (m *machine) applyExtendLock(extension *protocol.ExtendLock) (Result, error) {
	primary := m.region.locks.findPrimaryGroup(NewTransaction(extension.GetTransaction()))
	if primary == nil || primary.expiryTS.Load() >= extension.GetExpiryTs() {
		return Result{}, nil
	}
	primary.expiryTS.Store(extension.GetExpiryTs())
	return Result{}, primary.writeExpiry(m.batch.Batch)
}

// applyResolve resolves the groups that lock one of resolve.Keys, or all groups if it is empty.
func (m *machine) applyResolve(resolve *protocol.Resolve) (Result, error) {
	resolvedBytes := 0
	for _, resolution := range resolve.GetResolutions() {
		if err := m.resolveStagings(resolution); err != nil {
			return Result{}, err
		}
		groups, outcome := m.region.locks.findGroups(protocol.Timestamp(resolution.GetStartTs())), DecodeResolution(resolution)
		if len(groups) > 1 {
			// Replicas hold the groups in different orders, but must stop at the same one.
			groups = slices.SortedFunc(slices.Values(groups), func(a, b *lockGroup) int {
				return bytes.Compare(a.mutations.GetKey(0), b.mutations.GetKey(0))
			})
		}
		for _, group := range groups {
			isLocked := func(key []byte) bool { return group.mutations.containsKey(key) }
			if group.isResolved.Load() || len(resolve.GetKeys()) > 0 && !slices.ContainsFunc(resolve.GetKeys(), isLocked) || !outcome.releasesLock(group.getFullRun()) {
				continue
			}
			groupBytes := group.mutations.estimateChargedSize()
			if resolvedBytes > 0 && resolvedBytes+groupBytes > MaxResolveBytes {
				return Result{Status: StatusIncomplete}, nil
			}
			if err := m.resolveGroup(group, outcome); err != nil {
				return Result{}, err
			}
			resolvedBytes += groupBytes
		}
	}
	return Result{}, nil
}

// resolveGroup turns the locks of the group's committed members into versions, keeps those of its undecided ones, and drops the others.
func (m *machine) resolveGroup(group *lockGroup, outcome Outcome) (err error) {
	if !outcome.releasesLock(group.getFullRun()) {
		return nil
	}
	group.isResolved.Store(true)
	m.resolvedGroups = append(m.resolvedGroups, group)
	if group.hasRecord {
		m.keyBuffer = group.appendStorageKey(m.keyBuffer[:0])
		if err := m.batch.Delete(m.keyBuffer, nil); err != nil {
			return err
		}
	}
	if !outcome.IsDecided() {
		m.addRemainder(group, outcome.selectUndecided(group))
	}
	if !outcome.HasCommit() {
		return nil
	}
	m.recordTransaction(group.StartTS)
	var buffer [1]committedLock
	for i := 0; i < group.mutations.Len() && err == nil; i++ {
		var commits []committedLock
		commits, err = outcome.appendCommits(buffer[:0], group.mutations.Get(i), group.StartTS, protocol.MaxTimestamp)
		for j := 0; j < len(commits) && err == nil; j++ {
			err = m.addCommit(&commits[j])
		}
	}
	m.unwrittenBytes += group.mutations.estimateChargedSize()
	return err
}

// addRemainder keeps the locks of a resolved group that are in remaining, which may be empty.
func (m *machine) addRemainder(resolved *lockGroup, remaining MutationList) {
	if remaining.Len() == 0 {
		return
	}
	remainder := resolved.withMutations(remaining)
	remainder.generation, remainder.isHidden, remainder.absentKeyBits = resolved.generation+1, true, resolved.absentKeyBits
	remainder.resolutionTime.Store(resolved.resolutionTime.Load())
	remainder.claimedRevision.Store(resolved.claimedRevision.Load())
	m.remainders = append(m.remainders, remainder)
	m.addGroup(remainder)
}

// addCommit queues the version of a committed lock for writeResolvedLocks.
func (m *machine) addCommit(lock *committedLock) error {
	m.recordWrite(lock.Key)
	if !lock.MustNotExist || lock.Kind == KindDelete {
		m.versionGarbageTS = getMinUnlessZero(m.versionGarbageTS, lock.commitTS)
		m.garbageCount++
	}
	if lock.Kind == KindIncrement {
		m.increments = append(m.increments, *lock)
		m.hasUncachedIncrement = m.hasUncachedIncrement || m.region.locks.incrementedRows.getNewest(lock.Key).stored == nil
		return nil
	}
	if row := m.region.locks.incrementedRows[string(lock.Key)]; row != nil {
		// The row's unwritten increments precede this version, and must not be added to it.
		if err := m.writeResolvedLocks(); err != nil {
			return err
		}
		row.newest = storedVersion{}
	}
	m.reportVersion(Version{
		Key: lock.Key, Value: lock.Value, CommitTS: lock.commitTS, IsDeleted: lock.Kind == KindDelete,
		isInsert: lock.MustNotExist && lock.Kind == KindPut, earlierRemoval: lock.EarlierRemoval,
	})
	m.unwrittenCount++
	return nil
}

// writeResolvedLocks writes the versions of the resolutions since its last call. The keys of different
// transactions interleave, and the skiplists of a batch and a memtable are several times faster in key order.
func (m *machine) writeResolvedLocks() error {
	m.unwrittenBytes, m.hasUncachedIncrement = 0, false
	if m.unwrittenCount > 0 {
		versions := m.report.Versions[len(m.report.Versions)-m.unwrittenCount:]
		m.unwrittenCount = 0
		slices.SortFunc(versions, func(a, b Version) int { return bytes.Compare(a.Key, b.Key) })
		for _, version := range versions {
			kind := KindPut
			if version.IsDeleted {
				kind = KindDelete
			}
			m.cacheNewestVersion(version.Key, storedVersion{})
			if err := m.writeVersion(version, []byte{byte(kind) | version.earlierRemoval.encode()}); err != nil {
				return err
			}
		}
	}
	return m.writeIncrements()
}

func (m *machine) reportVersion(version Version) {
	changes := m.getChanges()
	changes.Versions = append(changes.Versions, version)
}

// writeVersion stores the version's row behind header.
func (m *machine) writeVersion(version Version, header []byte) error {
	m.versionCount++
	if filter := m.region.checks.filter.Load(); filter != nil {
		filter.add(hashKey(version.Key))
	}
	m.keyBuffer = versionKeyspace.appendKey(m.keyBuffer[:0], version.Key, version.CommitTS)
	operation := m.batch.SetDeferred(len(m.keyBuffer), len(header)+len(version.Value))
	copy(operation.Key, m.keyBuffer)
	copy(operation.Value[copy(operation.Value, header):], version.Value)
	m.batch.Attributes.SizeBytes += getVersionSize(operation.Key, operation.Value)
	return operation.Finish()
}

// getMinUnlessZero returns the lower of a and b, where an a of 0 means none.
func getMinUnlessZero(a, b protocol.Timestamp) protocol.Timestamp { return min(cmp.Or(a, b), b) }
