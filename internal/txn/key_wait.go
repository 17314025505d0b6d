package txn

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// waitForKey returns when the region of key has a leader and, unless blocked is nil, when no lock blocks that
// mutation of key. All members that one hot row or one region has failed share a request.
func (c *Client) waitForKey(ctx context.Context, key keys.Key, blocked *mvcc.Mutation) error {
	request := &protocol.WaitForKeyRequest{Key: key}
	if blocked != nil {
		request.Mutation = mvcc.AppendMutation(nil, mvcc.Mutation{Key: key, Kind: blocked.Kind})
	}
	select {
	case result := <-c.keyWaits.DoChan(string(request.Mutation)+"\xff"+string(key), func() (any, error) { return nil, c.sendKeyWait(request) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) sendKeyWait(request *protocol.WaitForKeyRequest) error {
	if request.Mutation == nil {
		defer c.unavailableRegions.add(request.Key)()
	}
	return routing.DispatchKeys(c.ctx, c.router, toLeader, []keys.Key{request.Key}, getKey,
		func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
			response, err := routing.Call(ctx, batch.Store, protocol.StoreWaitForKey, request)
			if response.GetRegionError() == nil {
				return nil, err
			}
			c.router.UpdateRoutes(response.RegionError.Routes)
			return batch.ListItems(), nil
		})
}
