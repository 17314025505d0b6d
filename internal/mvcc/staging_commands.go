package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
)

// stagingsRecordTS marks the record of a region's stagings, which is stored like a lock of the region's first key.
const stagingsRecordTS = 0

func (r *region) getStagingsKey() []byte {
	return lockKeyspace.appendKey(nil, r.Span.Start, stagingsRecordTS)
}

func (r *region) loadStagings(encoded []byte) error {
	var record protocol.StagingList
	err := record.UnmarshalVT(encoded)
	r.stagings.Store(newStagingList(record.Entries))
	return err
}

func (r *region) writeStagings(batch *pebble.Batch, list *stagingList) error {
	if len(list.entries) == 0 {
		return batch.Delete(r.getStagingsKey(), nil)
	}
	encoded, err := (&protocol.StagingList{Entries: list.entries}).MarshalVT()
	if err != nil {
		return err
	}
	return batch.Set(r.getStagingsKey(), encoded, nil)
}

// inheritStagings gives each of newRegions the stagings of all oldRegions.
func inheritStagings(batch *pebble.Batch, oldRegions, newRegions []*region) error {
	var merged *stagingList
	for _, old := range oldRegions {
		if list := old.stagings.Load(); len(list.listEntries()) > 0 {
			if err := batch.Delete(old.getStagingsKey(), nil); err != nil {
				return err
			}
			merged = cmp.Or(merged, list).merge(list)
		}
	}
	for i := 0; i < len(newRegions) && merged != nil; i++ {
		newRegions[i].stagings.Store(merged)
		if err := newRegions[i].writeStagings(batch, merged); err != nil {
			return err
		}
	}
	return nil
}

// getStagings returns the region's list as the commands so far have left it.
func (m *machine) getStagings() *stagingList { return cmp.Or(m.stagings, m.region.stagings.Load()) }

func (m *machine) setStagings(list *stagingList) error {
	m.stagings = list
	m.region.recentWrites.forgetThrough(m.index) // Earlier checks of prewrites have interpreted the versions by another list.
	return m.region.writeStagings(m.batch.Batch, list)
}

// checkStaging returns StatusOK if the staging of run, which may be nil, accepts rows.
func (m *machine) checkStaging(run *protocol.StagedRun) Status {
	if run == nil {
		return StatusOK
	}
	switch m.getStagings().find(run.StagingId).GetState() {
	case stagingCommitted:
		return StatusCommitted
	case stagingRolledBack:
		return StatusRolledBack
	default:
		return StatusOK
	}
}

// canBeStaged reports whether the mutations, which are not empty, are inserts with one read timestamp.
func (l MutationList) canBeStaged() bool {
	versionTS := l.Get(0).ReadTS
	for i := range l.Len() {
		if mutation := l.Get(i); mutation.Kind != KindPut || !mutation.MustNotExist || mutation.ReadTS != versionTS {
			return false
		}
	}
	return versionTS != 0
}

// stageRows writes the mutations of group, which have passed the checks of prewrite, as staged versions.
func (m *machine) stageRows(group *lockGroup, prewrite *protocol.Prewrite) (Result, error) {
	if !group.mutations.canBeStaged() {
		return Result{Status: StatusInvalid}, nil
	}
	versionTS := group.mutations.Get(0).ReadTS
	if err := m.addStaging(group, versionTS, prewrite.IsPartial); err != nil {
		return Result{}, err
	}
	if m.file.Content != nil && len(group.mutations.encoded) == len(prewrite.Mutations) {
		return Result{}, m.ingestStagedFile(m.file)
	}
	header := encodeStagedHeader(group.run)
	for i := range group.mutations.Len() {
		mutation := group.mutations.Get(i)
		m.recordWrite(mutation.Key)
		if err := m.writeVersion(Version{Key: mutation.Key, Value: mutation.Value, CommitTS: versionTS}, header); err != nil {
			return Result{}, err
		}
	}
	return Result{}, nil
}

// addStaging lists the staging of group, unless the region has it.
func (m *machine) addStaging(group *lockGroup, versionTS protocol.Timestamp, isSealed bool) error {
	if m.getStagings().find(group.run.StagingId) != nil {
		return nil
	}
	entry := &protocol.Staging{
		Id: group.run.StagingId, VersionTs: uint64(versionTS), ExpiryTs: group.expiryTS.Load(), HasChanges: group.run.VersionTs != 0,
		Transaction: Transaction{StartTS: group.StartTS, PrimaryKey: bytes.Clone(group.PrimaryKey)}.Ref(),
	}
	if isSealed {
		entry.State = stagingSealed
	}
	// Readers must know the entry before Pebble has its rows.
	m.region.stagings.Store(m.region.stagings.Load().with(entry))
	return m.setStagings(m.getStagings().with(entry))
}

func (m *machine) applyEndStaging(end *protocol.EndStaging) (Result, error) {
	list := m.getStagings()
	for _, id := range end.GetDiscardedIds() {
		// The entry also refuses a prewrite that is still in flight.
		list = list.with(&protocol.Staging{Id: id, State: stagingRolledBack})
		m.versionGarbageTS = getMinUnlessZero(m.versionGarbageTS, protocol.Timestamp(id))
	}
	for _, entry := range list.listPending() {
		if entry.State == stagingOpen && entry.Transaction.GetStartTs() == end.GetSealedStartTs() {
			list = list.withState(entry, stagingSealed, 0)
		}
	}
	if list == m.getStagings() {
		return Result{}, nil
	}
	return Result{}, m.setStagings(list)
}

// resolveStagings applies resolution to the pending stagings of its transaction.
func (m *machine) resolveStagings(resolution *protocol.Resolution) error {
	list, commitTS := m.getStagings(), protocol.Timestamp(resolution.GetCommitTs())
	var committed []*protocol.Staging
	for _, entry := range list.listPending() {
		switch {
		case entry.Transaction.GetStartTs() != resolution.GetStartTs() || resolution.GetIsOpen():
		case commitTS == 0:
			list = list.withState(entry, stagingRolledBack, 0)
			m.versionGarbageTS = getMinUnlessZero(m.versionGarbageTS, protocol.Timestamp(entry.Id))
		default:
			list, committed = list.withState(entry, stagingCommitted, commitTS), append(committed, entry)
		}
	}
	if list == m.getStagings() {
		return nil
	} else if err := m.reportCommittedStagings(committed, commitTS); err != nil {
		return err
	}
	return m.setStagings(list)
}

// reportCommittedStagings tells the Observer of the rows of entries, which are still pending in the region's list.
func (m *machine) reportCommittedStagings(entries []*protocol.Staging, commitTS protocol.Timestamp) (err error) {
	if slices.ContainsFunc(entries, (*protocol.Staging).GetHasChanges) {
		m.versionGarbageTS = getMinUnlessZero(m.versionGarbageTS, commitTS)
	}
	isReported := len(entries) == 0
	if !isReported && !slices.ContainsFunc(entries, isStagingOfInserts) {
		isReported, err = m.reportStagedChanges(entries, commitTS)
	}
	if !isReported {
		changes := m.getChanges()
		changes.InvalidSpans = append(changes.InvalidSpans, m.region.Span)
		changes.StagingCommit = StagingCommit{StartTS: protocol.Timestamp(entries[0].Transaction.GetStartTs()), CommitTS: commitTS}
	}
	return err
}

func (m *machine) forgetStagings(ids []uint64) error {
	if len(ids) == 0 {
		return nil
	}
	return m.setStagings(newStagingList(slices.DeleteFunc(slices.Clone(m.getStagings().listEntries()), func(entry *protocol.Staging) bool {
		return slices.Contains(ids, entry.Id)
	})))
}

// publishStagings calls observe, which passes the batch's changes to the Observer. A copy of the rows that is
// begun after that call has the committed stagings, and a reader that sees them before it uses no copy.
func (m *machine) publishStagings(observe func()) {
	if m.stagings == nil {
		observe()
		return
	}
	r := m.region
	r.stagings.Store(&stagingList{entries: m.stagings.entries, pending: m.stagings.pending, visibleTS: m.stagings.visibleTS, hasUnobservedRows: true})
	observe()
	r.mutex.Lock()
	r.stagings.Store(m.stagings)
	r.notifyWaitersLocked()
	r.mutex.Unlock()
	m.engine.stagingRegions.setMember(r, len(m.stagings.pending) > 0)
}

// checkStagedVersion reports whether a pending staging alone decides the mutation of a key whose newest version is stored.
// isOwn is set instead if the version is a row of the mutation's own transaction.
func (c *versionChecker) checkStagedVersion(stored []byte, mutation Mutation) (status Status, isDecided, isOwn bool) {
	switch entry := c.stagings.find(getStagingID(stored)); {
	case entry == nil || !isPending(entry):
		return StatusOK, false, false
	case c.group.run != nil && bytes.HasPrefix(stored[1:], encodeStagedHeader(c.group.run)[1:]):
		return StatusOK, true, false // The prewrite is a duplicate.
	case entry.HasChanges && c.group.run != nil && c.group.run.VersionTs == 0:
		return StatusRowLocked, true, false // The insert would lie below the change.
	case entry.Transaction.GetStartTs() == uint64(c.group.StartTS):
		return StatusOK, false, true
	case entry.HasChanges:
		return StatusRowLocked, true, false
	case mutation.Kind == KindIncrement:
		return StatusMissingRow, true, false
	case c.group.run != nil:
		return StatusRowLocked, true, false // Its gateway waits, because the other one may have failed.
	default:
		return StatusWriteConflict, true, false
	}
}

// listExpired returns the committed stagings that need no entry after the collection.
func (l *stagingList) listExpired(collection Collection) (ids []uint64) {
	history := protocol.History{SnapshotTimestamps: collection.SnapshotTimestamps}
	for _, entry := range l.listEntries() {
		// Below the horizon no region has a pending entry, which a merge could bring back.
		commitTS := protocol.Timestamp(entry.CommitTs)
		if entry.State == stagingCommitted && commitTS <= collection.OutcomeHorizon && !history.HasSnapshotIn(protocol.Timestamp(entry.VersionTs), commitTS) {
			ids = append(ids, entry.Id)
		}
	}
	return ids
}

// forgetRolledBack follows a collection of all versions under the list stagings. It returns the
// lowest safe point at which the rows of a rolled-back staging that it has kept are garbage.
func (c *collector) forgetRolledBack(stagings *stagingList, hasKeptDeletion bool) protocol.Timestamp {
	nextGarbageTS := protocol.MaxTimestamp
	for _, entry := range stagings.listEntries() {
		switch id := protocol.Timestamp(entry.Id); {
		case entry.State != stagingRolledBack:
		case id > c.SafePoint:
			nextGarbageTS = min(nextGarbageTS, id)
		case !hasKeptDeletion:
			c.command.ForgottenStagingIds = append(c.command.ForgottenStagingIds, entry.Id)
		}
	}
	return nextGarbageTS
}
