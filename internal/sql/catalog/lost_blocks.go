package catalog

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
)

// getBound returns the bound of the counter with id. The catalog may have lost reservations when it entered timeline,
// so the first caller in each timeline raises the bound above the values that the running gateways have returned.
func (c *Catalog) getBound(ctx context.Context, id keys.TableID, timeline uint64) (counterBound, error) {
	if bound, err := c.getObservedBound(ctx, id); err != nil || bound.Timeline >= timeline {
		return bound, err
	}
	if err := c.recoveryPermit.Acquire(ctx); err != nil {
		return counterBound{}, err
	}
	defer c.recoveryPermit.Release()
	if bound, err := c.getObservedBound(ctx, id); err != nil || bound.Timeline >= timeline {
		return bound, err
	}
	reservedCount, err := c.ReleaseCounter(ctx, id)
	if err != nil {
		return counterBound{}, err
	}
	response, err := metaclient.Call(ctx, c.meta, protocol.CallGateways, &protocol.GatewayCall{ReleasedCounterId: uint32(id)})
	if err != nil {
		return counterBound{}, err
	}
	for _, answer := range response.Answers {
		reservedCount = max(reservedCount, answer.GetReservedCount())
	}
	if err := c.raiseBound(ctx, id, counterBound{MinIndex: reservedCount, Timeline: timeline}); err != nil {
		return counterBound{}, err
	}
	// The timestamp brings the new watermark.
	if _, err := c.meta.GetTimestamp(ctx); err != nil {
		return counterBound{}, err
	}
	return c.getObservedBound(ctx, id)
}

func (c *Catalog) getObservedBound(ctx context.Context, id keys.TableID) (counterBound, error) {
	observed, err := c.observeLocks(ctx, 0)
	if err != nil {
		return counterBound{}, err
	}
	return observed.bounds[id], nil
}
