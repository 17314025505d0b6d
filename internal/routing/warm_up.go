package routing

import (
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	// The router visits connectBatchSize nodes every connectInterval, and pauses for connectPause after the last.
	connectBatchSize = 32
	connectInterval  = 100 * time.Millisecond
	connectPause     = 2 * time.Second
	// linkedOwnerCount gateways keep connections to a store: its owner and its standby.
	linkedOwnerCount = 2
)

// keepConnectionsOpen opens the connections for pings, commits and scans ahead of need. In a large cluster
// most requests would otherwise be the first to their node for a while, and wait for a dial.
func (r *Router) keepConnectionsOpen() {
	for timeutil.Sleep(r.ctx, connectPause) {
		for nodes := range slices.Chunk(r.listLinkedNodes(), connectBatchSize) {
			for _, node := range nodes {
				if address, ok := node.resolveAddress(); ok && !node.hasFailed.Load() {
					for _, class := range [...]transport.Class{transport.ClassControl, transport.ClassDefault, transport.ClassBulk} {
						r.transport.Connect(address, class)
					}
				}
			}
			if !timeutil.Sleep(r.ctx, connectInterval) {
				return
			}
		}
	}
}

// listLinkedNodes returns the gateways and the live stores that the router may soon call directly.
func (r *Router) listLinkedNodes() (nodes []*Store) {
	gateways, hasOwners := r.meta.GetGateways(), r.peerAddress != "" && r.IsLargeCluster()
	hasOwners = hasOwners && len(gateways.ListNodes()) >= linkedOwnerCount
	isSelf := func(gateway *protocol.Node) bool { return gateway.PeerAddress == r.peerAddress }
	for _, gateway := range gateways.ListNodes() {
		if hasOwners {
			nodes = append(nodes, r.getGateway(gateway))
		}
	}
	for _, store := range *r.meta.GetDirectory() {
		if store.IsLive && (!hasOwners || slices.ContainsFunc(gateways.RankOwners(store)[:linkedOwnerCount], isSelf)) {
			nodes = append(nodes, r.GetStore(store.ID()))
		}
	}
	return nodes
}
