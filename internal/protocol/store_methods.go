package protocol

import "tessel/internal/transport"

// The data services of a store.
var (
	// StoreWrite runs commands in the regions that the store leads.
	StoreWrite = transport.NewMethod[WriteRequest, WriteResponse]("store.Write", transport.ClassDefault)
	// StoreWriteBulk is StoreWrite for the chunks of large transactions, which would delay small ones.
	StoreWriteBulk = transport.NewMethod[WriteRequest, WriteResponse]("store.WriteBulk", transport.ClassBulk)
	// StoreReadRows reads rows at a timestamp.
	StoreReadRows = transport.NewMethod[RowsRequest, RowsResponse]("store.ReadRows", transport.ClassDefault)
	// StoreReadRowBatch serves the point reads of many transactions with one barrier.
	StoreReadRowBatch = transport.NewMethod[RowsBatch, RowsBatchResponse]("store.ReadRowBatch", transport.ClassDefault)
	// StoreReadOutcomes reads the outcome records of transactions.
	StoreReadOutcomes = transport.NewMethod[OutcomesRequest, OutcomesResponse]("store.ReadOutcomes", transport.ClassDefault)
	// RelayOutcomes asks the caller of a read for outcomes at that read's timestamp.
	RelayOutcomes = transport.NewCallback[OutcomesRequest, OutcomesResponse]("store.RelayOutcomes")
	// StoreCollectGarbage resolves old locks and deletes old versions, outcomes and dropped tables.
	StoreCollectGarbage = transport.NewMethod[CollectGarbageRequest, CollectGarbageResponse](
		"store.CollectGarbage", transport.ClassBulk)
	// StoreWaitForSegments follows a load.
	StoreWaitForSegments = transport.NewMethod[WaitForSegmentsRequest, WaitForSegmentsResponse]("store.WaitForSegments", transport.ClassBulk)
	// StoreListLocks lists locks without resolving them.
	StoreListLocks = transport.NewMethod[LocksRequest, LocksResponse]("store.ListLocks", transport.ClassBulk)
)
