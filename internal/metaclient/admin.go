package metaclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// ChangeError reports a forced change of a region or store that was refused or did not complete.
type ChangeError struct {
	Reason string
}

func (e *ChangeError) Error() string { return e.Reason }

// GetClusterID returns the ID of the cluster, or 0 before the first response of one of its nodes.
func (c *Client) GetClusterID() uint64 { return c.transport.Identity.GetClusterID() }

// GetClusterStatus returns the nodes of all roles, sorted by name, and the counts of completed changes.
func (c *Client) GetClusterStatus(ctx context.Context) (*protocol.GetClusterStatusResponse, error) {
	return Call(ctx, c, protocol.GetClusterStatus, &protocol.GetClusterStatusRequest{})
}

// ListRegions returns the regions that overlap spans, in key order. A long list is read in pages,
// so it may mix descriptors from before and after a concurrent change.
func (c *Client) ListRegions(ctx context.Context, spans ...keys.Span) ([]*protocol.RegionStatus, error) {
	return c.listRegions(ctx, spans, false)
}

// ListCachedRegions is ListRegions, except that a store may get its owner's copy of the routes, without sizes.
func (c *Client) ListCachedRegions(ctx context.Context, spans ...keys.Span) ([]*protocol.RegionStatus, error) {
	return c.listRegions(ctx, spans, true)
}

func (c *Client) listRegions(ctx context.Context, spans []keys.Span, allowsCache bool) ([]*protocol.RegionStatus, error) {
	var regions []*protocol.RegionStatus
	for remaining := keys.NewSpanSet(spans...); !remaining.IsEmpty(); {
		response, err := Call(ctx, c, protocol.ListRegions, &protocol.ListRegionsRequest{Spans: protocol.NewSpans(remaining.Spans()), AllowsCache: allowsCache})
		if err != nil {
			return nil, err
		}
		regions = append(regions, response.Regions...)
		if !response.HasMore {
			break
		}
		listed := keys.Span{Start: keys.Min, End: regions[len(regions)-1].Route.Region.EndKey}
		remaining = remaining.Subtract(keys.NewSpanSet(listed))
	}
	return regions, nil
}

// MeasureTables sums the regions that overlap spans by the table of their start key, without sending them.
func (c *Client) MeasureTables(ctx context.Context, spans ...keys.Span) (map[keys.TableID]*protocol.TableSize, error) {
	sizes := map[keys.TableID]*protocol.TableSize{}
	for remaining := keys.NewSpanSet(spans...); !remaining.IsEmpty(); {
		response, err := Call(ctx, c, protocol.MeasureTables, &protocol.ListRegionsRequest{Spans: protocol.NewSpans(remaining.Spans())})
		if err != nil {
			return nil, err
		}
		for id, added := range response.Tables {
			known := sizes[keys.TableID(id)]
			sizes[keys.TableID(id)] = &protocol.TableSize{SizeBytes: known.GetSizeBytes() + added.SizeBytes, RegionCount: known.GetRegionCount() + added.RegionCount}
		}
		if len(response.ResumeKey) == 0 {
			break
		}
		remaining = remaining.Subtract(keys.NewSpanSet(keys.Span{Start: keys.Min, End: response.ResumeKey}))
	}
	return sizes, nil
}

// DropSpan has the data of span deleted once the GC safe point has passed dropTimestamp. Nothing
// may write to span again.
func (c *Client) DropSpan(ctx context.Context, span keys.Span, dropTimestamp protocol.Timestamp) error {
	_, err := Call(ctx, c, protocol.DropSpan, &protocol.DropSpanRequest{Span: protocol.NewSpan(span), DropTimestamp: uint64(dropTimestamp)})
	return err
}

// SplitRegion splits the region at its middle key. Like the other forced changes, it returns when
// the routing table shows the result, or with a *ChangeError.
func (c *Client) SplitRegion(ctx context.Context, id protocol.RegionID) error {
	return c.changeRegionOnce(ctx, protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT, id)
}

// SplitAt makes each key the start of a region. A key must be a table prefix or a prefix of row keys.
func (c *Client) SplitAt(ctx context.Context, splitKeys ...keys.Key) error {
	request := &protocol.ChangeRegionsRequest{Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT_AT, SplitKeys: splitKeys}
	// A move starts over with each leader, so it may never finish. A split that has finished stays.
	lateRepeat := &protocol.ChangeRegionsRequest{Kind: request.Kind, SplitKeys: splitKeys, SkipsSplitSeeds: true}
	options := retryOptions[protocol.ChangeRegionsRequest]{lateRepeat: lateRepeat, isLongRunning: true}
	return convertFailure(callWithRetries(ctx, c, protocol.ChangeRegions, request, options))
}

// SplitLike is SplitAt for ascending keys. Each new region gets the placement of its element of templateIDs, and is not merged for holdTime.
func (c *Client) SplitLike(ctx context.Context, splitKeys []keys.Key, templateIDs []uint64, holdTime time.Duration) error {
	request := &protocol.ChangeRegionsRequest{
		Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT_AT, SplitKeys: splitKeys, TemplateRegionIds: templateIDs, MergeHoldSeconds: int64(holdTime.Seconds()),
	}
	return convertFailure(callWithRetries(ctx, c, protocol.ChangeRegions, request, retryOptions[protocol.ChangeRegionsRequest]{isLongRunning: true}))
}

// MergeRegion merges the region's right neighbor into it.
func (c *Client) MergeRegion(ctx context.Context, id protocol.RegionID) error {
	return c.changeRegionOnce(ctx, protocol.RegionChangeKind_REGION_CHANGE_KIND_MERGE, id)
}

// MoveRegion moves one of the region's replicas to a store that has none.
func (c *Client) MoveRegion(ctx context.Context, id protocol.RegionID) error {
	return c.changeRegionOnce(ctx, protocol.RegionChangeKind_REGION_CHANGE_KIND_MOVE, id)
}

// TransferLeader makes the region's replica on the named store its leader.
func (c *Client) TransferLeader(ctx context.Context, id protocol.RegionID, nodeName string) error {
	return c.changeRegions(ctx, &protocol.ChangeRegionsRequest{
		Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_TRANSFER_LEADER, RegionId: uint64(id), NodeName: nodeName,
	})
}

// Scatter spreads the replicas and leaders of the regions that overlap span evenly over the stores.
func (c *Client) Scatter(ctx context.Context, span keys.Span) error {
	return c.changeRegions(ctx, &protocol.ChangeRegionsRequest{Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_SCATTER, Span: protocol.NewSpan(span)})
}

// RemoveReplica removes the replica on the store from the region, if that is unchanged. Meta then adds another.
func (c *Client) RemoveReplica(ctx context.Context, region *protocol.RegionDescriptor, storeID protocol.NodeID) error {
	return c.changeRegions(ctx, &protocol.ChangeRegionsRequest{
		Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_REMOVE_REPLICA, RegionId: region.RegionId, Epoch: region.Epoch, NodeId: uint64(storeID),
	})
}

// SetStoreMode starts or ends the drain or the decommissioning of the named store, or fails with a *ChangeError.
func (c *Client) SetStoreMode(ctx context.Context, name string, mode protocol.StoreMode) error {
	return convertFailure(Call(ctx, c, protocol.SetStoreMode, &protocol.SetStoreModeRequest{Name: name, Mode: mode}))
}

func (c *Client) changeRegions(ctx context.Context, request *protocol.ChangeRegionsRequest) error {
	return convertFailure(callWithRetries(ctx, c, protocol.ChangeRegions, request, retryOptions[protocol.ChangeRegionsRequest]{isLongRunning: true}))
}

// changeRegionOnce lets meta recognize a change that an attempt without a response has made.
func (c *Client) changeRegionOnce(ctx context.Context, kind protocol.RegionChangeKind, id protocol.RegionID) error {
	status, err := Call(ctx, c, protocol.GetRegion, &protocol.GetRegionRequest{RegionId: uint64(id)})
	if err != nil {
		return err
	}
	request := &protocol.ChangeRegionsRequest{Kind: kind, RegionId: uint64(id)}
	repeat := &protocol.ChangeRegionsRequest{Kind: kind, RegionId: uint64(id), OriginalRegion: status.GetRoute().GetRegion()}
	return convertFailure(callWithRetries(ctx, c, protocol.ChangeRegions, request, retryOptions[protocol.ChangeRegionsRequest]{repeat: repeat, isLongRunning: true}))
}

func convertFailure(response *protocol.ChangeRegionsResponse, err error) error {
	if err == nil && response.Failure != "" {
		return &ChangeError{Reason: response.Failure}
	}
	return err
}

// ListUnreachableNodes returns the addresses of the meta nodes that do not answer before ctx ends. It needs no leader.
func (c *Client) ListUnreachableNodes(ctx context.Context) []string {
	addresses := slices.Clone(c.addresses)
	var pings sync.WaitGroup
	for i, address := range c.addresses {
		pings.Go(func() {
			if _, err := protocol.ProbeRelay.Call(ctx, c.transport, address, &protocol.ProbeRelayRequest{}); err == nil {
				addresses[i] = ""
			}
		})
	}
	pings.Wait()
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
}
