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

// A transaction's primary lock is present only while it has no outcome record: the record is written
// together with the lock's resolution, and a prewrite of the primary key is refused after it.

func (m *machine) applyCommit(commit *protocol.Commit, commitTS protocol.Timestamp) (Result, error) {
	transaction := NewTransaction(commit.GetTransaction())
	if commitTS <= transaction.StartTS {
		return Result{Status: StatusInvalid}, nil
	}
	return m.decideOutcome(transaction, func(primary *lockGroup) Result {
		if primary == nil {
			return Result{Status: StatusRolledBack}
		}
		if commit.GetMaxCommitTs() != 0 && uint64(commitTS) > commit.GetMaxCommitTs() {
			return Result{Status: StatusPending}
		}
		return newResult(NewOutcome(commitTS, MemberSet(commit.GetExcludedMembers())))
	})
}

func (m *machine) applyRollback(rollback *protocol.Rollback) (Result, error) {
	return m.decideOutcome(NewTransaction(rollback.GetTransaction()), func(primary *lockGroup) Result {
		if primary != nil && primary.outlasts(rollback) {
			return Result{Status: StatusPending}
		}
		return Result{Status: StatusRolledBack}
	})
}

// outlasts reports whether the rollback is conditional on an expiry that the primary lock has not reached.
func (g *lockGroup) outlasts(rollback *protocol.Rollback) bool {
	return rollback.GetCurrentTs() != 0 && g.expiryTS.Load() > rollback.GetCurrentTs()
}

// decideOutcome returns the transaction's recorded outcome. If there is none, it records the one that
// decide returns for the primary lock, which may be nil. It then resolves the transaction's locks in
// the region, up to MaxResolveBytes.
func (m *machine) decideOutcome(transaction Transaction, decide func(primary *lockGroup) Result) (Result, error) {
	if !m.region.Span.ContainsKey(transaction.PrimaryKey) {
		return Result{Status: StatusInvalid}, nil
	}
	primary := m.region.locks.findPrimaryGroup(transaction)
	outcome := Result{Status: StatusPending}
	var err error
	if primary == nil {
		if outcome, err = readOutcome(m.batch, transaction); err != nil {
			return Result{}, err
		}
	}
	if outcome.Status == StatusPending {
		// The record may have been collected, so none may be written in its stead.
		if transaction.StartTS <= m.batch.Attributes.GCSafePoint {
			return Result{Status: StatusBelowSafePoint}, nil
		}
		if outcome = decide(primary); outcome.Status == StatusPending {
			return outcome, nil
		}
		if err := m.writeOutcome(transaction, outcome.GetOutcome()); err != nil {
			return Result{}, err
		}
	}
	if primary != nil {
		if err := m.resolveGroup(primary, outcome.GetOutcome()); err != nil {
			return Result{}, err
		}
	}
	_, err = m.applyResolve(&protocol.Resolve{Resolutions: []*protocol.Resolution{outcome.GetOutcome().NewResolution(transaction.StartTS)}})
	return outcome, err
}

func (m *machine) writeOutcome(transaction Transaction, outcome Outcome) error {
	m.recordTransaction(transaction.StartTS)
	m.outcomeGarbageTS = getMinUnlessZero(m.outcomeGarbageTS, max(transaction.StartTS, outcome.CommitTS))
	m.keyBuffer = outcomeKeyspace.appendKey(m.keyBuffer[:0], transaction.PrimaryKey, transaction.StartTS)
	return m.batch.Set(m.keyBuffer, append(encodeTimestamp(outcome.CommitTS), outcome.Excluded...), nil)
}

func (m *machine) applyExtendLock(extension *protocol.ExtendLock) (Result, error) {
	primary := m.region.locks.findPrimaryGroup(NewTransaction(extension.GetTransaction()))
	if primary == nil || primary.expiryTS.Load() >= extension.GetExpiryTs() {
		return Result{}, nil
	}
	primary.expiryTS.Store(extension.GetExpiryTs())
	return Result{}, primary.writeRecord(m.batch.Batch)
}

// applyResolve resolves the groups that lock one of resolve.Keys, or all groups if it is empty.
func (m *machine) applyResolve(resolve *protocol.Resolve) (Result, error) {
	resolvedBytes := 0
	for _, resolution := range resolve.GetResolutions() {
		if err := m.resolveStagings(resolution); err != nil {
			return Result{}, err
		}
		groups := m.region.locks.findGroups(protocol.Timestamp(resolution.GetStartTs()))
		if len(groups) > 1 {
			// Replicas hold the groups in different orders, but must stop at the same one.
			groups = slices.SortedFunc(slices.Values(groups), func(a, b *lockGroup) int {
				return bytes.Compare(a.mutations.GetKey(0), b.mutations.GetKey(0))
			})
		}
		for _, group := range groups {
			isLocked := func(key []byte) bool { return group.mutations.containsKey(key) }
			if group.isResolved.Load() || len(resolve.GetKeys()) > 0 && !slices.ContainsFunc(resolve.GetKeys(), isLocked) {
				continue
			}
			groupBytes := group.mutations.estimateChargedSize()
			if resolvedBytes > 0 && resolvedBytes+groupBytes > MaxResolveBytes {
				return Result{Status: StatusIncomplete}, nil
			}
			if err := m.resolveGroup(group, DecodeResolution(resolution)); err != nil {
				return Result{}, err
			}
			resolvedBytes += groupBytes
		}
	}
	return Result{}, nil
}

// resolveGroup turns the locks of the group's committed members into versions, and drops the others.
func (m *machine) resolveGroup(group *lockGroup, outcome Outcome) error {
	commitTS := outcome.CommitTS
	group.isResolved.Store(true)
	m.resolvedGroups = append(m.resolvedGroups, group)
	if group.hasRecord {
		m.keyBuffer = group.appendStorageKey(m.keyBuffer[:0])
		if err := m.batch.Delete(m.keyBuffer, nil); err != nil {
			return err
		}
	}
	if commitTS == 0 {
		return nil
	}
	m.recordTransaction(group.StartTS)
	for i := range group.mutations.Len() {
		mutation := group.mutations.Get(i)
		if hasEffect, err := mutation.exclude(outcome.Excluded); err != nil {
			return err
		} else if !hasEffect {
			continue
		}
		m.recordWrite(mutation.Key)
		if !mutation.MustNotExist || mutation.Kind == KindDelete {
			m.versionGarbageTS = getMinUnlessZero(m.versionGarbageTS, commitTS)
		}
		if mutation.Kind == KindIncrement {
			m.increments = append(m.increments, committedLock{mutation, group.StartTS, commitTS})
			m.hasUncachedIncrement = m.hasUncachedIncrement || m.region.locks.incrementedRows.getNewest(mutation.Key).stored == nil
			continue
		}
		if row := m.region.locks.incrementedRows[string(mutation.Key)]; row != nil {
			// The row's unwritten increments precede this version, and must not be added to it.
			if err := m.writeResolvedLocks(); err != nil {
				return err
			}
			row.newest = storedVersion{}
		}
		m.reportVersion(Version{Key: mutation.Key, Value: mutation.Value, CommitTS: commitTS, IsDeleted: mutation.Kind == KindDelete})
		m.unwrittenCount++
	}
	m.unwrittenBytes += group.mutations.estimateChargedSize()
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
			if err := m.writeVersion(version, []byte{byte(kind)}); err != nil {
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
