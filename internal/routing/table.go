package routing

import (
	"iter"
	"sort"
	"unsafe"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// minSeekPieceCount is the number of pieces after which a seek costs less than comparing each key.
const minSeekPieceCount = 8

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
	byEndKey entryMap
	// runs is nil unless the table is a router's.
	runs *entryMap
}

// entryMap has disjoint key ranges by their end keys.
type entryMap struct{ btree.Map[string, tableEntry] }

func (m *entryMap) findFirstEndingAfter(key string) (endKey string, found tableEntry, isFound bool) {
	m.Ascend(key, func(candidateEndKey string, candidate tableEntry) bool {
		endKey, found, isFound = candidateEndKey, candidate, candidateEndKey != key
		return !isFound
	})
	return endKey, found, isFound
}

// tableEntry has all that grouping by store reads, so that a scan of thousands of regions touches only
// the tree's nodes. Neighbors share the memory of their common bound, which compares without being read.
type tableEntry struct {
	region   *Region
	startKey string
	// candidates are the leader, or 0, and two other voters.
	candidates [3]protocol.NodeID
}

func newTableEntry(region *Region) tableEntry {
	entry := tableEntry{region: region, startKey: viewAsString(region.Span.Start)}
	candidates := append(entry.candidates[:0], region.Leader)
	for _, id := range region.Voters {
		if id != region.Leader && len(candidates) < cap(candidates) {
			candidates = append(candidates, id)
		}
	}
	return entry
}

// viewAsString returns key without a copy. Keys are immutable.
func viewAsString(key keys.Key) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// viewAsKey is the inverse of viewAsString.
func viewAsKey(key string) keys.Key { return unsafe.Slice(unsafe.StringData(key), len(key)) }

// Clone returns a copy-on-write copy in constant time.
func (t *Table) Clone() *Table {
	cloned := &Table{byEndKey: entryMap{*t.byEndKey.Copy()}}
	if t.runs != nil {
		cloned.runs = &entryMap{*t.runs.Copy()}
	}
	return cloned
}

// Len returns the number of regions.
func (t *Table) Len() int { return t.byEndKey.Len() }

// Find returns the region that contains key, or nil.
func (t *Table) Find(key keys.Key) *Region {
	var found *Region
	t.byEndKey.Ascend(viewAsString(key), func(endKey string, entry tableEntry) bool {
		if endKey == viewAsString(key) {
			return true
		}
		if entry.startKey <= viewAsString(key) {
			found = entry.region
		}
		return false
	})
	return found
}

// findDeposedLeader returns the cached leader of the route's region if route names another in a later term, and otherwise 0.
func (t *Table) findDeposedLeader(route *protocol.RegionRoute) protocol.NodeID {
	known := t.FindEndingAt(route.GetRegion().GetEndKey())
	if known == nil || known.ID != route.GetRegion().ID() || route.GetLeaderTerm() <= known.Route.GetLeaderTerm() ||
		route.GetLeaderNodeId() == 0 || protocol.NodeID(route.GetLeaderNodeId()) == known.Leader {
		return 0
	}
	return known.Leader
}

// CountRegions returns about the number of regions that overlap span, in logarithmic time.
func (t *Table) CountRegions(span keys.Span) int {
	countEndsUpTo := func(key keys.Key) int {
		return sort.Search(t.Len(), func(i int) bool {
			endKey, _, _ := t.byEndKey.GetAt(i)
			return endKey > viewAsString(key)
		})
	}
	return countEndsUpTo(span.End) - countEndsUpTo(span.Start) + 1
}

// FindEndingAt returns the region whose end key is key, or nil.
func (t *Table) FindEndingAt(key keys.Key) *Region {
	entry, _ := t.byEndKey.Get(viewAsString(key))
	return entry.region
}

// Cut yields the pieces that span is cut into at region boundaries, in key order, each with its
// region. The pieces cover span exactly. The region of a gap is nil.
func (t *Table) Cut(span keys.Span) iter.Seq2[keys.Span, *Region] {
	return func(yield func(keys.Span, *Region) bool) {
		t.byEndKey.visitPieces(span, func(piece keys.Span, entry tableEntry) bool { return yield(piece, entry.region) })
	}
}

// visitPieces is Table.Cut with the entries.
func (m *entryMap) visitPieces(span keys.Span, visit func(keys.Span, tableEntry) bool) {
	start, end := viewAsString(span.Start), viewAsString(span.End)
	if start >= end {
		return
	}
	// last is the first region that reaches end. Looking it up spares a comparison for each region before it.
	var last *Region
	isDone, pieceCount := false, 0
	visitUpTo := func(pieceEnd string, entry tableEntry) {
		isDone = !visit(keys.Span{Start: viewAsKey(start), End: viewAsKey(pieceEnd)}, entry)
		start, pieceCount = pieceEnd, pieceCount+1
	}
	m.Ascend(start, func(endKey string, entry tableEntry) bool {
		if pieceCount == 0 && endKey == start {
			return true
		}
		if entry.startKey != start && entry.startKey > start {
			if entry.startKey >= end {
				return false
			} else if visitUpTo(entry.startKey, tableEntry{}); isDone {
				return false
			}
		}
		if entry.region == last || last == nil && endKey >= end {
			visitUpTo(end, entry)
			isDone = true
			return false
		}
		if last == nil && pieceCount == minSeekPieceCount {
			m.Ascend(end, func(_ string, entry tableEntry) bool {
				last = entry.region
				return false
			})
		}
		visitUpTo(endKey, entry)
		return !isDone
	})
	if !isDone {
		visitUpTo(end, tableEntry{})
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
	t.byEndKey.Ascend(viewAsString(inserted.Span.Start), func(endKey string, next tableEntry) bool {
		if endKey == viewAsString(inserted.Span.Start) {
			inserted.Span.Start = viewAsKey(endKey)
			return true
		} else if next.startKey == viewAsString(inserted.Span.End) {
			inserted.Span.End = viewAsKey(next.startKey)
		}
		return false
	})
	t.byEndKey.Set(viewAsString(inserted.Span.End), newTableEntry(inserted))
	if t.runs != nil {
		t.updateRuns(inserted, removed)
	}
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

// ListRegions returns the region of each piece of spans, or nil if one has no route.
func (t *Table) ListRegions(spans []keys.Span) (regions []*Region) {
	for _, span := range spans {
		for _, region := range t.Cut(span) {
			if region == nil {
				return nil
			}
			regions = append(regions, region)
		}
	}
	return regions
}
