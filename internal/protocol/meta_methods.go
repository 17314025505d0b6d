package protocol

import (
	"cmp"
	"math/bits"
	"net"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/transport"
)

// AwaitLeadership returns once the called meta node leads in a term above the known one.
var AwaitLeadership = transport.NewMethod[AwaitLeadershipRequest, AwaitLeadershipResponse]("meta.AwaitLeadership", transport.ClassControl)

// ConfirmTerm fails unless the called meta node confirms the term.
var ConfirmTerm = transport.NewMethod[ConfirmTermRequest, ConfirmTermResponse]("meta.ConfirmTerm", transport.ClassControl)

// The methods of the meta leader. Each tolerates duplicates. A handler's error means that the node
// cannot serve as the leader now; definitive refusals are fields of the response.
var (
	GetTimestamps         = transport.NewMethod[GetTimestampsRequest, GetTimestampsResponse]("meta.GetTimestamps", transport.ClassControl)
	Heartbeat             = transport.NewMethod[HeartbeatRequest, HeartbeatResponse]("meta.Heartbeat", transport.ClassControl)
	Heartbeats            = transport.NewMethod[HeartbeatsRequest, HeartbeatsResponse]("meta.Heartbeats", transport.ClassControl).WithCompression()
	RaiseCatalogWatermark = transport.NewMethod[RaiseCatalogWatermarkRequest, MetaAck]("meta.RaiseCatalogWatermark", transport.ClassDefault)
	WatchNodes            = transport.NewMethod[WatchNodesRequest, WatchNodesResponse]("meta.WatchNodes", transport.ClassDefault).WithCompression()
	WatchRoutes           = transport.NewMethod[WatchRoutesRequest, WatchRoutesResponse]("meta.WatchRoutes", transport.ClassDefault).WithCompression()
	GetRegion             = transport.NewMethod[GetRegionRequest, RegionStatus]("meta.GetRegion", transport.ClassDefault)
	ListStoreSpans        = transport.NewMethod[ListStoreSpansRequest, ListStoreSpansResponse]("meta.ListStoreSpans", transport.ClassDefault)
	ListRegions           = transport.NewMethod[ListRegionsRequest, ListRegionsResponse]("meta.ListRegions", transport.ClassDefault).WithCompression()
	MeasureTables         = transport.NewMethod[ListRegionsRequest, MeasureTablesResponse]("meta.MeasureTables", transport.ClassDefault)
	ReportRegions         = transport.NewMethod[ReportRegionsRequest, MetaAck]("meta.ReportRegions", transport.ClassDefault).WithCompression()
	ReportLoad            = transport.NewMethod[ReportLoadRequest, MetaAck]("meta.ReportLoad", transport.ClassDefault).WithCompression()
	AllocateRegionIDs     = transport.NewMethod[AllocateRegionIDsRequest, AllocateRegionIDsResponse]("meta.AllocateRegionIDs", transport.ClassDefault)
	DropSpan              = transport.NewMethod[DropSpanRequest, MetaAck]("meta.DropSpan", transport.ClassDefault)
	GetClusterStatus      = transport.NewMethod[GetClusterStatusRequest, GetClusterStatusResponse]("meta.GetClusterStatus", transport.ClassDefault).WithCompression()
	ChangeRegions         = transport.NewMethod[ChangeRegionsRequest, ChangeRegionsResponse]("meta.ChangeRegions", transport.ClassDefault)
	SetStoreMode          = transport.NewMethod[SetStoreModeRequest, ChangeRegionsResponse]("meta.SetStoreMode", transport.ClassDefault)
)

// The methods that gateways and meta nodes answer themselves, for the stores whose calls they relay.
var (
	ProbeRelay  = transport.NewMethod[ProbeRelayRequest, ProbeRelayResponse]("meta.ProbeRelay", transport.ClassControl)
	WatchStores = transport.NewMethod[WatchStoresRequest, WatchNodesResponse]("meta.WatchStores", transport.ClassControl)
)

// LoadReportInterval is how often a busy store calls ReportLoad.
const LoadReportInterval = time.Second

// GetNodeIdentity returns the identity on a store's disk.
var GetNodeIdentity = transport.NewMethod[MetaAck, NodeIdentity]("membership.GetNodeIdentity", transport.ClassControl)

// PingStore tells a caller with slow requests whether the store still responds.
var PingStore = transport.NewMethod[PingStoreRequest, PingStoreResponse]("agent.PingStore", transport.ClassControl)

// RelayHeartbeat has a store pass on the heartbeat of one that cannot reach the meta group.
var RelayHeartbeat = transport.NewMethod[HeartbeatRequest, HeartbeatResponse]("store.RelayHeartbeat", transport.ClassControl)

// RelayTimestamp has a store request one timestamp for a peer that the oracle does not answer.
var RelayTimestamp = transport.NewMethod[GetTimestampsRequest, GetTimestampsResponse]("replication.RelayTimestamp", transport.ClassControl)

// RelayCalls have a store or a gateway make a call for another node, on a connection of the call's own class.
var RelayCalls = map[transport.Class]transport.Method[RelayRequest, RelayResponse]{
	transport.ClassControl: transport.NewMethod[RelayRequest, RelayResponse]("routing.RelayControlCall", transport.ClassControl),
	transport.ClassDefault: transport.NewMethod[RelayRequest, RelayResponse]("routing.RelayCall", transport.ClassDefault),
	transport.ClassBulk:    transport.NewMethod[RelayRequest, RelayResponse]("routing.RelayBulkCall", transport.ClassBulk),
}

// RelayMessages is RelayCalls for the messages of streams.
var RelayMessages = transport.NewStream[RelayRequest]("routing.RelayMessages", transport.ClassDefault)

// ExecuteStep has the leader of a region make one change, and returns when it has ended.
var ExecuteStep = transport.NewMethod[ExecuteStepRequest, ExecuteStepResponse]("agent.ExecuteStep", transport.ClassDefault)

// GetMetaPeerStatus is exchanged by starting meta nodes. It needs no leader.
var GetMetaPeerStatus = transport.NewMethod[GetMetaPeerStatusRequest, GetMetaPeerStatusResponse]("meta.GetPeerStatus", transport.ClassControl)

// Fingerprint is a hash of the region's ID and epoch. Sums of fingerprints compare sets of regions.
func (x *RegionDescriptor) Fingerprint() uint64 {
	high, low := bits.Mul64(x.GetRegionId()^0xa0761d6478bd642f, x.GetEpoch()^0xe7037ed1a0b428db)
	return high ^ low
}

// HasUnfinishedChange reports whether the region has a learner or is in joint consensus.
func (x *RegionDescriptor) HasUnfinishedChange() bool {
	return slices.ContainsFunc(x.GetReplicas(), func(replica *Replica) bool { return replica.Role != ReplicaRole_REPLICA_ROLE_VOTER })
}

// ID returns the node's ID.
func (x *Node) ID() NodeID { return NodeID(x.GetNodeId()) }

// GetMachineName returns a value that the nodes of one machine share.
func (x *Node) GetMachineName() string {
	host, _, _ := net.SplitHostPort(x.GetAddress()) // Malformed addresses count as one machine.
	return cmp.Or(x.GetMachine(), host)
}

// IsActive reports whether the node runs and is meant to keep running.
func (x *Node) IsActive() bool {
	return x.GetIsLive() && !x.IsStopping && x.Mode == StoreMode_STORE_MODE_ACTIVE
}

// HasQuarantinedReplica reports whether the store counts in no quorum for a key of span.
func (x *Node) HasQuarantinedReplica(span keys.Span) bool {
	return slices.ContainsFunc(x.GetQuarantinedSpans(), func(quarantined *Span) bool { return quarantined.KeySpan().Overlaps(span) })
}

// DescribeState returns the node's state in commands and system tables.
func (x *NodeStatus) DescribeState() string {
	switch node := x.Node; {
	case node.Mode == StoreMode_STORE_MODE_DECOMMISSION && x.HasReplicas:
		return "decommissioning"
	case node.Mode == StoreMode_STORE_MODE_DECOMMISSION:
		return "decommissioned"
	case !node.IsLive:
		return "down"
	case node.IsStopping:
		return "stopping"
	case node.Mode == StoreMode_STORE_MODE_DRAIN && x.LeaderCount > 0:
		return "draining"
	case node.Mode == StoreMode_STORE_MODE_DRAIN:
		return "drained"
	case node.IsDiskFull:
		return "disk full"
	case len(node.QuarantinedSpans) > 0:
		return "needs repair"
	case node.Role == NodeRole_NODE_ROLE_META && !x.HasReplicas:
		return "joining"
	default:
		return "active"
	}
}

// Label returns the role's name in commands and system tables.
func (x NodeRole) Label() string {
	switch x {
	case NodeRole_NODE_ROLE_META:
		return "meta"
	case NodeRole_NODE_ROLE_GATEWAY:
		return "gateway"
	default:
		return "store"
	}
}

// RelayGatewayCall is RelayHeartbeat for CallGateways.
var RelayGatewayCall = transport.NewMethod[GatewayCall, CallGatewaysResponse]("store.RelayGatewayCall", transport.ClassBulk)
