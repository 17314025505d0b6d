package replication

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
	"tessel/internal/replication/recovery"
)

// This file connects a replica to its recovery; see package recovery.

const reportTimeout = 2 * time.Second

func (r *Replica) getRecoveryInputLocked() recovery.Input {
	return recovery.Input{
		Region: r.state.Region, Term: r.term, Last: r.log.GetLastPosition(), IsLive: r.host.isPeerLive, ListPendingRegions: r.listPendingRegionsLocked,
	}
}

func (h *Host) isPeerLive(nodeID protocol.NodeID) bool { return h.peers.getPeer(nodeID).isLive() }

// tickRecoveryLocked asks for the reports that the replica lacks, or that have blocked a campaign.
func (r *Replica) tickRecoveryLocked(round *tickRound) {
	if r.recovery == nil || !r.recovery.IsWaiting() && (r.hasLiveLeaderLocked() || r.election.schedule.GetAttemptCount() == 0 && r.hasLiveQuorumLocked()) {
		return
	}
	round.output.schedule(r)
	nodeIDs := r.recovery.ListNodesToAsk(r.getRecoveryInputLocked())
	// If no known member has the newest descriptor, a newer member gets in touch.
	if r.outsider != nil && r.recovery.IsWaiting() && !slices.Contains(nodeIDs, r.outsider.nodeID) {
		nodeIDs = append(nodeIDs, r.outsider.nodeID)
	}
	for _, nodeID := range nodeIDs {
		p := r.host.peers.getPeer(nodeID)
		r.usePrefetchedReportLocked(p)
		round.unreported[p] = append(round.unreported[p], r)
	}
	if awaited := r.recovery.ListAwaited(); len(awaited) > 0 {
		round.waitingCounts[awaited[0]]++
	}
}

func (r *Replica) addReportLocked(p *peer, report *protocol.LogPositionReport) {
	report = report.CloneVT()
	report.MinReplicaId = uint64(tombstone{protocol.ReplicaID(report.MinReplicaId), report.TombstoneTimeline}.getMinReplicaID(r.state.Region.Epoch))
	r.recovery.AddReport(p.nodeID, report)
	if protocol.ReplicaID(report.MinReplicaId) == mergedTombstone {
		r.startRemovalLocked(true)
	} else if report.Region.GetEpoch() > r.state.Region.Epoch && report.Region.FindReplica(r.host.config.NodeID).ID() != r.replicaID {
		r.startRemovalLocked(false)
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
		reports := p.fetchReports(regionIDs)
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
func (p *peer) fetchReports(regionIDs []uint64) []*protocol.LogPositionReport {
	needsLimit := p.host.isRegionIDLimitUnverified && !p.hasReportedRegionIDLimit.Load()
	response, err := p.callForReports(&protocol.LogPositionsRequest{RegionIds: regionIDs, NeedsRegionIdLimit: needsLimit})
	if err != nil || len(response.Reports) != len(regionIDs) {
		return nil
	}
	if needsLimit {
		p.host.disk.RaiseLostRegionIDLimit(response.RegionIdLimit)
		p.hasReportedRegionIDLimit.Store(true)
	}
	return response.Reports
}

// callForReports adds the nodes to request, and the range of the prefetch until that has succeeded.
func (p *peer) callForReports(request *protocol.LogPositionsRequest) (*protocol.LogPositionsResponse, error) {
	h := p.host
	ctx, cancel := p.newCallContext(reportTimeout)
	defer cancel()
	request.ToNodeId, request.FromNodeId, request.Incarnation = uint64(p.nodeID), uint64(h.config.NodeID), h.incarnation
	if p.prefetchedReports.Load() == nil {
		request.PrefetchStartId, request.PrefetchEndId = h.getPrefetchRange()
	}
	response, err := protocol.ReportLogPositions.Call(ctx, h.config.Client, p.getAddress(), request)
	if err == nil && request.PrefetchEndId != 0 {
		p.prefetchedReports.Store(&protocol.LogPositionsResponse{Prefetched: response.Prefetched})
	}
	return response, err
}

func (h *Host) handleReportLogPositions(
	ctx context.Context, request *protocol.LogPositionsRequest,
) (*protocol.LogPositionsResponse, error) {
	response := &protocol.LogPositionsResponse{Reports: h.makeReports(request.RegionIds), Prefetched: h.makePrefetchedReports(request)}
	if request.NeedsRegionIdLimit {
		response.RegionIdLimit = uint64(h.index.findHighestRegionID()) + 1
	}
	return response, h.recordPeerIncarnation(ctx, protocol.NodeID(request.FromNodeId), request.Incarnation)
}

func (h *Host) makeReports(regionIDs []uint64) []*protocol.LogPositionReport {
	reports := make([]*protocol.LogPositionReport, len(regionIDs))
	for i, r := range h.index.getReplicas(regionIDs) {
		removed := h.index.getTombstone(protocol.RegionID(regionIDs[i]))
		report := &protocol.LogPositionReport{MinReplicaId: uint64(removed.minReplicaID), TombstoneTimeline: removed.timeline}
		if reports[i] = report; r != nil {
			r.mutex.Lock()
			report.Term, report.IsLeader, report.Region = r.term, r.isLeader(), r.state.Region
			report.LastTerm, report.LastIndex = r.log.GetLastPosition().Term, r.log.GetLastIndex()
			report.IsProvisional, report.PendingRegions = r.hasUnappliedConfChangeLocked(), r.listPendingRegionsLocked()
			r.mutex.Unlock()
		}
	}
	return reports
}

// hasUnappliedConfChangeLocked considers only the entries that are known to be committed.
func (r *Replica) hasUnappliedConfChangeLocked() bool {
	return slices.ContainsFunc(r.readUnappliedEntriesLocked(r.commitIndex), isConfChange)
}

// listPendingRegionsLocked returns the descriptors of all unapplied changes of the replicas, committed or not.
func (r *Replica) listPendingRegionsLocked() (regions []*protocol.RegionDescriptor) {
	for _, entry := range r.readUnappliedEntriesLocked(r.log.GetLastIndex()) {
		if isConfChange(entry) {
			regions = append(regions, decodeAdminEntry(entry).Regions...)
		}
	}
	return regions
}

// readUnappliedEntriesLocked returns those up to and including lastIndex.
func (r *Replica) readUnappliedEntriesLocked(lastIndex uint64) []*raftpb.Entry {
	if r.isStopped || r.appliedIndex >= lastIndex {
		return nil
	}
	entries, err := (*raftStorage)(r).Entries(r.appliedIndex+1, lastIndex+1, math.MaxUint64)
	mustSucceed(err, "read the unapplied entries")
	return entries
}

func isConfChange(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

// advanceRecoveryLocked runs on a worker, just before Raft's next Ready.
func (r *Replica) advanceRecoveryLocked() {
	if r.recovery == nil {
		return
	}
	adoption := r.recovery.Advance(r.getRecoveryInputLocked())
	if adoption.Term == 0 {
		return
	}
	// The replica votes for itself without being a candidate, so it durably casts no new vote in the term.
	abstention := r.newLocalMessage(raftpb.MsgVote, uint64(r.replicaID), adoption.Term)
	*abstention.LogTerm = math.MaxUint64
	r.stepLocalLocked(abstention)
	if leader := r.findSender(adoption.Leader.GetReplicaId()); leader != nil {
		r.stepLocalLocked(r.newLocalMessage(raftpb.MsgHeartbeat, leader.replicaID, adoption.Term))
		r.timers.lastContact = r.host.getTick()
	}
}

// completeRecoveryLocked runs after a Ready, so that the record without the recovery has the adopted term.
func (r *Replica) completeRecoveryLocked() {
	if r.recovery != nil && !r.isStopped && r.recovery.MayVoteFor(r.log.GetPosition(r.appliedIndex)) {
		r.recovery = nil
		r.writeLocked(r.putVoteStateLocked, logCompletion{})
	}
}

// raiseTermLocked makes the replica a follower in term, unless its term is at least that.
func (r *Replica) raiseTermLocked(term uint64) {
	if term > r.term {
		r.stepLocalLocked(r.newLocalMessage(raftpb.MsgHeartbeatResp, uint64(r.replicaID), term))
	}
}

// isLogElectableLocked reports whether this replica may vote for a log that ends at position.
func (r *Replica) isLogElectableLocked(position raftlog.Position) bool {
	return r.recovery.MayVoteFor(position)
}

// deriveChildRecoveryState returns nil unless the child of the split at position may have existed on a lost disk state.
func (r *Replica) deriveChildRecoveryState(childID protocol.RegionID, position raftlog.Position) *protocol.RecoveryState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.host.disk.MayHaveLostReplica(childID) {
		return r.recovery.DeriveChildState(position)
	}
	return nil
}

// detectLostEntriesLocked reports whether a heartbeat shows that the leader counts entries that this
// replica may no longer have. Raft cannot lower a follower's match index within a term, so the replica
// moves to the next term, which makes the leader step down.
func (r *Replica) detectLostEntriesLocked(heartbeat *raftpb.Message) bool {
	commitIndex := heartbeat.GetCommit()
	isLost := commitIndex > r.log.GetLastIndex() ||
		r.recovery != nil && commitIndex > r.commitIndex && r.log.GetLastPosition().Term != heartbeat.GetTerm() &&
			commitIndex > r.raft.BasicStatus().GetCommit()
	if isLost {
		r.host.config.Logger.Warn("leader counts log entries that this replica may have lost",
			"region_id", r.regionID, "leader_commit_index", commitIndex, "last_index", r.log.GetLastIndex())
		r.raiseTermLocked(heartbeat.GetTerm() + 1)
	}
	return isLost
}
