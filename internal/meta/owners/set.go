// Package owners is the meta group's view of the gateways that own stores: the set that heartbeat responses
// distribute, and the rule for their weights. Package ownership assigns the machines from both.
package owners

import (
	"cmp"
	"slices"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// Set holds the gateways that can own stores. The zero value is empty. Only Changes is safe for concurrent use.
type Set struct {
	// Changes fires after each change.
	Changes syncutil.Broadcast

	// nodes is in ascending order of ID. It is replaced, never modified.
	nodes []*protocol.Node
	// fingerprint covers the IDs, which are random, and the weights. A gateway's addresses never change.
	fingerprint uint64
	// gateways is nil until RankOwners needs it.
	gateways *ownership.Gateways
}

func computeFingerprint(node *protocol.Node) uint64 {
	return node.GetNodeId() * uint64(2*node.GetOwnerWeightExponent()+1)
}

// RecordNode adds or updates node if it is an active gateway, and otherwise removes it.
func (s *Set) RecordNode(node *protocol.Node) {
	index, isListed := slices.BinarySearchFunc(s.nodes, node.NodeId, func(owner *protocol.Node, id uint64) int { return cmp.Compare(owner.NodeId, id) })
	var added []*protocol.Node
	fingerprint, endIndex := s.fingerprint, index
	if isListed {
		fingerprint, endIndex = fingerprint^computeFingerprint(s.nodes[index]), index+1
	}
	if node.IsActive() && node.PeerAddress != "" {
		fingerprint, added = fingerprint^computeFingerprint(node), []*protocol.Node{node}
	}
	if fingerprint != s.fingerprint {
		s.nodes, s.fingerprint, s.gateways = slices.Concat(s.nodes[:index], added, s.nodes[endIndex:]), fingerprint, nil
		s.Changes.Fire()
	}
}

// RankOwners is that of ownership.Gateways.
func (s *Set) RankOwners(store *protocol.Node) []*protocol.Node {
	if s.gateways == nil {
		s.gateways = ownership.NewGateways(s.nodes)
	}
	return s.gateways.RankOwners(store)
}

// ListNodes returns the gateways. The caller must not modify the result.
func (s *Set) ListNodes() []*protocol.Node { return s.nodes }

// ListIfChanged returns no nodes to a caller that has the set with knownFingerprint.
func (s *Set) ListIfChanged(knownFingerprint uint64) (nodes []*protocol.Node, fingerprint uint64) {
	if knownFingerprint == s.fingerprint {
		return nil, s.fingerprint
	}
	return s.nodes, s.fingerprint
}
