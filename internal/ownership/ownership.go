// Package ownership assigns each storage machine to the gateways, in order of preference. The first is the
// owner of the machine's stores, which carries their traffic with the rest of the cluster, and the second is
// the standby.
//
// Ownership is a hint. Nodes may briefly disagree about it, and a message may take any path.
//
// The order comes from rendezvous hashing of the machine's and the gateways' names. It needs no list of the
// machines, a restarted gateway regains its machines, and those of a lost gateway spread over all others.
// The gateways' weights then decide only which of the first two is the owner, so a change of weight needs no new connection.
package ownership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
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
	if len(ranking) >= LinkCount && ranking[0].OwnerWeightExponent < ranking[1].OwnerWeightExponent {
		// A gateway with half the weight of its standbys keeps half of its machines.
		keptShare := math.Pow(math.Sqrt2, float64(ranking[0].OwnerWeightExponent-ranking[1].OwnerWeightExponent))
		if float64(hashNames(machine, "")) >= keptShare*math.MaxUint64 {
			ranking[0], ranking[1] = ranking[1], ranking[0]
		}
	}
	g.rankings.Store(machine, ranking)
	return ranking
}

// Rank returns a copy of candidates in the order that machine prefers. Candidates with equal names keep their order.
func Rank[Candidate any](machine string, candidates []Candidate, getName func(Candidate) string) []Candidate {
	scores := make(map[string]uint64, len(candidates))
	for _, candidate := range candidates {
		scores[getName(candidate)] = hashNames(machine, getName(candidate))
	}
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int { return cmp.Compare(scores[getName(a)], scores[getName(b)]) })
}

func hashNames(machine, candidate string) uint64 {
	digest := sha256.Sum256([]byte(machine + "\x00" + candidate))
	return binary.BigEndian.Uint64(digest[:])
}
