package protocol

import "tessel/internal/transport"

// The methods that order schema changes against the writers of rows.
var (
	// StoreFindWrite reports whether spans have a lock, or a version above a timestamp.
	StoreFindWrite = transport.NewMethod[FindWriteRequest, FindWriteResponse]("store.FindWrite", transport.ClassBulk)
	// StoreListTableLocks is StoreListLocks for the few locks that a commit looks up, so it does not queue behind bulk requests.
	StoreListTableLocks = transport.NewMethod[LocksRequest, LocksResponse]("store.ListTableLocks", transport.ClassDefault)
)
