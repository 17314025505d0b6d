package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

const (
	// recoveryTimeoutTicks is how long a restarted node waits for a voter that is unreachable.
	recoveryTimeoutTicks = 100
	// maxBlockedCampaigns is a number of campaigns that takes about as long.
	maxBlockedCampaigns = 11
	reportTimeout       = 2 * time.Second
)

// recovery protects against a disk that has lost confirmed writes. Until the other members have reported
// their terms and logs, the replica ignores Raft messages and confirms no terms.
//
// The lost writes may include membership changes. The members that the replica knows of can then all
// lag or be gone, while a newer one holds committed entries. So it asks the members of the newest
// descriptor that any report shows, and goes on asking while one of its voters was removed.
type recovery struct {
	// newest is the descriptor with the highest epoch in any report, or nil.
	newest  *protocol.RegionDescriptor
	reports map[*peer]*protocol.LogPositionReport
	// hasPredecessor means that the replica replaces one that may have acknowledged entries in this process.
	hasPredecessor bool
}

// voteLimits bounds what a replica may have voted for or acknowledged on a lost disk state.
type voteLimits struct {
	// term is the highest reported term. The replica votes only in later ones.
	term uint64
	// committed is the most recent reported commit position. A candidate's log must reach it.
	committed logPosition
	// logEnds are the reported ends of the logs. A candidate's log must reach each until logEndDeadline, and
	// later while its holder is live, has not restarted, and has not had its time to win an election.
	// Without these bounds, an uncommitted entry that is lost, or only on a learner, would block all elections.
	logEnds        []reportedLogEnd
	logEndDeadline tick
}

type reportedLogEnd struct {
	position     logPosition
	holder       *peer
	hasRestarted bool
}

func (l *voteLimits) markRestarted(holder *peer) {
	for i := range l.logEnds {
		l.logEnds[i].hasRestarted = l.logEnds[i].hasRestarted || l.logEnds[i].holder == holder
	}
}

func (r *Replica) getNewestRegionLocked() *protocol.RegionDescriptor {
	if r.recovery.newest.GetEpoch() > r.state.Region.Epoch {
		return r.recovery.newest
	}
	return r.state.Region
}

// checkRecoveryLocked returns the peers to ask for a report, and whether none is left to wait for.
func (r *Replica) checkRecoveryLocked() (unreported []*peer, isComplete bool) {
	h, reports := r.host, r.recovery.reports
	hasTimedOut, isComplete := h.getTick() > recoveryTimeoutTicks, true
	isOutdated := false
	for _, replica := range r.getNewestRegionLocked().Replicas {
		if replica.Node() == h.config.NodeID {
			continue
		}
		p := h.peers.getPeer(replica.Node())
		if report := reports[p]; report != nil {
			// The removal of a learner adds no voter, and may be committed without any survivor knowing.
			isOutdated = isOutdated || replica.Role != roleLearner && report.MinReplicaId > replica.ReplicaId
			continue
		}
		unreported = append(unreported, p)
		// That a voter was down before the restart is no reason to skip it: its return may be among the lost writes.
		mayReturn := replica.Role != roleLearner && !hasTimedOut
		if (p.isLive() || mayReturn) && !p.isReplaced() {
			isComplete = false
		}
	}
	if isOutdated && isComplete {
		clear(reports) // A later round may show the newer descriptor.
	}
	// If no known member has it, a newer member will get in touch.
	if r.outsider != nil && reports[r.outsider.peer] == nil && !slices.Contains(unreported, r.outsider.peer) {
		unreported = append(unreported, r.outsider.peer)
	}
	return unreported, isComplete && !isOutdated
}

func (r *Replica) addReportLocked(p *peer, report *protocol.LogPositionReport) {
	if r.recovery.reports == nil {
		r.recovery.reports = make(map[*peer]*protocol.LogPositionReport)
	}
	r.recovery.reports[p] = report
	if protocol.ReplicaID(report.MinReplicaId) == mergedTombstone {
		r.startRemovalLocked(true)
	} else if report.Region.GetEpoch() > r.getNewestRegionLocked().Epoch {
		r.recovery.newest = report.Region
		if report.Region.FindReplica(r.host.config.NodeID).ID() != r.replicaID {
			r.startRemovalLocked(false)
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
		reports := p.fetchRecoveryReports(regionIDs)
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
	ctx, cancel := p.newCallContext(reportTimeout)
	defer cancel()
	request := &protocol.LogPositionsRequest{ToNodeId: uint64(p.nodeID), RegionIds: regionIDs}
	response, err := protocol.ReportLogPositions.Call(ctx, p.host.config.Client, p.getAddress(), request)
	if err != nil || len(response.Reports) != len(regionIDs) {
		return nil
	}
	return response.Reports
}

func (h *Host) handleReportLogPositions(
	_ context.Context, request *protocol.LogPositionsRequest,
) (*protocol.LogPositionsResponse, error) {
	response := &protocol.LogPositionsResponse{}
	for i, r := range h.index.getReplicas(request.RegionIds) {
		report := &protocol.LogPositionReport{MinReplicaId: uint64(h.index.getMinReplicaID(protocol.RegionID(request.RegionIds[i])))}
		if r != nil {
			r.mutex.Lock()
			report.Term, report.IsLeader, report.Region = r.term, r.isLeader(), r.state.Region
			report.LastTerm, report.LastIndex = r.log.getLastPosition().term, r.log.lastIndex
			report.CommitTerm, report.CommitIndex = r.log.getPosition(r.commitIndex).term, r.commitIndex
			r.mutex.Unlock()
		}
		response.Reports = append(response.Reports, report)
	}
	return response, nil
}

// finishRecoveryLocked ends a complete recovery. It runs on a worker, just before Raft's next Ready.
func (r *Replica) finishRecoveryLocked() {
	if r.recovery == nil {
		return
	} else if _, isComplete := r.checkRecoveryLocked(); !isComplete {
		return
	}
	limits := &voteLimits{term: r.term, logEndDeadline: r.host.getTick() + recoveryTimeoutTicks}
	for p, report := range r.recovery.reports {
		limits.logEnds = append(limits.logEnds, reportedLogEnd{position: logPosition{report.LastTerm, report.LastIndex}, holder: p})
		if committed := (logPosition{report.CommitTerm, report.CommitIndex}); limits.committed.isBefore(committed) {
			limits.committed = committed
		}
		limits.term = max(limits.term, report.Term)
		if leader := r.findSender(report.Region.FindReplica(p.nodeID).GetReplicaId()); report.IsLeader && leader != nil {
			r.stepLocalLocked(r.newLocalMessage(raftpb.MsgHeartbeat, leader.replicaID, report.Term))
			r.timers.lastContact = r.host.getTick()
		}
	}
	r.raiseTermLocked(limits.term)
	r.recovery, r.voteLimits = nil, limits
}

// raiseTermLocked makes the replica a follower in term, unless its term is at least that.
func (r *Replica) raiseTermLocked(term uint64) {
	if term > r.term {
		r.stepLocalLocked(r.newLocalMessage(raftpb.MsgHeartbeatResp, uint64(r.replicaID), term))
	}
}

// isLogElectableLocked reports whether this replica may vote for a log that ends at position.
func (r *Replica) isLogElectableLocked(position logPosition) bool {
	limits := r.voteLimits
	if limits == nil {
		return true
	}
	for _, end := range limits.logEnds {
		isHolderAvailable := !end.hasRestarted && end.holder.isLive() && r.election.attemptCount < maxBlockedCampaigns
		if position.isBefore(end.position) && (isHolderAvailable || r.host.getTick() < limits.logEndDeadline && !end.holder.isReplaced()) {
			return false
		}
	}
	return !position.isBefore(limits.committed)
}

// mayPredateStart reports whether the region may have existed before this process.
func (h *Host) mayPredateStart(regionID protocol.RegionID) bool {
	return h.config.FirstNewRegionID == 0 || regionID < h.config.FirstNewRegionID
}

// mayHaveAppliedBeforeRestart reports whether the entry at position existed when the replica recovered.
func (r *Replica) mayHaveAppliedBeforeRestart(position logPosition) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.recovery != nil || r.voteLimits != nil &&
		slices.ContainsFunc(r.voteLimits.logEnds, func(end reportedLogEnd) bool { return !end.position.isBefore(position) })
}

// detectLostEntriesLocked reports whether a heartbeat shows that the leader counts entries that this
// replica may no longer have. Raft cannot lower a follower's match index within a term, so the replica
// moves to the next term, which makes the leader step down.
func (r *Replica) detectLostEntriesLocked(heartbeat *raftpb.Message) bool {
	commitIndex := heartbeat.GetCommit()
	isLost := commitIndex > r.log.lastIndex ||
		r.voteLimits != nil && commitIndex > r.commitIndex && r.log.getLastPosition().term != heartbeat.GetTerm() &&
			commitIndex > r.raft.BasicStatus().GetCommit()
	if isLost {
		r.host.config.Logger.Warn("leader counts log entries that this replica may have lost",
			"region_id", r.regionID, "leader_commit_index", commitIndex, "last_index", r.log.lastIndex)
		r.raiseTermLocked(heartbeat.GetTerm() + 1)
	}
	return isLost
}
