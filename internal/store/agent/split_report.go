package agent

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// The route of one part of a split replaces that of the whole region. Reported alone, it would leave the other parts without a
// route until the next report, which follows after over half a second among 3,000 stores. Their readers and writers would wait.

// unreportedSplits has the regions that this store has begun to split, as they were before, until meta has a later epoch of theirs.
type unreportedSplits struct {
	mutex   sync.Mutex
	parents map[regionVersion]*protocol.RegionDescriptor
}

type regionVersion struct {
	id    protocol.RegionID
	epoch uint64
}

func (s *unreportedSplits) add(parent *protocol.RegionDescriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parents == nil {
		s.parents = map[regionVersion]*protocol.RegionDescriptor{}
	}
	s.parents[regionVersion{parent.ID(), parent.Epoch}] = parent
}

func (s *unreportedSplits) remove(parents []*protocol.RegionDescriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, parent := range parents {
		delete(s.parents, regionVersion{parent.ID(), parent.Epoch})
	}
}

func (s *unreportedSplits) list() []*protocol.RegionDescriptor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.parents), func(a, b *protocol.RegionDescriptor) int { return keys.CompareStarts(a.Span(), b.Span()) })
}

// describeSplits returns the local regions that have replaced the parents of unreported splits in span, and those parents.
func (a *Agent) describeSplits(span keys.Span) (parts []*protocol.RegionStatus, parents []*protocol.RegionDescriptor) {
	for _, parent := range a.unreportedSplits.list() {
		if replica := a.Host.GetReplica(parent.ID()); replica != nil && replica.Region().Epoch == parent.Epoch || !parent.Span().Overlaps(span) {
			continue
		}
		parents = append(parents, parent)
		_, isLeader := a.findLeaderStatus(parent.ID())
		// A part may split again meanwhile, so each is looked up at the end of the last.
		for key := parent.StartKey; bytes.Compare(key, parent.EndKey) < 0; {
			found := a.describeRegions(keys.PointSpan(key))
			if len(found) == 0 || bytes.Compare(found[0].Route.Region.EndKey, key) <= 0 {
				break
			}
			// The leader of a split leads each part after one sync. Any report with a term replaces this hint.
			if route := found[0].Route; route.LeaderNodeId == 0 && isLeader {
				route.LeaderNodeId, route.LeaderTerm = uint64(a.NodeID), 0
			}
			parts, key = append(parts, found[0]), found[0].Route.Region.EndKey
		}
	}
	return parts, parents
}
