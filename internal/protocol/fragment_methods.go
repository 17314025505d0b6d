package protocol

import "tessel/internal/transport"

// StoreRunFragment returns one page of a query fragment's result.
var StoreRunFragment = transport.NewMethod[FragmentRequest, FragmentResponse]("store.RunFragment", transport.ClassBulk)

// The methods of an exchange, in which stores finish an aggregate. The gateway calls
// StoreReduce and StoreReleaseOutputs, and the reducing store calls StoreFetchPartitions.
var (
	StoreReduce          = transport.NewMethod[ReduceRequest, ReduceResponse]("store.Reduce", transport.ClassBulk)
	StoreFetchPartitions = transport.NewMethod[FetchPartitionsRequest, FetchPartitionsResponse]("store.FetchPartitions", transport.ClassBulk)
	StoreReleaseOutputs  = transport.NewMethod[ReleaseOutputsRequest, ReleaseOutputsResponse]("store.ReleaseOutputs", transport.ClassDefault)
)

// Add adds the counts of other, which may be nil, and keeps the longer barrier wait.
func (x *FragmentStatistics) Add(other *FragmentStatistics) {
	x.RegionCount += other.GetRegionCount()
	x.LockCount += other.GetLockCount()
	x.BarrierWaitNanoseconds = max(x.BarrierWaitNanoseconds, other.GetBarrierWaitNanoseconds())
	x.SegmentRowCount += other.GetSegmentRowCount()
	x.RowStoreRowCount += other.GetRowStoreRowCount()
}
