package protocol

import "tessel/internal/transport"

// MaxGatewayIndex is the highest Node.GatewayIndex. The lowest is 1.
const MaxGatewayIndex = 1<<11 - 1

// The meta leader's methods for monitoring. They use no replicated command.
var (
	// GetClusterActivity returns the stores' last samples and the recent changes of regions.
	GetClusterActivity = transport.NewMethod[GetClusterActivityRequest, GetClusterActivityResponse]("meta.GetClusterActivity", transport.ClassBulk).WithCompression()
	// CallGateways returns when the gateways have answered the call, or after a timeout.
	CallGateways = transport.NewMethod[GatewayCall, CallGatewaysResponse]("meta.CallGateways", transport.ClassBulk).WithCompression()
	// PollGatewayCalls returns once there are calls that the polling gateway has not answered.
	PollGatewayCalls = transport.NewMethod[PollGatewayCallsRequest, PollGatewayCallsResponse]("meta.PollGatewayCalls", transport.ClassBulk).WithCompression()
)

// MergeFollowerLags combines the samples of leaders into one lag for each follower.
func MergeFollowerLags(stores []*StoreActivity) map[NodeID]*FollowerLag {
	merged := map[NodeID]*FollowerLag{}
	for _, store := range stores {
		for _, lag := range store.FollowerLags {
			known := merged[NodeID(lag.NodeId)]
			merged[NodeID(lag.NodeId)] = &FollowerLag{
				NodeId: lag.NodeId, RegionCount: known.GetRegionCount() + lag.RegionCount, LagSeconds: max(known.GetLagSeconds(), lag.LagSeconds),
			}
		}
	}
	return merged
}
