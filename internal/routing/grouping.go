package routing

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// SpanBatch is the part of a set of spans that goes to one store.
type SpanBatch struct {
	Store *Store
	// Spans keeps the order of the input. Adjacent pieces of one span are joined.
	Spans []keys.Span
	// RegionCount is the number of regions that Spans overlap, if the input is sorted.
	RegionCount int

	lastRegion *Region
}

// addPiece extends the last span if piece follows it directly.
func (b *SpanBatch) addPiece(piece keys.Span, region *Region, isAdjacent bool) {
	if region != b.lastRegion {
		b.lastRegion = region
		b.RegionCount++
	}
	if isAdjacent {
		b.Spans[len(b.Spans)-1].End = piece.End
		return
	}
	if len(b.Spans) == cap(b.Spans) {
		b.Spans = slices.Grow(b.Spans, len(b.Spans)) // append alone would copy a long slice five times over.
	}
	b.Spans = append(b.Spans, piece)
}

// GroupSpans cuts the disjoint spans at the cached region boundaries and groups the pieces by the store
// that ChooseStore returns, unless that is slow. The batches and the gaps, which have no route, cover spans exactly.
func (r *Router) GroupSpans(spans []keys.Span, replicaRead protocol.ReplicaRead, attempt int) (batches []SpanBatch, gaps []keys.Span) {
	return (&spanGrouper{router: r, replicaRead: replicaRead, attempt: attempt}).groupSpans(spans)
}

// spanGrouper is the state of one grouping.
type spanGrouper struct {
	router      *Router
	replicaRead protocol.ReplicaRead
	attempt     int
	// excluded are avoided like slow stores.
	excluded []*Store
	// zone, if not empty, has the replicas to prefer. Otherwise those are the leaders.
	zone string

	batches      []SpanBatch
	batchIndexes map[protocol.NodeID]int
	// preferences has, for each store that was a candidate, the index of its batch, or noBatch if it is passed over.
	preferences map[protocol.NodeID]int
}

const (
	noBatch = -1
	// maxRunLength bounds the consecutive regions that follow the first one's choice, so that the substitutes of a leader share its load.
	maxRunLength = 256
)

func (g *spanGrouper) groupSpans(spans []keys.Span) (batches []SpanBatch, gaps []keys.Span) {
	table := g.router.Snapshot()
	g.batchIndexes, g.preferences = map[protocol.NodeID]int{}, map[protocol.NodeID]int{}
	// Consecutive regions with the same replicas go to one store, where they may share a span and a segment.
	var runCandidates [3]protocol.NodeID
	runIndex, runLength := noBatch, maxRunLength
	for _, span := range spans {
		previousIndex := noBatch
		table.visitPieces(span, func(piece keys.Span, entry tableEntry) bool {
			index := noBatch
			if entry.region == nil {
				gaps = append(gaps, piece)
			} else {
				if runLength == maxRunLength || entry.candidates != runCandidates || g.attempt > 0 {
					runIndex, runLength, runCandidates = g.chooseBatch(&entry), 0, entry.candidates
				}
				index, runLength = runIndex, runLength+1
				g.batches[index].addPiece(piece, entry.region, index == previousIndex)
			}
			previousIndex = index
			return true
		})
	}
	return g.batches, gaps
}

// chooseBatch reads the region itself only if no preferred replica is usable.
func (g *spanGrouper) chooseBatch(entry *tableEntry) int {
	candidates := entry.candidates[:1]
	if g.zone != "" {
		candidates = entry.candidates[:]
	} else if g.attempt > 0 || g.replicaRead == protocol.ReplicaRead_REPLICA_READ_FOLLOWER {
		candidates = nil
	}
	for _, id := range candidates {
		index, isKnown := g.preferences[id]
		if !isKnown {
			index = noBatch
			if store := g.router.GetStore(id); !slices.Contains(g.excluded, store) && store.isResponsive() && (g.zone == "" || g.router.meta.FindStore(id).Zone == g.zone) {
				index = g.getBatchIndex(store)
			}
			g.preferences[id] = index
		}
		if index != noBatch {
			return index
		}
	}
	return g.getBatchIndex(g.router.chooseReadStore(entry.region, g.replicaRead, g.attempt, g.excluded))
}

func (g *spanGrouper) getBatchIndex(store *Store) int {
	index, exists := g.batchIndexes[store.ID]
	if !exists {
		index, g.batchIndexes[store.ID] = len(g.batches), len(g.batches)
		g.batches = append(g.batches, SpanBatch{Store: store})
	}
	return index
}
