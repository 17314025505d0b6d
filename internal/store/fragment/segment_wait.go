package fragment

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/segment"
	"tessel/internal/transport"
)

// ServeSegmentWaits serves protocol.StoreWaitForSegments.
func ServeSegmentWaits(server *transport.Server, rows *mvcc.Engine, segments *segment.Store) {
	protocol.StoreWaitForSegments.Handle(server, func(ctx context.Context, request *protocol.WaitForSegmentsRequest) (*protocol.WaitForSegmentsResponse, error) {
		for _, id := range request.GetTableIds() {
			tableSpan := keys.TableSpan(keys.TableID(id))
			for _, region := range rows.ListRegions(tableSpan) {
				segments.WaitForSegments(ctx, region.Span.Intersect(tableSpan))
			}
		}
		return &protocol.WaitForSegmentsResponse{}, nil
	})
}
