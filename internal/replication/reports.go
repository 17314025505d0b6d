package replication

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/liveness"
)

// A restarted node creates the replicas of the splits that it has missed only while it catches up, and a voter
// may have failed by then. So its first request to each peer also asks for an inventory of the newest regions from
// before the lost writes. The peers that list the node in such a region are those that send it heartbeats at its start.
//
// A report must bound what the replica did on a lost disk state. For a replica that is new in this process,
// all of that preceded the start, so any report from after the start does.

const (
	reportTimeout = 2 * time.Second
	// maxInventorySize bounds the range of region IDs in an inventory.
	maxInventorySize = 1 << 16
)

// inventory holds a peer's reports by region ID. It is immutable.
type inventory struct {
	// The inventory covers the region IDs in [startID, endID).
	startID, endID uint64
	reports        map[uint64]*protocol.LogPositionReport
	// requestedIDs are sorted. The regions had replicas here, which have consumed their reports.
	requestedIDs []uint64
}

// findInventoryReportLocked returns nil unless p is suspected and its inventory can stand in for its first report.
func (r *Replica) findInventoryReportLocked(p *peer) *protocol.LogPositionReport {
	known := p.inventory.Load()
	if known == nil || p.isLive() || r.recovery.NeedsFreshReports || r.recovery.HasReport(p.nodeID) ||
		uint64(r.regionID) < known.startID || uint64(r.regionID) >= known.endID {
		return nil
	} else if report := known.reports[uint64(r.regionID)]; report != nil {
		return report
	} else if _, wasRequested := slices.BinarySearch(known.requestedIDs, uint64(r.regionID)); wasRequested {
		return nil
	}
	return &protocol.LogPositionReport{} // The peer had no replica, so it has taken part in nothing.
}

// addInventoryRequests makes a round ask each peer that is in touch soon after a start without a proof.
func (h *Host) addInventoryRequests(round *tickRound) {
	if round.now > liveness.ReplyTicks || h.disk.hasProof {
		return
	}
	for _, p := range h.peers.listPeers() {
		if _, isAsked := round.unreported[p]; !isAsked && p.inventory.Load() == nil && p.learnedAddress.Load() != nil {
			round.unreported[p] = nil
		}
	}
}

// requestReports asks a peer about replicas, unless the previous request is still in flight.
func (h *Host) requestReports(p *peer, replicas []*Replica) {
	if !p.isReportRequested.CompareAndSwap(false, true) {
		return
	}
	h.startTask(func() {
		defer p.isReportRequested.Store(false)
		regionIDs := make([]uint64, len(replicas))
		for i, r := range replicas {
			regionIDs[i] = uint64(r.regionID)
		}
		reports := p.fetchReports(regionIDs, p.inventory.Load() == nil)
		if reports == nil {
			return // The next tick repeats the request.
		}
		output := dispatcher{host: h}
		for i, r := range replicas {
			r.mutex.Lock()
			if r.recovery != nil && !r.isStopped {
				r.addReportLocked(p, reports[i])
			}
			r.mutex.Unlock()
			output.schedule(r)
		}
		output.flush()
	})
}

// fetchReports returns a report for each region, or nil if the call fails.
func (p *peer) fetchReports(regionIDs []uint64, needsInventory bool) []*protocol.LogPositionReport {
	h := p.host
	ctx, cancel := p.newCallContext(reportTimeout)
	defer cancel()
	request := &protocol.LogPositionsRequest{ToNodeId: uint64(p.nodeID), RegionIds: regionIDs, FromNodeId: uint64(h.config.NodeID), Incarnation: h.incarnation}
	if limit := h.disk.state.LostRegionIdLimit; needsInventory {
		if limit == math.MaxUint64 {
			limit = maxInventorySize // The newest IDs are unknown.
		}
		request.InventoryStartId, request.InventoryEndId = limit-min(limit, maxInventorySize), limit
	}
	response, err := protocol.ReportLogPositions.Call(ctx, h.config.Client, p.getAddress(), request)
	if err != nil || len(response.Reports) != len(regionIDs) {
		return nil
	}
	if needsInventory {
		p.inventory.Store(&inventory{request.InventoryStartId, request.InventoryEndId, response.Inventory, slices.Sorted(slices.Values(regionIDs))})
	}
	return response.Reports
}

func (h *Host) handleReportLogPositions(ctx context.Context, request *protocol.LogPositionsRequest) (*protocol.LogPositionsResponse, error) {
	response := &protocol.LogPositionsResponse{Reports: h.makeReports(request.RegionIds)}
	if request.InventoryEndId != 0 {
		unrequested := h.index.collectKnownRegionIDs(protocol.RegionID(request.InventoryStartId), protocol.RegionID(request.InventoryEndId))
		for _, regionID := range request.RegionIds {
			delete(unrequested, regionID)
		}
		regionIDs := slices.Collect(maps.Keys(unrequested))
		response.Inventory = make(map[uint64]*protocol.LogPositionReport, len(regionIDs))
		for i, report := range h.makeReports(regionIDs) {
			response.Inventory[regionIDs[i]] = report
		}
	}
	return response, h.witnessIncarnation(ctx, protocol.NodeID(request.FromNodeId), request.Incarnation)
}

func (h *Host) makeReports(regionIDs []uint64) []*protocol.LogPositionReport {
	reports := make([]*protocol.LogPositionReport, len(regionIDs))
	for i, r := range h.index.getReplicas(regionIDs) {
		report := &protocol.LogPositionReport{MinReplicaId: uint64(h.index.getMinReplicaID(protocol.RegionID(regionIDs[i])))}
		if reports[i] = report; r != nil {
			r.mutex.Lock()
			report.Term, report.IsLeader, report.Region = r.term, r.isLeader(), r.state.Region
			report.LastTerm, report.LastIndex = r.log.getLastPosition().term, r.log.lastIndex
			report.CommitTerm, report.CommitIndex = r.log.getPosition(r.commitIndex).term, r.commitIndex
			report.IsProvisional = r.hasUnappliedConfChangeLocked()
			r.mutex.Unlock()
		}
	}
	return reports
}

// hasUnappliedConfChangeLocked considers only the entries that are known to be committed.
func (r *Replica) hasUnappliedConfChangeLocked() bool {
	if r.isStopped || r.appliedIndex >= r.commitIndex {
		return false
	}
	entries, err := (*raftStorage)(r).Entries(r.appliedIndex+1, r.commitIndex+1, math.MaxUint64)
	mustSucceed(err, "read the unapplied entries")
	return slices.ContainsFunc(entries, isConfChange)
}

func isConfChange(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
