package replication

import "tessel/internal/protocol"

// A restarted node creates the replicas of the splits that it has missed only while it catches up, and each
// then needs a recovery. If a voter has failed by then, its report is missing for recoveryTimeoutTicks. So the
// first request to each peer also covers the newest regions from before the start.
//
// A report must bound what the replica did on a lost disk state. For a replica that is new in this process,
// all of that preceded the start, so any report from after the start does.

// maxPrefetchedReportCount bounds the region IDs that are added to that request.
const maxPrefetchedReportCount = 1024

// prefetchedReportKey names the local replica that a peer's descriptor lists.
type prefetchedReportKey struct {
	regionID  protocol.RegionID
	replicaID protocol.ReplicaID
}

// fetchRecoveryReports is fetchReports, which also prefetches until a call succeeds. The caller has set isReportRequested.
func (p *peer) fetchRecoveryReports(regionIDs []uint64) []*protocol.LogPositionReport {
	requestedCount, endID := len(regionIDs), uint64(p.host.config.FirstNewRegionID)
	for id := endID - min(endID, maxPrefetchedReportCount); id < endID && !p.hasPrefetchedReports; id++ {
		regionIDs = append(regionIDs, id)
	}
	reports := p.fetchReports(regionIDs)
	if reports == nil {
		return nil
	}
	p.hasPrefetchedReports = true
	for _, report := range reports[requestedCount:] {
		if local := report.Region.FindReplica(p.host.config.NodeID); local != nil {
			p.prefetchedReports.Store(prefetchedReportKey{report.Region.ID(), local.ID()}, report)
		}
	}
	return reports[:requestedCount]
}

// usePrefetchedReportLocked adds the prefetched report of p to the recovery if p is suspected, and reports whether it did.
func (r *Replica) usePrefetchedReportLocked(p *peer) bool {
	if p.isLive() || r.recovery.hasPredecessor {
		return false
	}
	report, isFound := p.prefetchedReports.LoadAndDelete(prefetchedReportKey{r.regionID, r.replicaID})
	if isFound {
		r.addReportLocked(p, report.(*protocol.LogPositionReport))
	}
	return isFound
}
