package txn

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// All gateways ask the same stores for a region's leader, and those may lack one because they are saturated. So each other
// gateway adds keyWaitPausePerGateway between two requests, up to maxKeyWaitPause. Meta's push of a new leader ends the pause.
const keyWaitPausePerGateway, maxKeyWaitPause = 15 * time.Millisecond, 400 * time.Millisecond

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

// WaitForPrewrites returns when the prewrite locks that key has now are gone, or after timeouts.MaxLockWait. The callers for one key share a request.
func (c *Client) WaitForPrewrites(ctx context.Context, key keys.Key) error {
	return c.waitForKey(ctx, key, &mvcc.Mutation{Kind: mvcc.KindDelete})
}

func (c *Client) sendKeyWait(request *protocol.WaitForKeyRequest) error {
	if request.Mutation == nil {
		defer c.unavailableRegions.add(request.Key)()
	}
	return routing.DispatchKeys(c.ctx, c.router, toLeader, []keys.Key{request.Key}, getKey,
		func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
			response, err := routing.Call(ctx, batch.Store, protocol.StoreWaitForKey, request)
			if response.GetRegionError() == nil && err == nil {
				return nil, nil
			}
			c.router.UpdateRoutes(response.GetRegionError().GetRoutes())
			if pause := time.Duration(c.router.CountGateways()-1) * keyWaitPausePerGateway; request.Mutation == nil && pause > 0 {
				c.router.WaitForNewRoute(ctx, request.Key, batch.Regions[0].Region, timeutil.ApplyJitter(min(pause, maxKeyWaitPause)))
			}
			return batch.ListItems(), err
		})
}
