package metaclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	// dialDelayPerStore spreads the stores that turn from their gateways to the meta nodes, to 1,000 a second.
	dialDelayPerStore         = time.Millisecond
	initialProbeDoublingCount = 2
)

// probeRoundBackoff is the pause after a round of probes.
var probeRoundBackoff = timeutil.Backoff{Min: retryDelay, Max: 4 * retryDelay}

// storePath chooses the node through which a store reaches the meta leader.
type storePath struct {
	*Client
	// store has only the address and the location.
	store *protocol.Node
	// metaAddresses is in the machine's order of preference.
	metaAddresses     []string
	smallClusterLimit int
}

// NewForStore is New for the process of store. It loads no directory before its first heartbeat. While the cluster then
// has more than smallClusterLimit stores, it talks to its owner, and follows only the stores that it has asked for.
func NewForStore(transportClient *transport.Client, addresses []string, store *protocol.Node, smallClusterLimit int) *Client {
	path := &storePath{
		Client: newClient(transportClient, addresses), store: &protocol.Node{Address: store.Address, Zone: store.Zone, Machine: store.Machine},
		metaAddresses:     ownership.Rank(store.GetMachineName(), addresses, func(address string) string { return address }),
		smallClusterLimit: smallClusterLimit,
	}
	path.connect, path.isStore = func() {}, true
	path.goroutines.Go(func() {
		for path.ctx.Err() == nil {
			path.runWhileLarge(false, func(ctx context.Context) { path.followLeader(ctx, addresses) }, path.watchSmallCluster)
			path.runWhileLarge(true, path.followRelays, func(ctx context.Context) { path.watchFollowedStores(ctx, store.Address) })
		}
	})
	return path.Client
}

func (p *storePath) isLarge() bool { return int(p.storeCount.Load()) > p.smallClusterLimit }

// runWhileLarge runs tasks with a context that ends once isLarge differs from expected.
func (p *storePath) runWhileLarge(expected bool, tasks ...func(context.Context)) {
	ctx, cancel := context.WithCancel(p.ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	for _, task := range tasks {
		goroutines.Go(func() { task(ctx) })
	}
	_ = p.heartbeats.WaitUntil(ctx, func() bool { return p.isLarge() != expected }) // The caller checks p.ctx.
}

// watchSmallCluster follows the whole directory once a heartbeat has shown that it is small.
func (p *storePath) watchSmallCluster(ctx context.Context) {
	if p.heartbeats.WaitUntil(ctx, func() bool { return p.storeCount.Load() > 0 && !p.isLarge() }) == nil {
		p.watchAllStores(ctx)
	}
}

// useRelay is called after the gateways that the store prefers to address have failed a probe.
func (p *storePath) useRelay(address string) {
	known, next := p.leader.Load(), leadership{address: address, isRelayed: true, isStorePath: true}
	for _, owner := range p.listOwners() {
		if owner.PeerAddress == address {
			break
		}
		next.bypassedIDs = append(next.bypassedIDs, owner.ID())
	}
	if known.address != address || !known.isStorePath || len(next.bypassedIDs) < len(known.bypassedIDs) {
		p.replaceLeadership(known, next)
	}
}

// IsGatewayBypassed reports whether a store's calls avoid this owner or standby of it, which did not answer.
func (c *Client) IsGatewayBypassed(id protocol.NodeID) bool {
	return slices.Contains(c.leader.Load().bypassedIDs, id)
}

// followRelays keeps the calls on the first usable one of the owner, the standby and the meta nodes. It looks for a
// preferred relay after each heartbeat, and for any other when a call is slow or fails.
func (p *storePath) followRelays(ctx context.Context) {
	p.useRelay(cmp.Or(p.LeaderAddress(), p.metaAddresses[0]))
	// The timeout doubles while neither a probe nor a heartbeat is answered, as on an overloaded store.
	// It starts long, so that stores whose first packets are slow do not all dial every meta node.
	failedRoundCount := initialProbeDoublingCount
	for hasHeartbeat := p.heartbeats.Subscribe(); ctx.Err() == nil; {
		select {
		case <-hasHeartbeat:
			hasHeartbeat, failedRoundCount = p.heartbeats.Subscribe(), 0
			p.restorePreferredRelay(ctx)
		case <-p.hasSuspicion:
			timeout := probeBackoff.GetDelay(failedRoundCount)
			if failedRoundCount++; p.replaceFailedRelay(ctx, timeout) {
				failedRoundCount = 0
			}
			timeutil.Sleep(ctx, probeRoundBackoff.GetDelay(failedRoundCount))
		case <-ctx.Done():
		}
	}
}

func (p *storePath) listOwners() []*protocol.Node {
	owners := p.GetGateways().RankOwners(p.store)
	return owners[:min(len(owners), ownership.LinkCount)]
}

func (p *storePath) listOwnerAddresses() (addresses []string) {
	for _, owner := range p.listOwners() {
		addresses = append(addresses, owner.PeerAddress)
	}
	return addresses
}

// restorePreferredRelay also keeps the standby's link in use: after a silence, its first packet may take seconds.
func (p *storePath) restorePreferredRelay(ctx context.Context) {
	preferred := p.listOwnerAddresses()
	for _, address := range preferred {
		p.transport.Connect(address, transport.ClassControl)
	}
	if index := slices.Index(preferred, p.LeaderAddress()); index >= 0 {
		p.useRelay(preferred[index]) // A new order of the gateways may have ended a bypass.
		preferred = preferred[:index]
	}
	p.useFirstRelay(ctx, preferred, probeBackoff.Min, true)
}

// replaceFailedRelay reports whether the client has a usable relay afterwards.
func (p *storePath) replaceFailedRelay(ctx context.Context, timeout time.Duration) bool {
	start, current, owners := time.Now(), p.LeaderAddress(), p.listOwnerAddresses()
	listOthers := func(addresses []string) []string {
		return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == current })
	}
	if p.useFirstRelay(ctx, append([]string{current}, listOthers(owners)...), timeout, true) {
		return true
	}
	timeutil.Sleep(ctx, rand.N(time.Duration(p.storeCount.Load()+1)*dialDelayPerStore))
	// The store has waited for one timeout already, and any meta node will do.
	return p.hasResponseSince(start) || p.useFirstRelay(ctx, listOthers(p.metaAddresses), timeout, false)
}

// useFirstRelay switches to the first of addresses that answers and reaches the leader, and reports whether there is one.
func (p *storePath) useFirstRelay(ctx context.Context, addresses []string, timeout time.Duration, awaitsFirst bool) bool {
	index := findReachablePath(ctx, len(addresses), timeout, awaitsFirst, func(ctx context.Context, index int) bool {
		response, _ := protocol.ProbeRelay.Call(ctx, p.transport, addresses[index], &protocol.ProbeRelayRequest{}) // nil after a failure.
		return response.GetHasLeader()
	})
	if index >= 0 {
		p.useRelay(addresses[index])
	}
	return index >= 0
}

// ServeStores makes server answer the stores that use this node as their relay, from the client's own state.
func (c *Client) ServeStores(server *transport.Server) {
	protocol.WatchStores.Handle(server, c.directory.serveWatch)
	protocol.ProbeRelay.Handle(server, func(context.Context, *protocol.ProbeRelayRequest) (*protocol.ProbeRelayResponse, error) {
		return &protocol.ProbeRelayResponse{HasLeader: c.hasResponseSince(time.Now().Add(-timeouts.MaxRelaySilence))}, nil
	})
}

// RelayTimestamps answers a store's request from a request of this client that has not been sent yet.
func (c *Client) RelayTimestamps(ctx context.Context, request *protocol.GetTimestampsRequest) (*protocol.GetTimestampsResponse, error) {
	c.timestamps.mutex.Lock()
	c.timestamps.highest.Store(max(c.timestamps.highest.Load(), request.KnownTimestamp))
	c.timestamps.mutex.Unlock()
	first, err := c.timestamps.joinPendingBatch(request.Count, false).Wait(ctx)
	return &protocol.GetTimestampsResponse{FirstTimestamp: uint64(first), CatalogWatermark: uint64(c.CatalogWatermark())}, err
}
