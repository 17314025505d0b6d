package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// startDispute stops the service of a region, and has each running replica save its rows.
func (v *verifier) startDispute(ctx context.Context, found finding) error {
	region, err := v.setDisputed(ctx, found.region, true, nil)
	if err != nil {
		return err
	}
	v.ReportFinding(fmt.Sprintf("region %d answers no more until it is repaired", region.ID))
	for _, id := range found.comparedStores {
		if err := v.saveRows(ctx, protocol.StoreSaveRows, region, id); err != nil {
			v.ReportFinding(fmt.Sprintf("region %d: %v", region.ID, err))
		}
	}
	return nil
}

// setDisputed returns the region with the new value. It follows moves, and fails after a split or a merge.
func (v *verifier) setDisputed(ctx context.Context, verified *routing.Region, isDisputed bool, fence *protocol.ReadFence) (*routing.Region, error) {
	for deadline := time.Now().Add(timeouts.RegionUnavailableTimeout); ; {
		if _, err := v.refreshRoutes(ctx, verified.Span); err != nil {
			return nil, err
		}
		region := v.Router.Snapshot().Find(verified.Span.Start)
		if region == nil || !region.Span.Equal(verified.Span) {
			return nil, errRegionChanged
		} else if region.Route.Region.IsDisputed == isDisputed {
			return region, nil
		}
		err := v.sendDispute(ctx, region, isDisputed, fence)
		// The loop ends only once meta has the descriptor, which it passes to the other gateways.
		if time.Now().After(deadline) || !timeutil.Sleep(ctx, pollInterval) {
			return nil, v.Router.NewUnavailableError(region.Span, cmp.Or(ctx.Err(), err, context.DeadlineExceeded))
		}
	}
}

// sendDispute changes the descriptor of region, unless it has another epoch.
func (v *verifier) sendDispute(ctx context.Context, region *routing.Region, isDisputed bool, fence *protocol.ReadFence) error {
	request := &protocol.DisputeRequest{Region: region.Route.Region, IsDisputed: isDisputed, RepairFence: fence}
	response, err := routing.Call(ctx, v.Router.GetStore(cmp.Or(region.Leader, region.Voters[0])), protocol.StoreDispute, request)
	if err == nil && response.Failure != "" {
		err = errors.New(response.Failure)
	}
	return err
}

var errRegionChanged = errors.New("the region was split or merged after its comparison")

// saveRows calls StoreSaveRows or StoreQuarantine, and reports the file.
func (v *verifier) saveRows(
	ctx context.Context, method transport.Method[protocol.QuarantineRequest, protocol.QuarantineResponse], region *routing.Region, storeID protocol.NodeID,
) error {
	name := v.Meta.FindStore(storeID).GetName()
	response, err := routing.Call(ctx, v.Router.GetStore(storeID), method, &protocol.QuarantineRequest{Region: region.Route.Region})
	if err == nil && response.Failure != "" {
		err = errors.New(response.Failure)
	}
	if err != nil {
		return fmt.Errorf("cannot save the rows of the replica on %s: %w", name, err)
	}
	v.ReportFinding(fmt.Sprintf("region %d: the rows of the replica on %s are saved there in %s", region.ID, name, response.Path))
	return nil
}
