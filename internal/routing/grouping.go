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
}

// addPiece extends the last span if piece follows it directly.
func (b *SpanBatch) addPiece(piece keys.Span, isAdjacent bool) {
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
	// maxSubstitutedCount bounds the consecutive regions that go to one substitute of their leader, so that the substitutes share its load.
	maxSubstitutedCount = 256
)

// groupSpans gives consecutive regions with the same replicas to one store, where they may share a span and a segment.
func (g *spanGrouper) groupSpans(spans []keys.Span) (batches []SpanBatch, gaps []keys.Span) {
	table := g.router.Snapshot()
	g.batchIndexes, g.preferences = map[protocol.NodeID]int{}, map[protocol.NodeID]int{}
	var previousIndex int
	addPiece := func(piece keys.Span, index int) {
		g.batches[index].addPiece(piece, index == previousIndex)
		previousIndex = index
	}
	var substitutedCandidates [3]protocol.NodeID
	substituteIndex, substitutedCount := noBatch, maxSubstitutedCount
	addSubstitutedPiece := func(piece keys.Span, entry tableEntry) bool {
		if substitutedCount == maxSubstitutedCount || entry.candidates != substitutedCandidates || g.attempt > 0 {
			substituteIndex = g.getBatchIndex(g.router.chooseReadStore(entry.region, g.replicaRead, g.attempt, g.excluded))
			substitutedCount, substitutedCandidates = 0, entry.candidates
		}
		substitutedCount++
		addPiece(piece, substituteIndex)
		return true
	}
	for _, span := range spans {
		previousIndex = noBatch
		table.getRuns().visitPieces(span, func(piece keys.Span, run tableEntry) bool {
			if run.region == nil {
				gaps, previousIndex = append(gaps, piece), noBatch
			} else if index := g.findPreferredBatch(&run); index != noBatch {
				addPiece(piece, index)
			} else {
				table.byEndKey.visitPieces(piece, addSubstitutedPiece)
			}
			return true
		})
	}
	return g.batches, gaps
}

// findPreferredBatch returns noBatch if no preferred replica is usable. It does not read the entry's region.
func (g *spanGrouper) findPreferredBatch(entry *tableEntry) int {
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
	return noBatch
}

func (g *spanGrouper) getBatchIndex(store *Store) int {
	index, exists := g.batchIndexes[store.ID]
	if !exists {
		index, g.batchIndexes[store.ID] = len(g.batches), len(g.batches)
		g.batches = append(g.batches, SpanBatch{Store: store})
	}
	return index
}
