package protocol

import "tessel/internal/transport"

// The methods with which replication hosts guard against a reused region ID.
var (
	FindSeenRegion = transport.NewMethod[FindSeenRegionRequest, FindSeenRegionResponse](
		"replication.FindSeenRegion", transport.ClassDefault)
	FindKeyOwner = transport.NewMethod[FindKeyOwnerRequest, FindKeyOwnerResponse](
		"replication.FindKeyOwner", transport.ClassDefault)
)
