package routing

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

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
	// maxWideScanCount bounds the scans of many stores that one gateway runs at a time.
	maxWideScanCount = 2
	// With concentratedZoneCount zones, each has a replica of every region.
	concentratedZoneCount = 3
	// maxConcentratedBytes of rows on a store take about as long to scan as a request takes to set up.
	maxConcentratedBytes = 16 << 20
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
	releaseSlot, err := r.admitScan(ctx, spans)
	if err != nil {
		return err
	}
	defer releaseSlot()
	var firstRound *Round // It is set before the first request is sent.
	return dispatcher[keys.Span, SpanGroup]{
		router: r,
		group: func(spans []keys.Span, attempt int) ([]SpanGroup, []keys.Span) {
			grouper := spanGrouper{router: r, replicaRead: replicaRead, attempt: attempt}
			if attempt == 0 && replicaRead == protocol.ReplicaRead_REPLICA_READ_ANY {
				grouper.zone = r.chooseZone(spans)
			}
			batches, gaps := grouper.groupSpans(spans)
			var groups []SpanGroup
			// A retry goes directly, because the coordinator may be what has failed.
			if mayDelegate && attempt == 0 && len(batches) > r.MaxFanOut {
				groups = r.delegateBatches(batches)
			} else {
				groups = appendDirectGroups(nil, batches)
			}
			round := NewRound(len(groups))
			switch {
			case round != nil:
				round.onMedian = releaseSlot
			case firstRound != nil:
				round = firstRound.newRetryRound()
			default:
				releaseSlot()
			}
			if attempt == 0 {
				firstRound = round
			}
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

// admitScan makes a scan of many stores wait for a slot, first in, first out. In an overload, scans then
// queue here, and not on the stores, where they would delay heartbeats and commits. The caller
// releases the slot once half of the stores have answered, so a slow client or store holds none.
func (r *Router) admitScan(ctx context.Context, spans []keys.Span) (releaseSlot func(), err error) {
	if r.countWideScanRegions(spans) == 0 {
		return func() {}, nil
	}
	if err := r.wideScanSlots.Acquire(ctx); err != nil {
		return nil, err
	}
	return sync.OnceFunc(r.wideScanSlots.Release), nil
}

// countWideScanRegions estimates the regions of the sorted spans. It returns 0 unless both they and the
// cluster's stores are more than MaxFanOut.
func (r *Router) countWideScanRegions(spans []keys.Span) int {
	if len(*r.meta.GetDirectory()) <= r.MaxFanOut || len(spans) == 0 {
		return 0
	}
	table, regionCount := r.Snapshot(), len(spans)
	for i := 0; i < len(spans) && len(spans) <= r.MaxFanOut; i++ {
		regionCount += table.CountRegions(spans[i]) - 1
	}
	if regionCount <= r.MaxFanOut {
		return 0
	}
	return regionCount
}

// chooseZone returns the zone whose replicas should serve the sorted spans, or "" for the leaders. One zone
// of three has every region on a third of the stores. That saves two thirds of the messages and of the
// stores' set-up work, but also of the cores, so it is for scans that have little data on each of many stores.
func (r *Router) chooseZone(spans []keys.Span) string {
	size := uint64(r.countWideScanRegions(spans)) * r.meta.GetRegionSize()
	if size == 0 || size > uint64(len(*r.meta.GetDirectory()))*maxConcentratedBytes {
		return ""
	}
	if zones := r.getTree().zones; len(zones) == concentratedZoneCount {
		return zones[rand.N(len(zones))]
	}
	return ""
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
		// A coordinator of all batches would have no peer to be compared with, and could not be hedged.
		if coordinator == nil || len(members) < max(min(minDelegatedCount, r.MaxFanOut), 2) || len(members) == len(batches) {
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
	batches, gaps := (&spanGrouper{router: r, replicaRead: replicaRead, excluded: group.Store}).groupSpans(group.Batches[0].Spans)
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
	// zones are those of the live stores.
	zones []string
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
	tree := &fanOutTree{directory: directory, coordinators: make([][]*Store, max(int(math.Sqrt(float64(len(stores)))), 2))}
	for _, node := range stores {
		if node.IsLive && !slices.Contains(tree.zones, node.Zone) {
			tree.zones = append(tree.zones, node.Zone)
		}
		if candidates := &tree.coordinators[tree.findSubtree(node.ID())]; node.IsLive && len(*candidates) < coordinatorCount {
			*candidates = append(*candidates, r.GetStore(node.ID()))
		}
	}
	r.tree.Store(tree)
	return tree
}
