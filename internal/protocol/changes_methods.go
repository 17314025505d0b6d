package protocol

import "tessel/internal/transport"

// MaxHistoryHoldCount bounds the history holds of a cluster.
const MaxHistoryHoldCount = 64

// The methods for consumers of changes.
var (
	StoreReadChanges = transport.NewMethod[ChangesRequest, ChangesResponse]("store.ReadChanges", transport.ClassBulk)
	SwapHistoryHold  = transport.NewMethod[SwapHistoryHoldRequest, SwapHistoryHoldResponse]("meta.SwapHistoryHold", transport.ClassDefault)
	ListHistoryHolds = transport.NewMethod[MetaAck, ListHistoryHoldsResponse]("meta.ListHistoryHolds", transport.ClassDefault)
)
