package meta

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// clusterDiscovery finds the cluster of a meta node that has no cluster ID. A transport client takes the ID of its
// first response, and another cluster's node may have one of the addresses. So each address has a client of its own.
type clusterDiscovery struct {
	service *Service
	probes  []*transport.Client
}

func (s *Service) newClusterDiscovery() clusterDiscovery {
	return clusterDiscovery{service: s, probes: make([]*transport.Client, len(s.config.Addresses))}
}

// pollPeers is Service.pollPeers. It takes the cluster ID of a peer whose group has this node, or is about to add it.
func (d clusterDiscovery) pollPeers(ctx context.Context, voters []protocol.NodeID) (statuses []*protocol.GetMetaPeerStatusResponse, silent []string) {
	s := d.service
	if identity := s.config.Client.Identity; identity.GetClusterID() == 0 {
		statuses, silent = s.pollPeers(ctx, d.callPeer)
		for _, status := range statuses {
			if status.AdmitsSender || status.InitialGroup.FindReplica(s.config.Node.ID()) != nil || slices.Contains(voters, protocol.NodeID(status.NodeId)) {
				identity.SetClusterID(status.ClusterId)
			}
		}
		if identity.GetClusterID() == 0 {
			return statuses, silent
		}
	}
	return s.pollPeers(ctx, s.newPeerCall(s.config.Client))
}

func (d clusterDiscovery) callPeer(ctx context.Context, index int) (*protocol.GetMetaPeerStatusResponse, error) {
	if d.probes[index] == nil {
		d.probes[index] = d.service.config.Client.NewAnonymousClient()
	}
	status, err := d.service.newPeerCall(d.probes[index])(ctx, index)
	if _, hasClusterChanged := errors.AsType[*transport.ForeignClusterError](err); hasClusterChanged {
		d.probes[index].Close()
		d.probes[index] = nil
	}
	return status, err
}

func (d clusterDiscovery) close() {
	for _, probe := range d.probes {
		if probe != nil {
			probe.Close()
		}
	}
}
