package meta

import (
	"cmp"
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/meta/relay"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func (l *leader) watchRoutes(ctx context.Context, request *protocol.WatchRoutesRequest) (*protocol.WatchRoutesResponse, error) {
	response := &protocol.WatchRoutesResponse{}
	return response, l.state.routeChanges.WaitUntil(ctx, func() bool {
		l.state.mutex.Lock()
		defer l.state.mutex.Unlock()
		l.state.regionsByVersion.Ascend(request.KnownVersion+1, func(version uint64, record *protocol.RegionRecord) bool {
			response.Routes, response.Version = append(response.Routes, record.Status.Route), version
			return len(response.Routes) < relay.RoutePageSize
		})
		return len(response.Routes) > 0
	})
}

func (l *leader) listRegions(_ context.Context, request *protocol.ListRegionsRequest) (*protocol.ListRegionsResponse, error) {
	l.state.mutex.Lock()
	defer l.state.mutex.Unlock()
	return relay.ListPage(&l.state.table, request.Spans, func(region *routing.Region) *protocol.RegionStatus { return l.state.regions[region.ID].Status }), nil
}

func (l *leader) measureTables(ctx context.Context, request *protocol.ListRegionsRequest) (*protocol.MeasureTablesResponse, error) {
	page, err := l.listRegions(ctx, request)
	response := &protocol.MeasureTablesResponse{Tables: map[uint32]*protocol.TableSize{}}
	for _, status := range page.GetRegions() {
		id := uint32(keys.DecodeTableID(status.Route.Region.StartKey))
		if response.Tables[id] == nil {
			response.Tables[id] = &protocol.TableSize{}
		}
		response.Tables[id].SizeBytes += status.SizeBytes
		response.Tables[id].RegionCount++
		if page.HasMore {
			response.ResumeKey = status.Route.Region.EndKey
		}
	}
	return response, err
}

// getRegion returns an empty status for an unknown ID.
func (l *leader) getRegion(_ context.Context, request *protocol.GetRegionRequest) (*protocol.RegionStatus, error) {
	l.state.mutex.Lock()
	defer l.state.mutex.Unlock()
	return cmp.Or(l.state.regions[protocol.RegionID(request.RegionId)].GetStatus(), &protocol.RegionStatus{}), nil
}

func (l *leader) listStoreSpans(_ context.Context, request *protocol.ListStoreSpansRequest) (*protocol.ListStoreSpansResponse, error) {
	l.state.mutex.Lock()
	defer l.state.mutex.Unlock()
	return &protocol.ListStoreSpansResponse{Spans: protocol.NewSpans(l.state.scheduler.ListSpans(protocol.NodeID(request.NodeId)))}, nil
}

func (l *leader) reportRegions(ctx context.Context, request *protocol.ReportRegionsRequest) (*protocol.MetaAck, error) {
	return &protocol.MetaAck{}, l.updateRegions(ctx, &protocol.UpdateRegionsCommand{Regions: request.Regions})
}

func (l *leader) reportLoad(_ context.Context, request *protocol.ReportLoadRequest) (*protocol.MetaAck, error) {
	l.state.inspect(func() { l.state.scheduler.RecordLoad(request, time.Now()) })
	return &protocol.MetaAck{}, nil
}

func (l *leader) updateRegions(ctx context.Context, update *protocol.UpdateRegionsCommand) error {
	if len(update.Regions) == 0 {
		return nil
	}
	_, err := proposeInBatch(ctx, l.changes, &protocol.MetaCommand{Kind: &protocol.MetaCommand_UpdateRegions{UpdateRegions: update}})
	return err
}

func (l *leader) allocateRegionIDs(ctx context.Context, request *protocol.AllocateRegionIDsRequest) (*protocol.AllocateRegionIDsResponse, error) {
	var hasLostState bool
	l.state.inspect(func() { hasLostState = request.HighestSeenRegionId > l.state.cluster.LastRegionId })
	// The request can precede the heartbeat that shows the loss.
	if hasLostState {
		lastID := skipLostValues(request.HighestSeenRegionId, uint64(time.Now().UnixMicro()))
		if _, err := l.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseLastRegionId{RaiseLastRegionId: lastID}}); err != nil {
			return nil, err
		}
	}
	first, err := proposeInBatch(ctx, l.changes, &protocol.MetaCommand{Kind: &protocol.MetaCommand_AllocateRegionIds{AllocateRegionIds: request.Count}})
	if err != nil {
		return nil, err
	}
	return &protocol.AllocateRegionIDsResponse{FirstRegionId: uint64(first.(protocol.RegionID))}, nil
}
