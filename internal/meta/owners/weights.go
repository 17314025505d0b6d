package owners

import (
	"slices"
	"time"

	"tessel/internal/protocol"
)

const (
	// RevisionInterval separates two steps of a weight. The nodes learn of a step within a heartbeat, and the measured share then settles.
	RevisionInterval = 3 * time.Second
	// A gateway keeps at least a sixteenth of its machines, and takes up to three quarters of those whose standby it is.
	minWeightExponent, maxWeightExponent = -8, 4
	// A weight stays while its gateway's busy share is within busyShareTolerance of the median. That band is wider than the effect of a step.
	busyShareTolerance = 0.15
	// Machines leave only gateways that are at least minSheddingBusyShare busy. Below maxIdleBusyShare, a weight returns to 1.
	minSheddingBusyShare, maxIdleBusyShare = 0.6, 0.45
	// A gateway from starvedBusyShare on delays every scan. If it is half the tolerance above the median, it keeps a quarter of its machines at each step.
	starvedBusyShare, starvedStep = 0.85, 4
)

// ReviseWeights returns the new weight exponents of those gateways whose weights change, by node ID. getBusyShare returns
// the recent share of the time in which a gateway's cores were not idle, or 0 if that is unknown. It includes what clients,
// other processes and the host have taken, so a slow machine and many clients have the same effect.
func ReviseWeights(gateways []*protocol.Node, getBusyShare func(protocol.NodeID) float64) map[uint64]int32 {
	var shares []float64
	for _, gateway := range gateways {
		if share := getBusyShare(gateway.ID()); share > 0 {
			shares = append(shares, share)
		}
	}
	if len(shares) < 2 {
		return nil
	}
	slices.Sort(shares)
	median, revised := (shares[(len(shares)-1)/2]+shares[len(shares)/2])/2, map[uint64]int32{}
	for _, gateway := range gateways {
		exponent := gateway.OwnerWeightExponent
		switch share := getBusyShare(gateway.ID()); {
		case share == 0:
		case share > median+busyShareTolerance/2 && share >= starvedBusyShare:
			exponent = max(exponent-starvedStep, minWeightExponent)
		case share > median+busyShareTolerance && share >= minSheddingBusyShare:
			exponent = max(exponent-1, minWeightExponent)
		case share < median-busyShareTolerance && median >= minSheddingBusyShare:
			exponent = min(exponent+1, maxWeightExponent)
		case exponent < 0 && share < maxIdleBusyShare:
			exponent++
		case exponent > 0 && median < maxIdleBusyShare:
			exponent--
		}
		if exponent != gateway.OwnerWeightExponent {
			revised[gateway.NodeId] = exponent
		}
	}
	return revised
}
