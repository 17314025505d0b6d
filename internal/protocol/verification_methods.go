package protocol

import "tessel/internal/transport"

var (
	// StoreIndexDigest hashes parts of a table and of its indexes.
	StoreIndexDigest = transport.NewMethod[IndexDigestRequest, IndexDigestResponse]("store.IndexDigest", transport.ClassBulk)
	// StoreDispute stops or resumes the service of a region whose replicas differ.
	StoreDispute = transport.NewMethod[DisputeRequest, DisputeResponse]("store.Dispute", transport.ClassDefault)
	// StoreSaveRows saves the rows of a replica, which keeps running.
	StoreSaveRows = transport.NewMethod[QuarantineRequest, QuarantineResponse]("store.SaveRows", transport.ClassBulk)
)
