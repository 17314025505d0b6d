package protocol

import "tessel/internal/transport"

// MaxHistoryHoldCount bounds the history holds of a cluster.
const MaxHistoryHoldCount = 64

// The methods for consumers of changes.
// MaxChangePageBytes is the greatest ChangesRequest.MaxBytes. A response may exceed that by half, and by one change.
const MaxChangePageBytes = 2 << 20

var (
	StoreReadChanges = transport.NewMethod[ChangesRequest, ChangesResponse]("store.ReadChanges", transport.ClassBulk)
	SwapHistoryHold  = transport.NewMethod[SwapHistoryHoldRequest, SwapHistoryHoldResponse]("meta.SwapHistoryHold", transport.ClassDefault)
	ListHistoryHolds = transport.NewMethod[MetaAck, ListHistoryHoldsResponse]("meta.ListHistoryHolds", transport.ClassDefault)
)
