// Package relay lets a gateway stand in for the meta leader toward the stores that it owns, so that the leader's
// connections and messages grow with the number of gateways and not of stores.
//
// Heartbeats, reports and requests for region IDs are merged, one batch of each kind in flight. The directory and
// routes come from the gateway's own copies. A relay acknowledges nothing itself: each response follows the leader's.
//
// A store's request for timestamps joins a request of the gateway that has not been sent yet. So its timestamps
// exceed all that were issued before the store asked, as they would without a relay.
package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

const (
	// RoutePageSize bounds the regions of one response, and with it the time that meta's state is locked.
	RoutePageSize     = 4096
	maxBatchSizeBytes = 128 << 10
	// reportBatchInterval spaces the reports. The leader's own batches space the other calls.
	reportBatchInterval = 100 * time.Millisecond
)

// Relay serves the meta methods that stores call.
type Relay struct {
	meta   *metaclient.Client
	router *routing.Router
	// batchers holds the Run method of each batcher.
	batchers []func(context.Context)
}

// New registers the handlers on server. router follows the routing table. Merged calls wait for Run.
func New(server *transport.Server, meta *metaclient.Client, router *routing.Router) *Relay {
	r := &Relay{meta: meta, router: router}
	meta.ServeStores(server)
	protocol.GetTimestamps.Handle(server, meta.RelayTimestamps)
	protocol.ListRegions.Handle(server, r.listRegions)
	forwardCalls(server, meta, protocol.GetClusterStatus)
	forwardCalls(server, meta, protocol.ListStoreSpans)
	forwardCalls(server, meta, protocol.CallGateways)
	protocol.Heartbeat.Handle(server, mergeCalls(r, 0, r.sendHeartbeats))
	protocol.ReportRegions.Handle(server, mergeCalls(r, reportBatchInterval, r.sendRegionReports))
	protocol.ReportLoad.Handle(server, mergeCalls(r, reportBatchInterval, r.sendLoadReports))
	protocol.AllocateRegionIDs.Handle(server, mergeCalls(r, 0, r.allocateRegionIDs))
	return r
}

// Run sends the merged calls until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	for _, run := range r.batchers {
		goroutines.Go(func() { run(ctx) })
	}
	goroutines.Wait()
}

// forwardCalls passes each call of method to the leader.
func forwardCalls[Request, Response any](server *transport.Server, meta *metaclient.Client, method transport.Method[Request, Response]) {
	method.Handle(server, func(ctx context.Context, request *Request) (*Response, error) {
		return metaclient.Call(ctx, meta, method, request)
	})
}

// mergeCalls returns a handler whose requests reach send in batches. send returns one response for each.
func mergeCalls[Request interface{ SizeVT() int }, Response any](
	r *Relay, interval time.Duration, send func(context.Context, []Request) ([]*Response, error),
) func(context.Context, Request) (*Response, error) {
	batcher := syncutil.NewBatcher(maxBatchSizeBytes, func() time.Duration { return interval }, send)
	r.batchers = append(r.batchers, batcher.Run)
	return func(ctx context.Context, request Request) (*Response, error) {
		responses, index, err := batcher.Submit(ctx, request, request.SizeVT())
		if err != nil {
			return nil, err
		}
		return responses[index], nil
	}
}

func (r *Relay) sendHeartbeats(ctx context.Context, requests []*protocol.HeartbeatRequest) ([]*protocol.HeartbeatResponse, error) {
	response, err := metaclient.Call(ctx, r.meta, protocol.Heartbeats, &protocol.HeartbeatsRequest{Heartbeats: requests})
	return response.GetResponses(), err
}

func (r *Relay) sendRegionReports(ctx context.Context, requests []*protocol.ReportRegionsRequest) ([]*protocol.MetaAck, error) {
	merged := &protocol.ReportRegionsRequest{}
	for _, request := range requests {
		merged.Regions = append(merged.Regions, request.Regions...)
	}
	response, err := metaclient.Call(ctx, r.meta, protocol.ReportRegions, merged)
	return slices.Repeat([]*protocol.MetaAck{response}, len(requests)), err
}

func (r *Relay) sendLoadReports(ctx context.Context, requests []*protocol.ReportLoadRequest) ([]*protocol.MetaAck, error) {
	merged := &protocol.ReportLoadRequest{}
	for _, request := range requests {
		merged.Regions = append(merged.Regions, request.Regions...)
	}
	response, err := metaclient.Call(ctx, r.meta, protocol.ReportLoad, merged)
	return slices.Repeat([]*protocol.MetaAck{response}, len(requests)), err
}

func (r *Relay) allocateRegionIDs(ctx context.Context, requests []*protocol.AllocateRegionIDsRequest) ([]*protocol.AllocateRegionIDsResponse, error) {
	merged := &protocol.AllocateRegionIDsRequest{}
	for _, request := range requests {
		merged.Count += request.Count
		merged.HighestSeenRegionId = max(merged.HighestSeenRegionId, request.HighestSeenRegionId)
	}
	allocated, err := metaclient.Call(ctx, r.meta, protocol.AllocateRegionIDs, merged)
	responses, nextID := make([]*protocol.AllocateRegionIDsResponse, len(requests)), allocated.GetFirstRegionId()
	for i, request := range requests {
		responses[i] = &protocol.AllocateRegionIDsResponse{FirstRegionId: nextID}
		nextID += uint64(request.Count)
	}
	return responses, err
}

func (r *Relay) listRegions(ctx context.Context, request *protocol.ListRegionsRequest) (*protocol.ListRegionsResponse, error) {
	if !request.AllowsCache {
		return metaclient.Call(ctx, r.meta, protocol.ListRegions, request)
	}
	return ListPage(r.router.Snapshot(), request.Spans, func(region *routing.Region) *protocol.RegionStatus {
		return &protocol.RegionStatus{Route: region.Route}
	}), nil
}

// ListPage returns the first RoutePageSize regions of table that overlap the sorted spans.
func ListPage(table *routing.Table, spans []*protocol.Span, getStatus func(*routing.Region) *protocol.RegionStatus) *protocol.ListRegionsResponse {
	response := &protocol.ListRegionsResponse{}
	var previous *routing.Region
	for _, span := range spans {
		for _, region := range table.Cut(span.KeySpan()) {
			if region == nil || region == previous {
				continue
			}
			if response.HasMore = len(response.Regions) == RoutePageSize; response.HasMore {
				return response
			}
			response.Regions, previous = append(response.Regions, getStatus(region)), region
		}
	}
	return response
}
