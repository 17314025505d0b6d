package protocol

import "tessel/internal/transport"

// The methods that commit batches.
var (
	// StoreWriteBatches carries the prewrites and outcomes of one tick.
	StoreWriteBatches = transport.NewMethod[BatchWrites, BatchResults]("store.WriteBatches", transport.ClassDefault)
	// StoreWaitForKey delays the retry of the members that one key has failed.
	StoreWaitForKey = transport.NewMethod[WaitForKeyRequest, WaitForKeyResponse]("store.WaitForKey", transport.ClassDefault)
)

// GatewayReadBatches asks a gateway about its own batches. An outcome that is incomplete at the read timestamp means that it cannot tell.
var GatewayReadBatches = transport.NewMethod[OutcomesRequest, BatchOutcomes]("gateway.ReadBatches", transport.ClassControl)

// GatewayAcceptReport carries an owner's results for the batches of a gateway.
var GatewayAcceptReport = transport.NewStream[OwnerReport]("gateway.AcceptReport", transport.ClassDefault)

// OwnerAcceptEarlyResults lets the handler of StoreWriteBatches report the regions that are done while others are slow. The response is empty.
var OwnerAcceptEarlyResults = transport.NewCallback[BatchResults, BatchResults]("owner.AcceptEarlyResults")

// The services of a gateway as the owner of stores.
var (
	OwnerForwardBatch  = transport.NewMethod[ForwardedBatch, BatchResults]("owner.ForwardBatch", transport.ClassDefault)
	OwnerForwardNotice = transport.NewStream[ForwardedNotice]("owner.ForwardNotice", transport.ClassDefault)
	// OwnerLookUpOutcomes and OwnerDecideOutcomes spare a store the routes and connections to the primaries' regions.
	OwnerLookUpOutcomes = transport.NewMethod[OutcomesRequest, OutcomesResponse]("owner.LookUpOutcomes", transport.ClassDefault)
	OwnerDecideOutcomes = transport.NewMethod[DecisionsRequest, OutcomesResponse]("owner.DecideOutcomes", transport.ClassDefault)
)
