package placement

import "tessel/internal/protocol"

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

// GetRegionHealth counts a voter that nodes lacks as not live.
func GetRegionHealth(voters []protocol.NodeID, nodes map[protocol.NodeID]*protocol.Node) RegionHealth {
	liveCount := 0
	for _, id := range voters {
		if nodes[id].GetIsLive() {
			liveCount++
		}
	}
	switch {
	case 2*liveCount <= len(voters):
		return RegionUnavailable
	case liveCount < ReplicaCount:
		return RegionUnderReplicated
	default:
		return RegionHealthy
	}
}
