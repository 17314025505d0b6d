package protocol

import (
	"bytes"

	"tessel/internal/keys"
	"tessel/internal/transport"
)

// The row lock modes.
const (
	RowLockNone      = RowLockMode_ROW_LOCK_MODE_NONE
	RowLockIncrement = RowLockMode_ROW_LOCK_MODE_INCREMENT
	RowLockShared    = RowLockMode_ROW_LOCK_MODE_SHARED
	RowLockExclusive = RowLockMode_ROW_LOCK_MODE_EXCLUSIVE
)

// The states of a LockedRow.
const (
	RowRejected = LockedRowState_LOCKED_ROW_STATE_REJECTED
	RowBusy     = LockedRowState_LOCKED_ROW_STATE_BUSY
	RowAbsent   = LockedRowState_LOCKED_ROW_STATE_ABSENT
	RowPresent  = LockedRowState_LOCKED_ROW_STATE_PRESENT
)

// Combine returns the weakest mode that covers m and other.
func (m RowLockMode) Combine(other RowLockMode) RowLockMode {
	if m == RowLockNone || other == RowLockNone || m == other {
		return max(m, other)
	}
	return RowLockExclusive
}

// IsBefore reports whether v is an earlier leadership than other. nil is the earliest.
func (v *LeaderVersion) IsBefore(other *LeaderVersion) bool {
	return v.GetEpoch() < other.GetEpoch() || v.GetEpoch() == other.GetEpoch() && v.GetTerm() < other.GetTerm()
}

// GetSpans returns the keys of the regions.
func (r *RowLockRecovery) GetSpans() keys.SpanSet {
	spans := make([]keys.Span, len(r.GetRegions()))
	for i, region := range r.GetRegions() {
		spans[i] = region.GetSpan().KeySpan()
	}
	return keys.NewSpanSet(spans...)
}

// CutAt removes the locks from endKey on.
func (r *RowLockReport) CutAt(endKey keys.Key) {
	keptCount := 0
	for i := range min(len(r.Keys), len(r.Modes)) {
		if bytes.Compare(r.Keys[i], endKey) < 0 {
			r.Keys[keptCount], r.Modes[keptCount] = r.Keys[i], r.Modes[i]
			keptCount++
		}
	}
	r.Keys, r.Modes = r.Keys[:keptCount], r.Modes[:keptCount]
}

// The row lock services of a store.
var (
	StoreLockRows     = transport.NewMethod[LockRowsRequest, LockRowsResponse]("store.LockRows", transport.ClassDefault)
	StoreLockRowBatch = transport.NewMethod[LockRowBatch, LockRowBatchResponse]("store.LockRowBatch", transport.ClassDefault)
	// These two may take any time, which must not pass for the response time of the store's other calls.
	StoreFindRowLockBlockers = transport.NewMethod[RowLockBlockersRequest, RowLockBlockersResponse]("store.FindRowLockBlockers", transport.ClassControl)
	StoreAwaitRowLock        = transport.NewMethod[AwaitRowLockRequest, AwaitRowLockResponse]("store.AwaitRowLock", transport.ClassControl)
	// StoreRowLockNotices needs a direct connection. StoreApplyRowLockNotice is for a store that is reached through another node.
	StoreRowLockNotices     = transport.NewStream[RowLockNotice]("store.RowLockNotices", transport.ClassDefault)
	StoreApplyRowLockNotice = transport.NewMethod[RowLockNotice, RowLockNoticeResponse]("store.ApplyRowLockNotice", transport.ClassDefault)
	StoreListRowLocks       = transport.NewMethod[ListRowLocksRequest, ListRowLocksResponse]("store.ListRowLocks", transport.ClassBulk)
)
