package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const (
	// maxBatchSize bounds the regions of one report, and of one look-up of an audit.
	maxBatchSize = 1024
	// reportInterval is the least time between two reports, which bounds meta's load from one store.
	reportInterval = 5 * time.Millisecond
	// An audit starts when the fingerprints have differed for minAuditInterval plus
	// auditIntervalPerReplica for each replica. They differ briefly during every change.
	minAuditInterval        = 2 * time.Second
	auditIntervalPerReplica = time.Millisecond
)

func newRegionStatus(status replication.Status) *protocol.RegionStatus {
	return &protocol.RegionStatus{Route: status.Route(), SizeBytes: uint64(max(status.Attributes.SizeBytes, 0))}
}

// describeRegions returns the local replicas that overlap span.
func (a *Agent) describeRegions(span keys.Span) []*protocol.RegionStatus {
	var regions []*protocol.RegionStatus
	for _, replica := range a.Host.FindReplicas(span) {
		regions = append(regions, newRegionStatus(replica.Status()))
	}
	return regions
}

// sendReports reports regions whose leadership has passed on too: meta ignores what is out of date,
// and a parent's report without its children's would leave a gap in the routing table.
func (a *Agent) sendReports(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		ids := a.reports.take(ctx, maxBatchSize)
		request := &protocol.ReportRegionsRequest{}
		for _, id := range ids {
			if replica := a.Host.GetReplica(id); replica != nil {
				request.Regions = append(request.Regions, newRegionStatus(replica.Status()))
			}
		}
		var err error
		if len(request.Regions) > 0 {
			_, err = metaclient.Call(ctx, a.Meta, protocol.ReportRegions, request)
		}
		a.reports.release(ids, err != nil)
	}
}

func (a *Agent) compareFingerprint(expected uint64) {
	interval := minAuditInterval + time.Duration(a.replicaCount.Load())*auditIntervalPerReplica
	if expected == a.fingerprint.Load() {
		a.lastMatchTime = time.Now()
	} else if time.Since(a.lastMatchTime) >= interval {
		a.lastMatchTime = time.Now()
		a.auditRequests.Notify()
	}
}

func (a *Agent) runAudits(ctx context.Context) {
	for {
		select {
		case <-a.auditRequests:
		case blocker := <-a.Host.SnapshotBlockers():
			if err := a.auditReplicas(ctx, []*replication.Replica{blocker}); err != nil {
				a.Logger.Debug("could not compare a replica with the routing table", "error", err)
			}
			continue
		case <-ctx.Done():
			return
		}
		for replicas := range slices.Chunk(a.Host.FindReplicas(keys.FullSpan()), maxBatchSize) {
			if err := a.auditReplicas(ctx, replicas); ctx.Err() != nil {
				return
			} else if err != nil {
				a.Logger.Warn("could not compare the replicas with the routing table", "error", err)
			}
		}
	}
}

// auditReplicas removes the replicas that the routing table proves stale, and reports those that it lacks.
func (a *Agent) auditReplicas(ctx context.Context, replicas []*replication.Replica) error {
	spans := make([]keys.Span, len(replicas))
	for i, replica := range replicas {
		spans[i] = replica.Region().Span()
	}
	listed, err := a.Meta.ListRegions(ctx, spans...)
	if err != nil {
		return err
	}
	var table routing.Table
	for _, status := range listed {
		table.Insert(status.Route)
	}
	for _, replica := range replicas {
		local := replica.Region()
		for _, known := range table.Cut(local.Span()) {
			if known == nil || uint64(known.Epoch) < local.Epoch {
				a.reports.add(local.ID())
			} else if uint64(known.Epoch) > local.Epoch {
				err = errors.Join(err, a.Host.RemoveStaleReplicas(ctx, known.Route.Region))
			}
		}
	}
	return err
}
