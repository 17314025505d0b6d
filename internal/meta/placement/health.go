package placement

import (
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// RegionHealth classifies a region by its live voters.
type RegionHealth int

// The values of RegionHealth.
const (
	RegionHealthy RegionHealth = iota
	// RegionUnderReplicated has a majority, but fewer than ReplicaCount live voters.
	RegionUnderReplicated
	// RegionUnavailable has no majority.
	RegionUnavailable
)

// GetRegionHealth counts a voter that nodes lacks, or that is quarantined, as not live.
func GetRegionHealth(region *routing.Region, nodes map[protocol.NodeID]*protocol.Node) RegionHealth {
	liveCount := 0
	for _, id := range region.Voters {
		if nodes[id].GetIsLive() && !nodes[id].HasQuarantinedReplica(region.Span) {
			liveCount++
		}
	}
	switch {
	case 2*liveCount <= len(region.Voters):
		return RegionUnavailable
	case liveCount < ReplicaCount:
		return RegionUnderReplicated
	default:
		return RegionHealthy
	}
}
