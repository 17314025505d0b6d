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
	// Reports are minReportInterval apart, or more in a large cluster: all stores together send at most 5,000 a second.
	minReportInterval, reportIntervalPerStore = 5 * time.Millisecond, 200 * time.Microsecond
	// Under a wide write load every small region changes its size each second. All stores together report 3,200 such
	// changes a second, besides those of more than 1/urgentSizeDivisor of the region size, which a merge must know, and doublings
	// by more than minUrgentGrowthBytes, which the planner must know after a load.
	sizeReportIntervalPerStore, maxSizeReportCount = 5 * time.Millisecond, 16
	urgentSizeDivisor, minUrgentGrowthBytes        = 16, 4 << 10
	// An audit starts when the fingerprints have differed for minAuditInterval, plus the intervals below for each
	// local replica and each store. They differ briefly during every change.
	auditIntervalPerStore   = 5 * time.Millisecond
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

// reportedState is a leader's status at its last report that was not only of its size.
type reportedState struct {
	epoch, term uint64
	sizeBytes   int64
}

// queueReport returns the successor of last.
func (a *Agent) queueReport(status replication.Status, last reportedState) reportedState {
	current := reportedState{epoch: status.Region.Epoch, term: status.Term, sizeBytes: status.Attributes.SizeBytes}
	growthBytes := current.sizeBytes - last.sizeBytes
	isUrgent := max(growthBytes, -growthBytes) >= a.regionSizeBytes.Load()/urgentSizeDivisor || growthBytes > last.sizeBytes+minUrgentGrowthBytes
	if current.epoch == last.epoch && current.term == last.term && !isUrgent {
		a.sizeReports.add(status.Region.ID())
		return last
	}
	a.reports.add(status.Region.ID())
	return current
}

// sendReports reports regions whose leadership has passed on too: meta ignores what is out of date,
// and a parent's report without its children's would leave a gap in the routing table.
func (a *Agent) sendReports(ctx context.Context, queue *regionQueue, intervalPerStore time.Duration, maxCount int) {
	for timeutil.Sleep(ctx, max(minReportInterval, time.Duration(a.Meta.GetStoreCount())*intervalPerStore)) {
		ids := queue.take(ctx, maxCount)
		request := &protocol.ReportRegionsRequest{}
		for _, id := range ids {
			if replica := a.Host.GetReplica(id); replica != nil {
				request.Regions = append(request.Regions, newRegionStatus(replica.Status()))
			}
		}
		parts, parents := a.describeSplits(keys.FullSpan())
		var err error
		if request.Regions = append(request.Regions, parts...); len(request.Regions) > 0 {
			_, err = metaclient.Call(ctx, a.Meta, protocol.ReportRegions, request)
		}
		if err == nil {
			a.unreportedSplits.remove(parents)
		}
		queue.release(ids, err != nil)
	}
}

func (a *Agent) compareFingerprint(expected uint64) {
	interval := minAuditInterval + time.Duration(a.replicaCount.Load())*auditIntervalPerReplica + time.Duration(a.Meta.GetStoreCount())*auditIntervalPerStore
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
