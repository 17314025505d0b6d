package metaclient

import (
	"maps"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// watchPausePerStore spaces the calls of WatchNodes. Every node watches, so without it a burst of
// changes costs meta the square of the cluster's size, delays heartbeats and causes more changes.
const watchPausePerStore = 200 * time.Microsecond

// Directory describes all stores at one time. It is immutable, so that look-ups take no lock.
type Directory map[protocol.NodeID]*protocol.Node

// GetDirectory returns the current directory. The pointer changes whenever a store does.
func (c *Client) GetDirectory() *Directory { return c.directory.Load() }

// GetRegionSize returns the size in bytes above which regions split, or 0 before the first heartbeat.
func (c *Client) GetRegionSize() uint64 { return c.regionSize.Load() }

// FindStore returns the store's directory entry, or nil if the client has not heard of it.
// The entry is immutable.
func (c *Client) FindStore(id protocol.NodeID) *protocol.Node {
	return (*c.directory.Load())[id]
}

// ResolveStore returns the store's address. It fails if the store is unknown or has been replaced.
func (c *Client) ResolveStore(id protocol.NodeID) (address string, ok bool) {
	store := c.FindStore(id)
	if store == nil || store.IsReplaced {
		return "", false
	}
	return store.Address, true
}

func (c *Client) watchNodes() {
	var version uint64
	for c.ctx.Err() == nil {
		response, err := Call(c.ctx, c, protocol.WatchNodes, &protocol.WatchNodesRequest{KnownVersion: version})
		if err != nil {
			continue // Call has waited between its attempts.
		}
		stores := maps.Clone(*c.directory.Load())
		for _, node := range response.Nodes {
			stores[node.ID()] = node
		}
		c.directory.Store(&stores)
		version = response.Version
		timeutil.Sleep(c.ctx, time.Duration(len(stores))*watchPausePerStore)
	}
}
