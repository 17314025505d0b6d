package mvcc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tessel/internal/protocol"
)

// A staging is the inserts of one large statement. Locks would have to fit in memory, so its prewrites store each
// row at once as a staged version, at the timestamp of the statement's snapshot and tagged with the staging's ID.
// Each region lists the stagings that have rows in it, and that entry decides what all those versions mean:
//
//	open        The transaction is writing. It cannot commit, so readers skip the rows without a look-up.
//	sealed      The transaction may commit. The entry acts as the lock of the rows.
//	committed   The rows are puts at the commit_ts. No row is written again.
//	rolled back The rows are deletions, which garbage collection removes.
//	not listed  The rows are puts at their own timestamp: no readable time lies between that and the commit_ts.
//
// A row is staged only over a deletion or an absent key, so a version that a reader may not see equals a deletion.
// Other writes are staged by the rules in staged_changes.go.
const (
	stagingOpen       = protocol.Staging_STATE_OPEN
	stagingSealed     = protocol.Staging_STATE_SEALED
	stagingCommitted  = protocol.Staging_STATE_COMMITTED
	stagingRolledBack = protocol.Staging_STATE_ROLLED_BACK
)

// kindStaged starts a staged version. The staging's ID, the number of the run and the row follow.
const (
	kindStaged         = 4
	stagedHeaderLength = 1 + timestampLength + 4
)

// ownCommitTS is the commit_ts of a staged row for its own transaction. It precedes every snapshot.
const ownCommitTS protocol.Timestamp = 1

func isStaged(stored []byte) bool { return stored[0] == kindStaged }

func getStagingID(stored []byte) uint64 { return binary.BigEndian.Uint64(stored[1:]) }

func encodeStagedHeader(run *protocol.StagedRun) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{kindStaged}, run.GetStagingId()), run.GetNumber())
}

func isPending(entry *protocol.Staging) bool {
	return entry.State == stagingOpen || entry.State == stagingSealed
}

// stagingList is the stagings of a region. It and its entries are immutable, and nil is empty.
type stagingList struct {
	// entries is sorted by ID.
	entries []*protocol.Staging
	// pending has the open and the sealed entries.
	pending []*protocol.Staging
	// visibleTS is the lowest read timestamp at which all entries are committed inserts, or else protocol.MaxTimestamp.
	visibleTS protocol.Timestamp
	// hasUnobservedRows is set if the Observer may not know of all committed rows.
	hasUnobservedRows bool
	// hasOwnChanges is set if a view shows the changes of its own transaction, which may lie above its ReadTS.
	hasOwnChanges bool
}

func newStagingList(entries []*protocol.Staging) *stagingList {
	list := &stagingList{entries: entries}
	for _, entry := range entries {
		if isPending(entry) {
			list.pending = append(list.pending, entry)
		}
		if list.visibleTS = max(list.visibleTS, protocol.Timestamp(entry.CommitTs)); entry.State != stagingCommitted || entry.HasChanges {
			list.visibleTS = protocol.MaxTimestamp
		}
	}
	return list
}

// showsAllRows reports whether a read at readTS yields the same keys and values with the list as without it.
func (l *stagingList) showsAllRows(readTS protocol.Timestamp) bool {
	return l == nil || l.visibleTS <= readTS && l.visibleTS != protocol.MaxTimestamp
}

func (l *stagingList) listEntries() []*protocol.Staging {
	if l == nil {
		return nil
	}
	return l.entries
}

func (l *stagingList) listPending() []*protocol.Staging {
	if l == nil {
		return nil
	}
	return l.pending
}

func (l *stagingList) search(id uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.listEntries(), id, func(entry *protocol.Staging, id uint64) int { return cmp.Compare(entry.Id, id) })
}

// find returns the entry of id, or nil.
func (l *stagingList) find(id uint64) *protocol.Staging {
	if index, isFound := l.search(id); isFound {
		return l.entries[index]
	}
	return nil
}

// with returns a copy in which entry replaces the one with its ID, or is added.
func (l *stagingList) with(entry *protocol.Staging) *stagingList {
	index, isFound := l.search(entry.Id)
	entries := slices.Clone(l.listEntries())
	if !isFound {
		entries = slices.Insert(entries, index, nil)
	}
	entries[index] = entry
	return newStagingList(entries)
}

// withState returns a copy in which entry has the state and, if that is stagingCommitted, commitTS.
func (l *stagingList) withState(entry *protocol.Staging, state protocol.Staging_State, commitTS protocol.Timestamp) *stagingList {
	return l.with(&protocol.Staging{
		Id: entry.Id, Transaction: entry.Transaction, VersionTs: entry.VersionTs, ExpiryTs: entry.ExpiryTs, State: state, CommitTs: uint64(commitTS),
		HasChanges: entry.HasChanges,
	})
}

// interpret returns the commit_ts of the version stored at versionTS, and whether a read at readTS takes it for a deletion.
// The version must not be hidden from that read.
func (l *stagingList) interpret(stored []byte, versionTS, readTS protocol.Timestamp) (commitTS protocol.Timestamp, isDeleted bool) {
	if entry := l.findChangeEntry(stored); entry != nil {
		return protocol.Timestamp(entry.CommitTs), isDeletion(stored)
	} else if !isStaged(stored) {
		return versionTS, isDeletion(stored)
	}
	switch entry := l.find(getStagingID(stored)); {
	case entry == nil:
		return versionTS, false
	case entry.State == stagingCommitted && protocol.Timestamp(entry.CommitTs) <= readTS:
		return protocol.Timestamp(entry.CommitTs), false
	default:
		return versionTS, true
	}
}

// isRolledBack reports whether stored is a version of a staging that will never commit.
func (l *stagingList) isRolledBack(stored []byte) bool {
	return isStaged(stored) && l.find(getStagingID(stored)).GetState() == stagingRolledBack
}

// merge returns the list of the region that has the rows of both.
func (l *stagingList) merge(other *stagingList) *stagingList {
	for _, entry := range other.listEntries() {
		switch own := l.find(entry.Id); {
		case own == nil || entry.State == stagingRolledBack:
			l = l.with(entry)
		case own.State == entry.State || own.State == stagingRolledBack:
		default:
			// One side may have committed. The resolution is repeated, so that the Observer learns of the other side's rows.
			l = l.withState(entry, stagingSealed, 0)
		}
	}
	return l
}

// HasPendingStaging reports whether the region has uncommitted staged inserts, apart from those of the stagings with ownIDs.
func (v *View) HasPendingStaging(ownIDs []uint64) bool {
	return slices.ContainsFunc(v.stagings.listPending(), func(entry *protocol.Staging) bool { return !entry.HasChanges && !slices.Contains(ownIDs, entry.Id) })
}
