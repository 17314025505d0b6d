package routing

import (
	"context"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// In a large cluster, a gateway connects only to the other gateways and to the stores that it owns or is
// the standby of. Its calls to other stores go through their owners, so the number of a store's peers does
// not depend on that of the gateways. A router treats a gateway like a store: as the destination of a Call,
// whose health it monitors.

// ServeAsOwner makes the router that of the gateway whose server is at peerAddress. It must precede the first call.
func (r *Router) ServeAsOwner(server *transport.Server, peerAddress string) {
	r.peerAddress = peerAddress
	r.ServeRelay(server)
	InterceptRelayedCalls(r, protocol.PingStore, forwardPing)
	protocol.PingStore.Handle(server, func(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
		return &protocol.PingStoreResponse{}, nil
	})
}

// HasSharedStores reports whether the writes of several gateways reach the stores through their owners.
func (r *Router) HasSharedStores() bool { return r.CountGateways() > 1 && r.IsLargeCluster() }

// CountGateways returns the number of active gateways.
func (r *Router) CountGateways() int { return len(r.meta.GetGateways().ListNodes()) }

// CountStores returns the number of stores that have joined.
func (r *Router) CountStores() int { return r.meta.GetStoreCount() }

// FindOwner returns the first gateway in the store's order of preference that has neither failed nor stalled. It returns nil
// if that is the router's own, if there is none, or if the cluster is small.
func (s *Store) FindOwner() *Store {
	if !s.router.IsLargeCluster() {
		return nil
	}
	if owner := s.findGateway((*Store).isUsableGateway); !owner.isOwnGateway() {
		return owner
	}
	return nil
}

// FindStandby returns the gateway that would own the store if owner failed, or nil.
func (s *Store) FindStandby(owner *Store) *Store {
	return s.findGateway(func(gateway *Store) bool { return gateway != owner && gateway.isUsableGateway() })
}

func (s *Store) isUsableGateway() bool {
	return s.isOwnGateway() || !s.hasFailed.Load() && !s.isSuspected() && !s.IsStalled()
}

// machineOwners is what follows from a store's directory entry and the set of gateways. Each batch and each notice needs it for each store.
type machineOwners struct {
	node        *protocol.Node
	gateways    *ownership.Gateways
	machineName string
	// candidates is in the store's order of preference, and first is the gateway of its first element.
	candidates []*protocol.Node
	first      *Store
}

// getOwners has no candidates if the store is unknown.
func (s *Store) getOwners() *machineOwners {
	node, gateways := s.router.meta.FindStore(s.ID), s.router.meta.GetGateways()
	owners := s.owners.Load()
	if owners == nil || owners.node != node || owners.gateways != gateways {
		if owners = (&machineOwners{node: node, gateways: gateways, machineName: node.GetMachineName()}); node != nil {
			owners.candidates = gateways.RankOwners(node)
		}
		if len(owners.candidates) > 0 {
			owners.first = s.router.getGateway(owners.candidates[0])
		}
		s.owners.Store(owners)
	}
	return owners
}

// findGateway returns the first gateway in the store's order of preference that satisfies isUsable, or nil.
func (s *Store) findGateway(isUsable func(*Store) bool) *Store {
	owners := s.getOwners()
	if owners.first == nil || isUsable(owners.first) {
		return owners.first
	}
	for _, candidate := range owners.candidates[1:] {
		if gateway := s.router.getGateway(candidate); isUsable(gateway) {
			return gateway
		}
	}
	return nil
}

// findCoordinator is findGateway, except that it passes over the gateways that are short of CPU time, if it can. Such a gateway
// keeps a few machines for writes, where it delays only their writers. With a single one, it would delay every wide scan.
func (s *Store) findCoordinator(isUsable func(*Store) bool) *Store {
	const minWeightExponent = -1
	if found := s.findGateway(func(gateway *Store) bool {
		return gateway.gateway.Load().GetOwnerWeightExponent() >= minWeightExponent && isUsable(gateway)
	}); found != nil {
		return found
	}
	return s.findGateway(isUsable)
}

// isOwnGateway is false for nil.
func (s *Store) isOwnGateway() bool {
	return s != nil && s.router.peerAddress != "" && s.gateway.Load().GetPeerAddress() == s.router.peerAddress
}

// FindForwarder returns the other gateway through which the router's calls reach the store, or nil.
func (s *Store) FindForwarder() *Store {
	if s.router.peerAddress == "" {
		return nil
	}
	return s.FindOwner()
}

// GetMachineName returns the name of the store's machine, or "" if the store is unknown.
func (s *Store) GetMachineName() string { return s.getOwners().machineName }

// IsGateway reports whether the node is a gateway that stands in for its stores.
func (s *Store) IsGateway() bool { return s.gateway.Load() != nil }

// HasFailed reports whether the store has not answered a ping since a failed call.
func (s *Store) HasFailed() bool { return s.hasFailed.Load() }

func (r *Router) getGateway(node *protocol.Node) *Store {
	gateway := r.GetStore(node.ID())
	if gateway.gateway.Load() != node {
		gateway.gateway.Store(node)
	}
	return gateway
}

// FindGateway returns the active gateway with the ID, or nil.
func (r *Router) FindGateway(id protocol.NodeID) *Store {
	if node := r.findGatewayNode(id); node != nil {
		return r.getGateway(node)
	}
	return nil
}

// findGatewayNode returns the entry of the active gateway with the ID, or nil.
func (r *Router) findGatewayNode(id protocol.NodeID) *protocol.Node {
	for _, node := range r.meta.GetGateways().ListNodes() {
		if node.ID() == id {
			return node
		}
	}
	return nil
}
