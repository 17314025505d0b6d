package routing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// refreshTimeout bounds a look-up at meta, so that work with usable routes continues while meta is down.
const refreshTimeout = 250 * time.Millisecond

// In a large cluster, all gateways together ask for route changes 300 times a second. A response with minUnpacedRouteCount
// routes is part of a failover or a load, and the next request follows at once.
const watchPausePerGateway, minUnpacedRouteCount = 3 * time.Millisecond, 100

// Router is a cache of the routing table, with the health of the stores. It is safe for concurrent use.
type Router struct {
	// MaxFanOut is the number of stores above which a scan goes through coordinators. It may be set before the first use.
	MaxFanOut int

	meta       *metaclient.Client
	transport  *transport.Client
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// snapshot is an immutable clone of table.
	snapshot atomic.Pointer[Table]
	// stores maps the protocol.NodeID of a store or a gateway to its *Store.
	stores sync.Map
	// waitReasons maps a protocol.RegionID to the last *protocol.RegionRoute with a WaitReason since the region had a leader.
	waitReasons sync.Map
	// interceptors maps the ID of a method to the relayFunc of InterceptRelayedCalls.
	interceptors sync.Map
	// peerAddress is empty unless the router is a gateway's.
	peerAddress string
	// isWatching is set once meta pushes route changes, which makes look-ups of known regions useless.
	isWatching atomic.Bool
	// detector is nil until UseFailureDetector.
	detector atomic.Pointer[FailureDetector]
	// routeChanges fires after each replacement of snapshot.
	routeChanges syncutil.Broadcast
	// zones is nil until a scan needs it.
	zones atomic.Pointer[zoneList]
	// wideScanSlots is the semaphore of admitScan.
	wideScanSlots syncutil.Semaphore
	// hedgeDebt is the cost of the hedges that later requests have not earned back.
	hedgeDebt atomic.Int64
	stalls    stallDetector

	mutex sync.Mutex
	table Table
}

// NewRouter returns a router that looks up routes at meta when it needs them.
func NewRouter(meta *metaclient.Client, transportClient *transport.Client) *Router {
	router := &Router{MaxFanOut: DefaultMaxFanOut, wideScanSlots: syncutil.NewSemaphore(maxWideScanCount), meta: meta, transport: transportClient}
	router.ctx, router.cancel = context.WithCancel(context.Background())
	router.table.runs = &entryMap{}
	router.snapshot.Store(&Table{})
	router.goroutines.Go(router.monitorStores)
	return router
}

// StartWatch makes the router load the whole routing table and follow its changes, and keep its
// connections open. Gateways do so; stores, which are many and use few routes, do not.
func (r *Router) StartWatch() {
	r.isWatching.Store(true)
	r.goroutines.Go(r.keepConnectionsOpen)
	r.goroutines.Go(func() {
		var version uint64
		for r.ctx.Err() == nil {
			response, err := metaclient.Call(r.ctx, r.meta, protocol.WatchRoutes, &protocol.WatchRoutesRequest{KnownVersion: version})
			if err == nil {
				r.UpdateRoutes(response.Routes)
				version = response.Version
			}
			if r.IsLargeCluster() && len(response.GetRoutes()) < minUnpacedRouteCount {
				timeutil.Sleep(r.ctx, time.Duration(r.CountGateways())*watchPausePerGateway)
			}
		}
	})
}

// FailureDetector is the heartbeat exchange of the store with NodeID.
type FailureDetector struct {
	NodeID      protocol.NodeID
	IsSuspected func(protocol.NodeID) bool
	// MonitorPeer makes IsSuspected cover a store for the next seconds.
	MonitorPeer func(protocol.NodeID)
}

// UseFailureDetector makes the router give up sooner on the stores that detector suspects.
// Otherwise a read that a gateway has taken from a silent store to this one would wait for that store
// a second time, to look up an outcome.
func (r *Router) UseFailureDetector(detector FailureDetector) {
	r.detector.Store(&detector)
}

// IsLargeCluster reports whether there are so many stores that most pairs have no connection.
func (r *Router) IsLargeCluster() bool {
	return r.meta.GetStoreCount() > GetSmallClusterLimit(r.MaxFanOut)
}

// GetSmallClusterLimit returns the number of stores above which a cluster is large.
func GetSmallClusterLimit(maxFanOut int) int { return maxFanOut / 4 }

// Close cancels the calls in flight and stops the router's goroutines.
func (r *Router) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// Snapshot returns the cached routes. The caller must not modify the table, which never changes.
func (r *Router) Snapshot() *Table { return r.snapshot.Load() }

// UpdateRoutes caches those of routes that are more recent than the cached ones. The caller must
// not modify them afterwards.
func (r *Router) UpdateRoutes(routes []*protocol.RegionRoute) {
	r.recordWaitReasons(routes)
	snapshot := r.Snapshot()
	if !slices.ContainsFunc(routes, func(route *protocol.RegionRoute) bool { return snapshot.combineWithKnown(route) != nil }) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var deposedIDs []protocol.NodeID
	for _, route := range routes {
		if id := r.table.findDeposedLeader(route); id != 0 && !slices.Contains(deposedIDs, id) {
			deposedIDs = append(deposedIDs, id)
		}
		r.table.Insert(route)
	}
	r.snapshot.Store(r.table.Clone())
	r.routeChanges.Fire()
	for _, id := range deposedIDs {
		r.GetStore(id).handleDeposition()
	}
}

// ReplaceRoutes replaces the cache by table, which the router then owns.
func (r *Router) ReplaceRoutes(table *Table) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table = *table
	r.snapshot.Store(r.table.Clone())
	r.routeChanges.Fire()
}

// refreshRoutes looks up the routes of spans at meta. After a failure the cache stays as it is.
func (r *Router) refreshRoutes(ctx context.Context, spans []keys.Span, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	regions, err := r.meta.ListCachedRegions(ctx, spans...)
	routes := make([]*protocol.RegionRoute, len(regions))
	for i, region := range regions {
		routes[i] = region.Route
	}
	r.UpdateRoutes(routes)
	return err
}

// AcceptRejection learns the routes of a rejection, which may be nil, and returns its spans.
func (r *Router) AcceptRejection(rejection *protocol.ReadRejection) []keys.Span {
	if len(rejection.GetSpans()) == 0 {
		return nil
	}
	r.UpdateRoutes(rejection.GetRoutes())
	return protocol.KeySpans(rejection.GetSpans())
}
