package verify

import (
	"cmp"
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

func (v *verifier) isIndexFenced(id keys.TableID) bool {
	for _, region := range v.Router.Snapshot().Cut(keys.TableSpan(id)) {
		if region == nil || !region.Route.Region.RepairFence.HasIndex(id) {
			return false
		}
	}
	return true
}

// fenceIndex makes the regions of an index, which the catalog has marked as damaged, refuse its entries to all earlier snapshots.
// Their catalogs lack the mark. Splits and merges keep a fence, so the job is done once meta lists no region without it.
func (v *verifier) fenceIndex(ctx context.Context, id keys.TableID) error {
	now, err := v.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	span, fence := keys.TableSpan(id), &protocol.ReadFence{Indexes: []*protocol.IndexFence{{IndexId: uint32(id), MinTimestamp: uint64(now)}}}
	for deadline := time.Now().Add(timeouts.RegionUnavailableTimeout); ; {
		statuses, err := v.refreshRoutes(ctx, span)
		if err != nil {
			return err
		}
		var fenced []keys.Span
		for _, status := range statuses {
			descriptor := status.Route.Region
			if descriptor.RepairFence.HasIndex(id) {
				fenced = append(fenced, descriptor.Span())
			} else if err = v.sendDispute(ctx, routing.NewRegion(status.Route), descriptor.IsDisputed, fence); err == nil {
				deadline = time.Now().Add(timeouts.RegionUnavailableTimeout)
			}
		}
		if keys.NewSpanSet(span).Subtract(keys.NewSpanSet(fenced...)).IsEmpty() {
			return nil
		} else if time.Now().After(deadline) || !timeutil.Sleep(ctx, pollInterval) {
			return v.Router.NewUnavailableError(span, cmp.Or(ctx.Err(), err, context.DeadlineExceeded))
		}
	}
}
