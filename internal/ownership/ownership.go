// Package ownership assigns each storage machine to the gateways, in order of preference. The first is the
// owner of the machine's stores, which carries their traffic with the rest of the cluster, and the second is
// the standby.
//
// Ownership is a hint. Nodes may briefly disagree about it, and a message may take any path.
//
// The order comes from rendezvous hashing of the machine's and the gateways' names. It needs no list of the
// machines, a restarted gateway regains its machines, and those of a lost gateway spread over all others.
package ownership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"tessel/internal/protocol"
)

// LinkCount is the number of gateways with which a store keeps a link: its owner and its standby.
const LinkCount = 2

// Gateways is an immutable set of the gateways that can own stores. It is safe for concurrent use.
type Gateways struct {
	nodes []*protocol.Node
	// rankings maps a machine's name to its []*protocol.Node.
	rankings sync.Map
}

// NewGateways retains nodes.
func NewGateways(nodes []*protocol.Node) *Gateways { return &Gateways{nodes: nodes} }

// ListNodes returns the gateways. The caller must not modify the result.
func (g *Gateways) ListNodes() []*protocol.Node { return g.nodes }

// RankOwners returns all gateways in the order that the store prefers. The caller must not modify the result.
func (g *Gateways) RankOwners(store *protocol.Node) []*protocol.Node {
	machine := store.GetMachineName()
	if ranking, ok := g.rankings.Load(machine); ok {
		return ranking.([]*protocol.Node)
	}
	ranking := Rank(machine, g.nodes, (*protocol.Node).GetName)
	g.rankings.Store(machine, ranking)
	return ranking
}

// Rank returns a copy of candidates in the order that machine prefers. Candidates with equal names keep their order.
func Rank[Candidate any](machine string, candidates []Candidate, getName func(Candidate) string) []Candidate {
	scores := make(map[string]uint64, len(candidates))
	for _, candidate := range candidates {
		digest := sha256.Sum256([]byte(machine + "\x00" + getName(candidate)))
		scores[getName(candidate)] = binary.BigEndian.Uint64(digest[:])
	}
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int { return cmp.Compare(scores[getName(a)], scores[getName(b)]) })
}
