package metaclient

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// LoadStore waits until a partial directory has asked for the store's entry, or has had the time to.
func (c *Client) LoadStore(ctx context.Context, id protocol.NodeID) {
	if id == 0 || c.FindStore(id) != nil || !c.directory.isPartial.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeBackoff.Min)
	defer cancel()
	_ = c.directory.changes.WaitUntil(ctx, func() bool { return c.directory.followStore(id) }) // The caller finds no entry.
}

// followStore adds the store to a partial directory, and reports whether a response has covered it.
func (d *directoryCache) followStore(id protocol.NodeID) (isCovered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isCovered, isFollowed := d.followed[id]
	if !isFollowed {
		d.followed[id] = false
		d.hasNewFollowed.Notify()
	}
	return isCovered
}

// newWatchRequest asks for all followed stores anew if one of them is not covered.
func (d *directoryCache) newWatchRequest(address string) *protocol.WatchStoresRequest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id := range *d.current.Load() {
		d.followed[id] = true
	}
	request := &protocol.WatchStoresRequest{KnownVersion: d.version}
	for id, isCovered := range d.followed {
		if request.NodeIds = append(request.NodeIds, uint64(id)); !isCovered {
			request.KnownVersion, request.Address = 0, address
		}
	}
	return request
}

// watchFollowedStores keeps a partial directory current, until ctx ends. It includes the predecessors at address.
func (c *Client) watchFollowedStores(ctx context.Context, address string) {
	d := &c.directory
	d.isPartial.Store(true)
	defer d.isPartial.Store(false)
	for ctx.Err() == nil {
		request, leader := d.newWatchRequest(address), c.leader.Load()
		callCtx, cancel := context.WithCancel(ctx)
		var canceler sync.WaitGroup
		if request.Address == "" {
			canceler.Go(func() {
				d.hasNewFollowed.Wait(callCtx)
				cancel()
			})
		}
		// Unlike Call, this takes neither a long wait for a sign of failure, nor a response for one of the leader.
		response, err := callLeader(callCtx, c, leader, protocol.WatchStores, request)
		if err != nil && leader.ctx.Err() == nil {
			timeutil.Sleep(callCtx, retryDelay)
		}
		cancel()
		canceler.Wait()
		if err == nil {
			d.applyResponse(response)
			d.markCovered(request.NodeIds)
		}
	}
}

func (d *directoryCache) markCovered(ids []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range ids {
		d.followed[protocol.NodeID(id)] = true
	}
	d.changes.Fire()
}

// serveWatch answers from a whole directory.
func (d *directoryCache) serveWatch(ctx context.Context, request *protocol.WatchStoresRequest) (*protocol.WatchNodesResponse, error) {
	response := &protocol.WatchNodesResponse{}
	return response, d.changes.WaitUntil(ctx, func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		stores := *d.current.Load()
		for _, id := range request.NodeIds {
			if d.versions[protocol.NodeID(id)] > request.KnownVersion {
				response.Nodes = append(response.Nodes, stores[protocol.NodeID(id)])
			}
		}
		if response.Version = d.version; request.Address == "" {
			return len(response.Nodes) > 0
		}
		for _, store := range stores {
			if store.Address == request.Address {
				response.Nodes = append(response.Nodes, store)
			}
		}
		return true
	})
}
