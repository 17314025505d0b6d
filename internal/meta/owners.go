package meta

import (
	"cmp"
	"slices"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// ownerSet holds the gateways that can own stores. The zero value is empty.
type ownerSet struct {
	// nodes is in ascending order of ID. It is replaced, never modified.
	nodes []*protocol.Node
	// fingerprint is the XOR of the IDs, which are random. A gateway's addresses never change.
	fingerprint uint64
	// gateways is nil until rankOwners needs it.
	gateways *ownership.Gateways
	changes  syncutil.Broadcast
}

// recordNode adds node if it is an active gateway, and otherwise removes it.
func (s *ownerSet) recordNode(node *protocol.Node) {
	index, isListed := slices.BinarySearchFunc(s.nodes, node.NodeId, func(owner *protocol.Node, id uint64) int { return cmp.Compare(owner.NodeId, id) })
	if isListed == (node.IsActive() && node.PeerAddress != "") {
		return
	}
	if s.nodes, s.fingerprint = slices.Clone(s.nodes), s.fingerprint^node.NodeId; isListed {
		s.nodes = slices.Delete(s.nodes, index, index+1)
	} else {
		s.nodes = slices.Insert(s.nodes, index, node)
	}
	s.gateways = nil
	s.changes.Fire()
}

func (s *ownerSet) rankOwners(store *protocol.Node) []*protocol.Node {
	if s.gateways == nil {
		s.gateways = ownership.NewGateways(s.nodes)
	}
	return s.gateways.RankOwners(store)
}

// listIfChanged returns nil to a node that has the set with knownFingerprint.
func (s *ownerSet) listIfChanged(knownFingerprint uint64) []*protocol.Node {
	if knownFingerprint == s.fingerprint {
		return nil
	}
	return s.nodes
}
