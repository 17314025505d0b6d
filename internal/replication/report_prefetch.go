package replication

import (
	"cmp"
	"math"

	"tessel/internal/protocol"
)

// A restarted node creates the replicas of the splits that it has missed only while it catches up, and each then
// needs a recovery. A voter may have failed by then. So the node's first request to each peer also asks about
// the newest regions from before the lost writes. It sends that request at the peer's first heartbeat at the
// latest. Every node that lists it in such a region sends it heartbeats.
//
// A report must bound what the replica did on a lost disk state. For a replica that is new in this process,
// all of that preceded the start, so any report from after the start does.

// maxPrefetchedReportCount bounds the range of region IDs in that request.
const maxPrefetchedReportCount = 1 << 16

// getPrefetchRange returns the region IDs in [startID, endID).
func (h *Host) getPrefetchRange() (startID, endID uint64) {
	if endID = h.disk.GetInitialLostRegionIDLimit(); endID == math.MaxUint64 {
		endID = maxPrefetchedReportCount // The newest IDs are unknown.
	}
	return endID - min(endID, maxPrefetchedReportCount), endID
}

// prefetchReports starts the request, unless it is in flight or has succeeded.
func (p *peer) prefetchReports() {
	startID, endID := p.host.getPrefetchRange()
	if startID == endID || p.isPrefetchRequested.Swap(true) {
		return
	}
	p.host.startTask(func() {
		_, err := p.callForReports(&protocol.LogPositionsRequest{})
		p.isPrefetchRequested.Store(err == nil)
	})
}

func (h *Host) makePrefetchedReports(request *protocol.LogPositionsRequest) map[uint64]*protocol.LogPositionReport {
	endID := min(request.PrefetchEndId, request.PrefetchStartId+maxPrefetchedReportCount)
	regionIDs := h.index.listKnownRegionIDs(protocol.RegionID(request.PrefetchStartId), protocol.RegionID(endID))
	reports := make(map[uint64]*protocol.LogPositionReport, len(regionIDs))
	for i, report := range h.makeReports(regionIDs) {
		reports[regionIDs[i]] = report
	}
	return reports
}

// usePrefetchedReportLocked lets the prefetched report of p stand in for its first one, if p is suspected.
func (r *Replica) usePrefetchedReportLocked(p *peer) {
	startID, endID := r.host.getPrefetchRange()
	regionID, response := uint64(r.regionID), p.prefetchedReports.Load()
	if response != nil && !p.isLive() && r.recovery.AcceptsEarlierReport(p.nodeID) && startID <= regionID && regionID < endID {
		// A peer that had no replica has taken part in nothing.
		r.addReportLocked(p, cmp.Or(response.Prefetched[regionID], &protocol.LogPositionReport{}))
	}
}
