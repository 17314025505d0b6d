package routing

import (
	"context"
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
	// maxWideScanCount bounds the scans of many stores that one gateway runs at a time.
	maxWideScanCount = 4
	// With concentratedZoneCount zones, each has a replica of every region.
	concentratedZoneCount = 3
	// maxConcentratedBytes of rows on a store take about as long to scan as a request takes to set up.
	maxConcentratedBytes = 16 << 20
)

// SpanGroup is the batches that one request carries.
type SpanGroup struct {
	// Store is the store of the only batch, or else the gateway that coordinates all batches.
	Store   *Store
	Batches []SpanBatch
	// Round is shared by the groups that were dispatched together.
	Round *Round
	// IsHedge is set if the group replaces one whose node is late.
	IsHedge bool
}

// IsDelegated reports whether Store is a coordinator.
func (g SpanGroup) IsDelegated() bool { return g.Store != g.Batches[0].Store }

// ListSpans returns the spans of all batches, in no particular order.
func (g SpanGroup) ListSpans() (spans []keys.Span) {
	for _, batch := range g.Batches {
		spans = append(spans, batch.Spans...)
	}
	return spans
}

// DispatchSpanGroups is DispatchSpans with coordinators. If mayDelegate is set and the router
// HasCoordinators, send gets one group for each owner.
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
			// A retry has no coordinator, because the coordinator may be what has failed.
			if mayDelegate && attempt == 0 && r.HasCoordinators() {
				groups = r.delegateBatches(batches, nil)
			}
			if groups == nil {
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

// HasCoordinators reports whether scans go through the owners. Those would forward the requests of a narrow scan
// anyway, and as coordinators they spare its stores the callback for outcomes and the connections of an exchange.
func (r *Router) HasCoordinators() bool {
	return r.CountGateways() > 1 && r.CountStores() > r.MaxFanOut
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
	// With three stores on a machine, placement puts the leaders on a third of the stores, in all zones.
	if zones := r.listZones(); len(zones.names) == concentratedZoneCount && zones.storesPerMachine < concentratedZoneCount {
		return zones.names[rand.N(len(zones.names))]
	}
	return ""
}

func appendDirectGroups(groups []SpanGroup, batches []SpanBatch) []SpanGroup {
	for i := range batches {
		groups = append(groups, SpanGroup{Store: batches[i].Store, Batches: batches[i : i+1]})
	}
	return groups
}

// delegateBatches groups the batches by the first responsive gateway, other than excluded, that their stores
// prefer. It returns nil if a store has none.
func (r *Router) delegateBatches(batches []SpanBatch, excluded *Store) (groups []SpanGroup) {
	indexes := map[*Store]int{}
	for _, batch := range batches {
		owner := batch.Store.findCoordinator(func(gateway *Store) bool { return gateway != excluded && gateway.isResponsive() })
		if owner == nil {
			return nil
		}
		if _, isKnown := indexes[owner]; !isKnown {
			indexes[owner], groups = len(groups), append(groups, SpanGroup{Store: owner})
		}
		groups[indexes[owner]].Batches = append(groups[indexes[owner]].Batches, batch)
	}
	return groups
}

// findAlternative returns groups that cover the spans of group without a request to excluded, which has its Store, or nil.
func (r *Router) findAlternative(group SpanGroup, replicaRead protocol.ReplicaRead, excluded []*Store) []SpanGroup {
	if group.IsDelegated() {
		return r.delegateBatches(group.Batches, group.Store)
	}
	for {
		batches, gaps := (&spanGrouper{router: r, replicaRead: replicaRead, excluded: excluded}).groupSpans(group.Batches[0].Spans)
		if len(gaps) > 0 || slices.ContainsFunc(batches, func(batch SpanBatch) bool { return slices.Contains(excluded, batch.Store) }) {
			return nil
		}
		pausedIndex := slices.IndexFunc(batches, func(batch SpanBatch) bool { return batch.Store.areHedgesPaused() })
		if pausedIndex < 0 {
			return appendDirectGroups(nil, batches)
		}
		excluded = append(slices.Clip(excluded), batches[pausedIndex].Store)
	}
}

// zoneList has the zones of the live stores of a directory.
type zoneList struct {
	directory *metaclient.Directory
	names     []string
	// storesPerMachine is the rounded mean.
	storesPerMachine int
}

func (r *Router) listZones() *zoneList {
	directory := r.meta.GetDirectory()
	if zones := r.zones.Load(); zones != nil && zones.directory == directory {
		return zones
	}
	zones := &zoneList{directory: directory}
	machines, storeCount := map[string]bool{}, 0
	for _, node := range *directory {
		if !node.IsLive || node.IsReplaced {
			continue
		}
		if machines[node.GetMachineName()], storeCount = true, storeCount+1; !slices.Contains(zones.names, node.Zone) {
			zones.names = append(zones.names, node.Zone)
		}
	}
	zones.storesPerMachine = (2*storeCount + len(machines)) / max(2*len(machines), 1)
	r.zones.Store(zones)
	return zones
}
