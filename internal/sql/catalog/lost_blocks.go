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
	recoveryPermit := c.getBlock(id).recoveryPermit
	if err := recoveryPermit.Acquire(ctx); err != nil {
		return counterBound{}, err
	}
	defer recoveryPermit.Release()
	if bound, err := c.getObservedBound(ctx, id); err != nil || bound.Timeline >= timeline {
		return bound, err
	}
	reservedCount, err := c.ReleaseCounter(ctx, id)
	if err != nil {
		return counterBound{}, err
	}
	response, err := metaclient.Call(ctx, c.meta, protocol.CallGateways, &protocol.GatewayCall{ReleasedCounterId: uint32(id), ReportsUsedEnd: true})
	if err != nil {
		return counterBound{}, err
	}
	for _, answer := range response.Answers {
		reservedCount = max(reservedCount, answer.GetReservedCount(), answer.UsedEnd)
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
	observed, err := c.ObserveLocks(ctx, 0)
	if err != nil {
		return counterBound{}, err
	}
	return observed.bounds[id], nil
}

// GetUsedEnd returns a value above all that this gateway has returned of the counter with id.
func (c *Catalog) GetUsedEnd(id keys.TableID) uint64 { return c.getBlock(id).usedEnd.Load() }
