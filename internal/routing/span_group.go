package routing

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
)

const (
	// DefaultMaxFanOut is the number of stores above which a scan goes through coordinators.
	DefaultMaxFanOut = 64
	// coordinatorCount stores of each subtree take turns. More would each need connections to all its stores.
	coordinatorCount = 4
	// minDelegatedCount is the number of batches from which a coordinator is worth its round trip.
	minDelegatedCount = 4
)

// SpanGroup is the batches that one request carries.
type SpanGroup struct {
	// Store is the store of the only batch, or else the coordinator of all batches.
	Store   *Store
	Batches []SpanBatch
	// Round is shared by the groups that were dispatched together.
	Round *Round
}

// IsDelegated reports whether Store is a coordinator.
func (g SpanGroup) IsDelegated() bool { return len(g.Batches) > 1 }

// ListSpans returns the spans of all batches, in no particular order.
func (g SpanGroup) ListSpans() (spans []keys.Span) {
	for _, batch := range g.Batches {
		spans = append(spans, batch.Spans...)
	}
	return spans
}

// DispatchSpanGroups is DispatchSpans with a fan-out tree. If mayDelegate is set and the spans go to more
// than MaxFanOut stores, send gets about the square root of the cluster's size in groups.
func (r *Router) DispatchSpanGroups(
	ctx context.Context, replicaRead protocol.ReplicaRead, spans []keys.Span, mayDelegate bool,
	send func(context.Context, SpanGroup) (rejected []keys.Span, err error),
) error {
	return dispatcher[keys.Span, SpanGroup]{
		router: r,
		group: func(spans []keys.Span, attempt int) ([]SpanGroup, []keys.Span) {
			batches, gaps := r.GroupSpans(spans, replicaRead, attempt)
			var groups []SpanGroup
			// A retry goes directly, because the coordinator may be what has failed.
			if mayDelegate && attempt == 0 && len(batches) > r.MaxFanOut {
				groups = r.delegateBatches(batches)
			} else {
				groups = appendDirectGroups(nil, batches)
			}
			round := NewRound(len(groups))
			for i := range groups {
				groups[i].Round = round
			}
			return groups, gaps
		},
		listWork: SpanGroup.ListSpans,
		getSpan:  func(span keys.Span) keys.Span { return span },
		send:     send,
	}.run(ctx, spans)
}

func appendDirectGroups(groups []SpanGroup, batches []SpanBatch) []SpanGroup {
	for i := range batches {
		groups = append(groups, SpanGroup{Store: batches[i].Store, Batches: batches[i : i+1]})
	}
	return groups
}

func (r *Router) delegateBatches(batches []SpanBatch) (groups []SpanGroup) {
	tree := r.getTree()
	subtrees := make([][]SpanBatch, len(tree.coordinators))
	for _, batch := range batches {
		index := tree.findSubtree(batch.Store.ID)
		subtrees[index] = append(subtrees[index], batch)
	}
	turn := r.coordinatorTurn.Add(1)
	for index, members := range subtrees {
		coordinator := chooseCoordinator(tree.coordinators[index], turn, nil)
		if coordinator == nil || len(members) < max(min(minDelegatedCount, r.MaxFanOut), 2) {
			groups = appendDirectGroups(groups, members)
		} else {
			groups = append(groups, SpanGroup{Store: coordinator, Batches: members})
		}
	}
	return groups
}

// chooseCoordinator returns a responsive candidate other than excluded, or nil.
func chooseCoordinator(candidates []*Store, turn uint64, excluded *Store) *Store {
	for i := range uint64(len(candidates)) {
		if store := candidates[(turn+i)%uint64(len(candidates))]; store != excluded && store.isResponsive() {
			return store
		}
	}
	return nil
}

// FindAlternative returns groups that cover the spans of group without a request to its Store, or nil.
func (r *Router) FindAlternative(group SpanGroup, replicaRead protocol.ReplicaRead) []SpanGroup {
	if group.IsDelegated() {
		tree := r.getTree()
		candidates := tree.coordinators[tree.findSubtree(group.Store.ID)]
		if other := chooseCoordinator(candidates, r.coordinatorTurn.Load(), group.Store); other != nil {
			return []SpanGroup{{Store: other, Batches: group.Batches}}
		}
		return nil
	}
	batches, gaps := r.groupSpans(group.Batches[0].Spans, replicaRead, 0, group.Store)
	if len(gaps) > 0 || slices.ContainsFunc(batches, func(batch SpanBatch) bool { return batch.Store == group.Store }) {
		return nil
	}
	return appendDirectGroups(nil, batches)
}

// fanOutTree divides the stores into subtrees by their random IDs. All gateways derive the same tree, and
// it rarely changes, so the connections from a coordinator to its subtree are few and stay open.
type fanOutTree struct {
	directory *metaclient.Directory
	// coordinators has the candidates of each subtree. It is not empty.
	coordinators [][]*Store
}

func (t *fanOutTree) findSubtree(id protocol.NodeID) int {
	return int(uint64(id) % uint64(len(t.coordinators)))
}

func (r *Router) getTree() *fanOutTree {
	directory := r.meta.GetDirectory()
	if tree := r.tree.Load(); tree != nil && tree.directory == directory {
		return tree
	}
	var stores []*protocol.Node
	for _, node := range *directory {
		if !node.IsReplaced {
			stores = append(stores, node)
		}
	}
	slices.SortFunc(stores, func(a, b *protocol.Node) int { return cmp.Compare(a.NodeId, b.NodeId) })
	tree := &fanOutTree{directory: directory, coordinators: make([][]*Store, max(int(math.Sqrt(float64(len(stores)))), 1))}
	for _, node := range stores {
		if candidates := &tree.coordinators[tree.findSubtree(node.ID())]; node.IsLive && len(*candidates) < coordinatorCount {
			*candidates = append(*candidates, r.GetStore(node.ID()))
		}
	}
	r.tree.Store(tree)
	return tree
}
