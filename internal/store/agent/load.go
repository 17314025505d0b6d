package agent

import (
	"context"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// reportLoad sends meta the load of the busiest regions. An idle store sends nothing.
func (a *Agent) reportLoad(ctx context.Context) {
	for startTime := time.Now(); timeutil.Sleep(ctx, protocol.LoadReportInterval); {
		request := &protocol.ReportLoadRequest{Regions: a.TakeRegionLoads(time.Since(startTime))}
		for _, load := range request.Regions {
			load.NodeId = uint64(a.NodeID)
		}
		if startTime = time.Now(); len(request.Regions) > 0 {
			_, _ = metaclient.Call(ctx, a.Meta, protocol.ReportLoad, request) // The next report replaces a lost one.
		}
	}
}
