package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

var errNoWritesAccepted = errors.New("its replicas have no leader that accepts writes")

// waitForRegions returns once each region of the sorted mutations that is stalled or lacks a healthy majority has
// accepted a command. A commit that waited in its prewrite would meanwhile hold locks in its other regions.
// It fails with a *routing.UnavailableError when ctx ends, or routing.UnavailableTimeout after startTime.
func (c *Client) waitForRegions(ctx context.Context, mutations []mvcc.Mutation, startTime time.Time) error {
	for isCounted := false; len(mutations) > 0; {
		region := c.router.Snapshot().Find(mutations[0].Key)
		if region == nil {
			mutations = mutations[1:]
			continue
		}
		if c.stalledRegions.contains(region) || !c.router.HasHealthyMajority(region) {
			if !isCounted {
				isCounted = true
				c.metrics.stalledCommits.Inc()
			}
			if isAnswered, err := c.waitForProbe(ctx, region, startTime.Add(routing.UnavailableTimeout)); err != nil {
				return c.router.NewUnavailableError(keys.PointSpan(mutations[0].Key), err)
			} else if !isAnswered {
				continue
			}
		}
		mutations = mutations[searchMutations(mutations, region.Span.End):]
	}
	return nil
}

// waitForProbe returns the result of a call of probeRegion that all waiters for region share.
func (c *Client) waitForProbe(ctx context.Context, region *routing.Region, deadline time.Time) (isAnswered bool, err error) {
	probe := c.probes.DoChan(fmt.Sprint(region.ID, region.Epoch), func() (any, error) { return c.probeRegion(region), nil })
	select {
	case result := <-probe:
		return result.Val.(bool), c.ctx.Err()
	case <-ctx.Done():
		return false, ctx.Err()
	case <-time.After(time.Until(deadline)):
		return false, errNoWritesAccepted
	}
}

// probeRegion sends a command without effect through the log of region. It returns false after
// routing.UnavailableTimeout, or if the region's bounds may have changed.
func (c *Client) probeRegion(region *routing.Region) (isAnswered bool) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	err := commandSender[keys.Key]{
		method: protocol.StoreWrite,
		getKey: getKey,
		build:  func(*routing.Region, []keys.Key) *protocol.Command { return NewResolveCommand() },
		accept: func(_ *routing.Store, current *routing.Region, _ []keys.Key, _ *protocol.CommandResult) error {
			c.stalledRegions.remove(current)
			return nil
		},
		onStall: func(current *routing.Region) {
			if c.stalledRegions.add(current); current.ID != region.ID || current.Epoch != region.Epoch {
				cancel()
			}
		},
	}.send(ctx, c, []keys.Key{region.Span.Start})
	_, isUnavailable := errors.AsType[*routing.UnavailableError](err)
	return !isUnavailable && ctx.Err() == nil // The prewrite reports any other error.
}
