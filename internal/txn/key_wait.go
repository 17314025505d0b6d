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
	_, err := c.shareKeyWait(ctx, key, blocked)
	return err
}

// waitForBlockers is waitForKey for a commit. It excuses the time in which the region had no leader.
func (t *Transaction) waitForBlockers(ctx context.Context, key keys.Key, blocked *mvcc.Mutation) error {
	startTime := time.Now()
	lastCallTime, err := t.client.shareKeyWait(ctx, key, blocked)
	t.excusedDuration += max(lastCallTime.Sub(startTime), 0)
	return err
}

// shareKeyWait is waitForKey, and also returns when the request that a leader has answered was sent.
func (c *Client) shareKeyWait(ctx context.Context, key keys.Key, blocked *mvcc.Mutation) (lastCallTime time.Time, err error) {
	request := &protocol.WaitForKeyRequest{Key: key}
	if blocked != nil {
		request.Mutation = mvcc.AppendMutation(nil, mvcc.Mutation{Key: key, Kind: blocked.Kind})
	}
	select {
	case result := <-c.keyWaits.DoChan(string(request.Mutation)+"\xff"+string(key), func() (any, error) { return c.sendKeyWait(request) }):
		return result.Val.(time.Time), result.Err
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

// WaitForPrewrites returns when the prewrite locks that key has now are gone, or after timeouts.MaxLockWait. The callers for one key share a request.
func (c *Client) WaitForPrewrites(ctx context.Context, key keys.Key) error {
	return c.waitForKey(ctx, key, &mvcc.Mutation{Kind: mvcc.KindDelete})
}

func (c *Client) sendKeyWait(request *protocol.WaitForKeyRequest) (lastCallTime time.Time, err error) {
	if request.Mutation == nil {
		defer c.unavailableRegions.add(request.Key)()
	}
	err = routing.DispatchKeys(c.ctx, c.router, toLeader, []keys.Key{request.Key}, getKey,
		func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
			lastCallTime = time.Now()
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
	return lastCallTime, err
}
