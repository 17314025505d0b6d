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

// routeService serves the routing table, and records what the stores report of their regions.
type routeService struct {
	*term
	changes *commandBatcher
}

func (s *routeService) watchRoutes(ctx context.Context, request *protocol.WatchRoutesRequest) (*protocol.WatchRoutesResponse, error) {
	response := &protocol.WatchRoutesResponse{}
	return response, s.state.routeChanges.WaitUntil(ctx, func() bool {
		s.state.mutex.Lock()
		defer s.state.mutex.Unlock()
		s.state.regionsByVersion.Ascend(request.KnownVersion+1, func(version uint64, record *protocol.RegionRecord) bool {
			response.Routes, response.Version = append(response.Routes, record.Status.Route), version
			return len(response.Routes) < relay.RoutePageSize
		})
		return len(response.Routes) > 0
	})
}

func (s *routeService) listRegions(_ context.Context, request *protocol.ListRegionsRequest) (*protocol.ListRegionsResponse, error) {
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	return relay.ListPage(&s.state.table, request.Spans, func(region *routing.Region) *protocol.RegionStatus { return s.state.regions[region.ID].Status }), nil
}

func (s *routeService) measureTables(ctx context.Context, request *protocol.ListRegionsRequest) (*protocol.MeasureTablesResponse, error) {
	page, err := s.listRegions(ctx, request)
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
func (s *routeService) getRegion(_ context.Context, request *protocol.GetRegionRequest) (*protocol.RegionStatus, error) {
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	return cmp.Or(s.state.regions[protocol.RegionID(request.RegionId)].GetStatus(), &protocol.RegionStatus{}), nil
}

func (s *routeService) listStoreSpans(_ context.Context, request *protocol.ListStoreSpansRequest) (*protocol.ListStoreSpansResponse, error) {
	var spans []keys.Span
	s.state.inspect(func() { spans = s.state.scheduler.ListSpans(protocol.NodeID(request.NodeId)) })
	return &protocol.ListStoreSpansResponse{Spans: protocol.NewSpans(keys.NewSpanSet(spans...).Spans())}, nil
}

func (s *routeService) reportRegions(ctx context.Context, request *protocol.ReportRegionsRequest) (*protocol.MetaAck, error) {
	return &protocol.MetaAck{}, s.updateRegions(ctx, &protocol.UpdateRegionsCommand{Regions: request.Regions})
}

func (s *routeService) reportLoad(_ context.Context, request *protocol.ReportLoadRequest) (*protocol.MetaAck, error) {
	s.state.inspect(func() { s.state.scheduler.RecordLoad(request, time.Now()) })
	return &protocol.MetaAck{}, nil
}

func (s *routeService) updateRegions(ctx context.Context, update *protocol.UpdateRegionsCommand) error {
	if len(update.Regions) == 0 {
		return nil
	}
	_, err := proposeInBatch(ctx, s.changes, &protocol.MetaCommand{Kind: &protocol.MetaCommand_UpdateRegions{UpdateRegions: update}})
	return err
}

func (s *routeService) allocateRegionIDs(ctx context.Context, request *protocol.AllocateRegionIDsRequest) (*protocol.AllocateRegionIDsResponse, error) {
	var hasLostState bool
	s.state.inspect(func() { hasLostState = request.HighestSeenRegionId > s.state.cluster.LastRegionId })
	// The request can precede the heartbeat that shows the loss.
	if hasLostState {
		lastID := skipLostValues(request.HighestSeenRegionId, uint64(time.Now().UnixMicro()))
		if _, err := s.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseLastRegionId{RaiseLastRegionId: lastID}}); err != nil {
			return nil, err
		}
	}
	first, err := proposeInBatch(ctx, s.changes, &protocol.MetaCommand{Kind: &protocol.MetaCommand_AllocateRegionIds{AllocateRegionIds: request.Count}})
	if err != nil {
		return nil, err
	}
	return &protocol.AllocateRegionIDsResponse{FirstRegionId: uint64(first.(protocol.RegionID))}, nil
}
