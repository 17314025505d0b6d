package routing

import (
	"bytes"
	"iter"
	"unsafe"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Region is a route, decoded so that reading it follows few pointers. It is immutable.
type Region struct {
	Span  keys.Span
	ID    protocol.RegionID
	Epoch protocol.Epoch
	// Leader is a hint, or 0.
	Leader protocol.NodeID
	// Voters are the stores of all replicas except learners.
	Voters []protocol.NodeID
	Route  *protocol.RegionRoute

	voterStorage [4]protocol.NodeID
}

// NewRegion decodes route, which must not change afterwards.
func NewRegion(route *protocol.RegionRoute) *Region {
	descriptor := route.GetRegion()
	region := &Region{
		Span:   descriptor.Span(),
		ID:     descriptor.ID(),
		Epoch:  protocol.Epoch(descriptor.GetEpoch()),
		Leader: protocol.NodeID(route.GetLeaderNodeId()),
		Route:  route,
	}
	region.Voters = region.voterStorage[:0]
	for _, replica := range descriptor.GetReplicas() {
		if replica.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER {
			region.Voters = append(region.Voters, replica.Node())
		}
	}
	return region
}

// Table is a set of disjoint regions in key order. The zero value is empty. Concurrent reads are
// safe while nothing calls Insert or Clone.
type Table struct {
	byEndKey btree.Map[string, *Region]
}

// viewAsString returns key without a copy. Keys are immutable.
func viewAsString(key keys.Key) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// Clone returns a copy-on-write copy in constant time.
func (t *Table) Clone() *Table { return &Table{byEndKey: *t.byEndKey.Copy()} }

// Len returns the number of regions.
func (t *Table) Len() int { return t.byEndKey.Len() }

// Find returns the region that contains key, or nil.
func (t *Table) Find(key keys.Key) *Region {
	var found *Region
	t.byEndKey.Ascend(viewAsString(key), func(endKey string, region *Region) bool {
		if endKey == viewAsString(key) {
			return true
		}
		if bytes.Compare(region.Span.Start, key) <= 0 {
			found = region
		}
		return false
	})
	return found
}

// FindEndingAt returns the region whose end key is key, or nil.
func (t *Table) FindEndingAt(key keys.Key) *Region {
	region, _ := t.byEndKey.Get(viewAsString(key))
	return region
}

// Cut yields the pieces that span is cut into at region boundaries, in key order, each with its
// region. The pieces cover span exactly. The region of a gap is nil.
func (t *Table) Cut(span keys.Span) iter.Seq2[keys.Span, *Region] {
	return func(yield func(keys.Span, *Region) bool) {
		remaining, isFirst := span, true
		isDone := remaining.IsEmpty()
		t.byEndKey.Ascend(viewAsString(span.Start), func(endKey string, region *Region) bool {
			if isDone {
				return false
			}
			if isFirst && endKey == viewAsString(span.Start) {
				return true
			}
			isFirst = false
			if bytes.Compare(remaining.Start, region.Span.Start) < 0 {
				if bytes.Compare(region.Span.Start, remaining.End) >= 0 {
					return false
				}
				if isDone = !yield(keys.Span{Start: remaining.Start, End: region.Span.Start}, nil); isDone {
					return false
				}
				remaining.Start = region.Span.Start
			}
			piece := remaining
			if isDone = bytes.Compare(remaining.End, region.Span.End) <= 0; !isDone {
				piece.End, remaining.Start = region.Span.End, region.Span.End
			}
			isDone = !yield(piece, region) || isDone
			return !isDone
		})
		if !isDone {
			yield(remaining, nil)
		}
	}
}

// Insert adds route and removes the regions that it overlaps, unless one of them is as recent.
// It returns the new entry, or nil if the table is unchanged. A leader hint survives a change of
// the descriptor unless route has a more recent one.
func (t *Table) Insert(route *protocol.RegionRoute) (inserted *Region, removed []*Region) {
	route = t.combineWithKnown(route)
	if route == nil {
		return nil, nil
	}
	for _, region := range t.Cut(route.Region.Span()) {
		if region != nil {
			removed = append(removed, region)
		}
	}
	for _, region := range removed {
		t.byEndKey.Delete(viewAsString(region.Span.End))
	}
	inserted = NewRegion(route)
	t.byEndKey.Set(viewAsString(inserted.Span.End), inserted)
	return inserted, removed
}

// combineWithKnown returns the route to store for route's range, or nil if route brings nothing new.
func (t *Table) combineWithKnown(route *protocol.RegionRoute) *protocol.RegionRoute {
	descriptor := route.GetRegion()
	if descriptor.Span().IsEmpty() {
		return nil
	}
	for _, known := range t.Cut(descriptor.Span()) {
		if known == nil {
			continue
		}
		isNewer := descriptor.Epoch > uint64(known.Epoch)
		if known.ID != descriptor.ID() {
			if !isNewer {
				return nil
			}
			continue
		}
		hasNewerLeader := route.LeaderNodeId != 0 && (known.Leader == 0 || route.LeaderTerm > known.Route.LeaderTerm)
		switch {
		case !isNewer && !hasNewerLeader:
			return nil
		case !isNewer:
			// A region keeps its start key, so this is the first overlap, and the result overlaps no other.
			return &protocol.RegionRoute{Region: known.Route.Region, LeaderNodeId: route.LeaderNodeId, LeaderTerm: route.LeaderTerm}
		case !hasNewerLeader && descriptor.FindReplica(known.Leader) != nil:
			route = &protocol.RegionRoute{Region: descriptor, LeaderNodeId: uint64(known.Leader), LeaderTerm: known.Route.LeaderTerm}
		}
	}
	return route
}
