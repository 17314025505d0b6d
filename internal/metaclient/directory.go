package metaclient

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

// watchPausePerStore spaces the calls of WatchNodes, each of which ends with a copy of the directory.
const watchPausePerStore = 200 * time.Microsecond

// Directory describes stores at one time: all, except on a store of a large cluster, which follows only those that
// it has asked for. It is immutable, so that look-ups take no lock.
type Directory map[protocol.NodeID]*protocol.Node

// directoryCache is the client's copy of the directory.
type directoryCache struct {
	current atomic.Pointer[Directory]
	// changes fires after each response of a watch.
	changes syncutil.Broadcast
	// isPartial is set while watchFollowedStores runs.
	isPartial      atomic.Bool
	hasNewFollowed syncutil.Signal

	mutex sync.Mutex
	// version is that of the last response, and versions that of the response that brought each store's entry.
	version  uint64
	versions map[protocol.NodeID]uint64
	// followed tells for each store of a partial directory whether a response has covered it.
	followed map[protocol.NodeID]bool
}

func (d *directoryCache) initialize() {
	d.current.Store(&Directory{})
	d.hasNewFollowed, d.versions, d.followed = syncutil.NewSignal(), map[protocol.NodeID]uint64{}, map[protocol.NodeID]bool{}
}

func (d *directoryCache) applyResponse(response *protocol.WatchNodesResponse) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stores := maps.Clone(*d.current.Load())
	for _, node := range response.Nodes {
		stores[node.ID()], d.versions[node.ID()] = node, response.Version
	}
	d.current.Store(&stores)
	d.version = response.Version
	d.changes.Fire()
}

// GetDirectory returns the current directory. The pointer changes whenever a store does.
func (c *Client) GetDirectory() *Directory { return c.directory.current.Load() }

// GetRegionSize returns the size in bytes above which regions split, or 0 before the first heartbeat.
func (c *Client) GetRegionSize() uint64 { return c.regionSize.Load() }

// FindStore returns the store's directory entry, or nil if the client has not heard of it.
// A partial directory then fetches it in the background. The entry is immutable.
func (c *Client) FindStore(id protocol.NodeID) *protocol.Node {
	store := (*c.GetDirectory())[id]
	if store == nil && c.directory.isPartial.Load() {
		c.directory.followStore(id)
	}
	return store
}

// ResolveStore returns the store's address. It fails if the store is unknown or has been replaced.
func (c *Client) ResolveStore(id protocol.NodeID) (address string, ok bool) {
	store := c.FindStore(id)
	if store == nil || store.IsReplaced {
		return "", false
	}
	return store.Address, true
}

func (c *Client) watchAllStores(ctx context.Context) {
	var version uint64
	for ctx.Err() == nil {
		response, err := Call(ctx, c, protocol.WatchNodes, &protocol.WatchNodesRequest{KnownVersion: version})
		if err != nil {
			continue // Call has waited between its attempts.
		}
		c.directory.applyResponse(response)
		version = response.Version
		timeutil.Sleep(ctx, time.Duration(len(*c.GetDirectory()))*watchPausePerStore)
	}
}
