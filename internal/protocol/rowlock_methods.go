package protocol

import "tessel/internal/transport"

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

// The row lock services of a store.
var (
	StoreLockRows     = transport.NewMethod[LockRowsRequest, LockRowsResponse]("store.LockRows", transport.ClassDefault)
	StoreLockRowBatch = transport.NewMethod[LockRowBatch, LockRowBatchResponse]("store.LockRowBatch", transport.ClassDefault)
	// StoreAwaitRowLock may take any time, which must not pass for the response time of the store's other calls.
	StoreAwaitRowLock = transport.NewMethod[AwaitRowLockRequest, AwaitRowLockResponse]("store.AwaitRowLock", transport.ClassControl)
	// StoreRowLockNotices needs a direct connection. StoreApplyRowLockNotice is for a store that is reached through another node.
	StoreRowLockNotices     = transport.NewStream[RowLockNotice]("store.RowLockNotices", transport.ClassDefault)
	StoreApplyRowLockNotice = transport.NewMethod[RowLockNotice, RowLockNoticeResponse]("store.ApplyRowLockNotice", transport.ClassDefault)
	StoreRowLockHandovers   = transport.NewStream[RowLockHandover]("store.RowLockHandovers", transport.ClassRaft)
	// StorePassedRowLockNotices has the notices for locks that were handed over. It shares their connection, and so their order.
	StorePassedRowLockNotices = transport.NewStream[RowLockNotice]("store.PassedRowLockNotices", transport.ClassRaft)
	// StoreAwaitRowLockHandovers shares that connection too, so its response follows the earlier handovers. Its request is empty.
	StoreAwaitRowLockHandovers = transport.NewMethod[RowLockHandover, RowLockNoticeResponse]("store.AwaitRowLockHandovers", transport.ClassRaft)
	StoreFindRowLockBlockers   = transport.NewMethod[RowLockBlockersRequest, RowLockBlockersResponse]("store.FindRowLockBlockers", transport.ClassDefault)
	StoreListRowLocks          = transport.NewMethod[ListRowLocksRequest, ListRowLocksResponse]("store.ListRowLocks", transport.ClassBulk)
)
