package protocol

import (
	"time"

	"tessel/internal/transport"
)

// StoreRunFragment returns one page of a query fragment's result.
var StoreRunFragment = transport.NewMethod[FragmentRequest, FragmentResponse]("store.RunFragment", transport.ClassBulk)

// The methods of an exchange, in which stores run the stages of a query. The gateway calls all
// of them, and the store that runs a task calls StoreFetchPartitions.
var (
	StoreRunTask         = transport.NewMethod[TaskRequest, TaskResponse]("store.RunTask", transport.ClassBulk)
	StoreFetchPartitions = transport.NewMethod[FetchPartitionsRequest, FetchPartitionsResponse]("store.FetchPartitions", transport.ClassBulk)
	StoreRenewOutputs    = transport.NewMethod[OutputsRequest, OutputsResponse]("store.RenewOutputs", transport.ClassDefault)
	StoreReleaseOutputs  = transport.NewMethod[OutputsRequest, OutputsResponse]("store.ReleaseOutputs", transport.ClassDefault)
)

// OutputLifetime is how long a store keeps a retained output that is not renewed.
const OutputLifetime = time.Minute

// Add adds the counts of other, which may be nil, and keeps the longer barrier wait.
func (x *FragmentStatistics) Add(other *FragmentStatistics) {
	x.RegionCount += other.GetRegionCount()
	x.LockCount += other.GetLockCount()
	x.BarrierWaitNanoseconds = max(x.BarrierWaitNanoseconds, other.GetBarrierWaitNanoseconds())
	x.SegmentRowCount += other.GetSegmentRowCount()
	x.RowStoreRowCount += other.GetRowStoreRowCount()
	x.DeferredRowCount += other.GetDeferredRowCount()
	if slowest := other.GetSlowest(); slowest != nil && slowest.TotalNanoseconds >= x.Slowest.GetTotalNanoseconds() {
		x.Slowest = slowest
	}
}
