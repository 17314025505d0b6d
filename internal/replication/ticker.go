package replication

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// tick is a time or a duration in units of tickInterval. A node that is paused or starved of CPU skips
// ticks, so its timeouts do not all expire when it resumes.
type tick int64

const (
	tickInterval = timeouts.ReplicationTick
	neverTick    = tick(math.MaxInt64)
	// heartbeatTicks is the longest silence of a leader that is not idle.
	heartbeatTicks = timeouts.LeaderHeartbeatTicks
	// stuckWarningTicks is the time without service after which a replica logs its state.
	stuckWarningTicks  = 150
	maxWarningsPerTick = 8
	// tickBudget paces the campaigns and heartbeats of one tick, for when many regions wake at once.
	tickBudget = 2000
)

func (h *Host) getTick() tick { return tick(h.clock.Load()) }

// timers is a replica's state for ticks.
//
// A leader whose live followers have its whole log proposes, in a heartbeat, to go idle at its last
// index. A follower that has committed that index agrees and goes idle, and the leader follows when
// all have agreed. Idle replicas are woken by messages, proposals and changes of node liveness.
type timers struct {
	isIdle bool
	// isListed is true while the replica is in Host.awake or in the ticker's hands.
	isListed bool
	// lastContact is when a follower last heard from its leader, or woke.
	lastContact tick

	// stuckTicks counts the consecutive ticks in which the replica could not serve.
	stuckTicks tick

	// The rest is for leaders.
	// transferee is nil unless a transfer of the leadership may be in progress.
	transferee *member
	// isHeartbeatRequested makes the next tick send a heartbeat.
	isHeartbeatRequested bool
	proposedIdleIndex    uint64
	// previousLastIndex and previousCommitIndex are as of the previous tick.
	previousLastIndex, previousCommitIndex    uint64
	lastAppend, lastHeartbeat, lastSlowNotice tick
	// retryTicks is the current interval between heartbeats to a follower that lags.
	retryTicks tick
	// unattendedTicks counts the ticks for which an unfinished move has had no coordinator.
	unattendedTicks tick
}

func (r *Replica) wakeLocked() {
	t := &r.timers
	if t.isIdle || !t.isListed {
		t.isIdle, t.lastContact = false, r.host.getTick()
	}
	r.listForTicksLocked()
}

func (r *Replica) listForTicksLocked() {
	if !r.timers.isListed {
		r.timers.isListed = true
		r.host.awake.push(r)
	}
}

// requestHeartbeatLocked wakes the replica. If it leads, it contacts m on the next tick.
func (r *Replica) requestHeartbeatLocked(m *member) {
	m.idleIndex, r.timers.isHeartbeatRequested = 0, r.isLeader()
	r.wakeLocked()
}

// tickRound is the state of one tick.
type tickRound struct {
	now tick
	// elapsedTicks is the time since the last round, which is 1 unless ticks were skipped.
	elapsedTicks tick
	budget       int
	// warningCount is the number of replicas that have logged their state.
	warningCount int
	output       dispatcher
	// unreported holds the replicas by the peer whose report they lack.
	unreported map[*peer][]*Replica
	// waitingCounts holds the number of replicas that cannot vote without each unreachable node.
	waitingCounts map[protocol.NodeID]int
	// merges holds the states of left regions whose merge has no local coordinator.
	merges []*protocol.RegionState
}

func (t *tickRound) takeBudget() bool {
	t.budget--
	return t.budget >= 0
}

// runTicker ticks at multiples of tickInterval on the wall clock. The heartbeats of all peers then
// arrive together, and an idle process wakes once for them instead of once for each. It takes no mutex
// of a replica: on a saturated machine, a wait for one would delay the heartbeats by most of a second.
func (h *Host) runTicker() {
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	detector := failureDetector{host: h}
	for due := time.Now(); ; {
		if beforeTick := h.config.Engine.Hooks.BeforeTick; beforeTick != nil {
			beforeTick()
		}
		now := tick(h.clock.Add(1))
		detector.checkPeers(now, due)
		h.isTickDue.Notify()
		if now%snapshotSessionTicks == 0 {
			h.startTask(func() { h.stager.ExpireSessions(int64(now)) })
		}
		current := time.Now()
		due = current.Add(tickInterval - time.Duration(current.UnixNano())%tickInterval)
		timer.Reset(due.Sub(current))
		select {
		case <-timer.C:
		case <-h.ctx.Done():
			return
		}
	}
}

// runReplicaTicker ticks the replicas after each tick of the host, and skips the ticks that it is too slow for.
func (h *Host) runReplicaTicker() {
	var waits waitReporter
	var lastProbe tick
	for h.isTickDue.Wait(h.ctx) {
		now := h.getTick()
		for _, change := range h.peerChanges.takeAll() {
			for _, replica := range h.index.listReplicas() {
				replica.handlePeerChange(change.peer, change.hasRestarted)
			}
		}
		waits.reportWaits(h, now, h.tickReplicas(now))
		if h.isOracleUnreachable(now) {
			h.tickOracleOutage(now)
		}
		if now >= max(lastProbe, tick(h.logWriter.lastSyncStart.Load()))+diskProbeTicks {
			lastProbe = now
			h.logWriter.requestSync(nil)
		}
		if now/diskProbeTicks != tick(h.lastReplicaTick.Swap(int64(now)))/diskProbeTicks {
			h.disk.RestoreSyncCounter()
		}
	}
}

func (h *Host) tickReplicas(now tick) (waitingCounts map[protocol.NodeID]int) {
	round := tickRound{
		now: now, elapsedTicks: now - tick(h.lastReplicaTick.Load()), budget: tickBudget, output: dispatcher{host: h},
		unreported: make(map[*peer][]*Replica), waitingCounts: make(map[protocol.NodeID]int),
	}
	var served, unserved []*Replica
	for _, r := range h.awake.takeAll() {
		if isAwake := r.tick(&round); isAwake && round.budget >= 0 {
			served = append(served, r)
		} else if isAwake {
			unserved = append(unserved, r)
		}
	}
	// Replicas that got no budget come first in the next tick.
	h.awake.push(append(unserved, served...)...)
	h.metrics.awakeReplicas.Set(float64(len(served) + len(unserved)))
	round.output.flush()
	for p, replicas := range round.unreported {
		h.MonitorPeer(p.nodeID)
		h.requestReports(p, replicas)
	}
	for _, state := range round.merges {
		h.resolveMerge(state)
	}
	return round.waitingCounts
}

// tick returns false if the replica needs no more ticks.
func (r *Replica) tick(round *tickRound) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isLeader() && !r.hasLiveLeaderLocked() {
		// A delayed heartbeat can propose to go idle after its sender is suspected, and then no change of
		// liveness is left to wake the replica.
		r.timers.isIdle = false
	}
	if r.tickBacklogLocked(round); r.isStopped || r.timers.isIdle && r.proposals.isEmpty() {
		r.timers.isListed = !r.isStopped && !r.backlog.isEmpty()
		return r.timers.isListed
	}
	r.tickRecoveryLocked(round)
	switch {
	case r.recovery.IsWaiting():
	case r.isLeader() && r.isDiskStragglerLocked(nil):
		r.requestSuccessorLocked(&round.output)
	case r.isLeader() && !r.hasLiveQuorumLocked() && isJoint(r.state.Region):
		// A voter that still reaches this leader would refuse the pre-votes of the others. The inquiry makes it forget the leader.
		r.notifyFollowersLocked(leaderInquiry, &round.output)
	case r.isLeader():
		r.tickLeaderLocked(round)
	default:
		r.tickFollowerLocked(round)
	}
	r.warnIfStuckLocked(round)
	if len(r.proposals.queued) > 0 {
		round.output.schedule(r)
	}
	// A leader learns of its successor through a worker, and all workers may wait for the disk.
	isDeposedByDisk := r.isDiskStragglerLocked(nil) && round.now >= tick(r.host.slowSyncStart.Load())+successorTicks
	if r.proposals.abandonAppended(round.now); !r.proposals.isEmpty() && (isDeposedByDisk || !r.hasLiveQuorumLocked()) {
		r.proposals.rejectQueued(newNotLeaderError(r.regionID))
		r.proposals.abandonAppended(neverTick)
	}
	if merge := r.state.PendingMerge; merge.GetIsAborted() || merge != nil && r.isLeader() && !r.isAdminRunning {
		round.merges = append(round.merges, r.state)
	}
	return true
}

func (r *Replica) warnIfStuckLocked(round *tickRound) {
	t := &r.timers
	isCommitBlocked := r.isLeader() && r.commitIndex < r.log.GetLastIndex() && r.commitIndex == t.previousCommitIndex
	t.previousCommitIndex = r.commitIndex
	if t.stuckTicks++; r.hasLiveLeaderLocked() && !r.isFrozen && r.state.PendingMerge == nil && !isCommitBlocked {
		t.stuckTicks = 0
	} else if t.stuckTicks == stuckWarningTicks && round.warningCount < maxWarningsPerTick {
		round.warningCount++
		r.host.config.Logger.Warn("replica has been unable to serve for 15 s",
			"region_id", r.regionID, "epoch", r.epoch, "replicas", r.state.Region.Replicas, "has_live_quorum", r.hasLiveQuorumLocked(),
			"is_frozen", r.isFrozen, "pending_merge", r.state.PendingMerge, "is_recovering", r.recovery.IsWaiting(),
			"role", r.role, "term", r.term, "last_index", r.log.GetLastIndex(), "commit_index", r.commitIndex,
			"is_log_electable", r.isLogElectableLocked(r.log.GetLastPosition()))
	}
}

func (r *Replica) tickLeaderLocked(round *tickRound) {
	r.tickTransferLocked()
	if r.isFrozen && r.timers.transferee == nil {
		r.tickFrozenLeaderLocked()
	}
	r.tickLowerBoundLocked(round.now)
	t, lastIndex := &r.timers, r.log.GetLastIndex()
	isDue := t.isHeartbeatRequested || r.hasWithheldNoticeLocked() || round.now-max(t.lastAppend, t.lastHeartbeat) >= heartbeatTicks
	if t.proposedIdleIndex == lastIndex && t.lastHeartbeat < t.lastAppend && !isDue && t.transferee == nil {
		return // All followers are caught up, and the heartbeat that proposes to go idle is not due.
	}
	isCaughtUp := r.appliedIndex == lastIndex && r.proposals.isEmpty() && !r.isFrozen &&
		r.state.PendingMerge == nil && !isMoving(r.state.Region)
	isLagging, haveAllAgreed := false, true
	r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := r.findMember(replicaID)
		if r.trackLagLocked(m, progress.Match); m.peer == nil || !m.peer.isLive() {
			return
		}
		isLagging = isLagging || progress.Match < min(t.previousLastIndex, r.background.urgentIndex) || progress.State != tracker.StateReplicate
		isCaughtUp = isCaughtUp && progress.Match == lastIndex
		haveAllAgreed = haveAllAgreed && m.idleIndex == lastIndex
		if progress.RecentActive && progress.Next <= r.log.GetTruncatedIndex() {
			r.requestSnapshotLocked(m)
		}
	})
	if lastIndex != t.previousLastIndex {
		t.previousLastIndex, t.lastAppend, isDue = lastIndex, round.now, t.isHeartbeatRequested
	}
	if t.proposedIdleIndex = 0; isCaughtUp && !isLagging && t.transferee == nil {
		t.proposedIdleIndex = lastIndex
		r.updateRetentionLocked()
		if t.isIdle = haveAllAgreed; t.isIdle {
			return
		}
	}
	if !isLagging {
		t.retryTicks = 0
	}
	isDue = isDue || isLagging && round.now-t.lastHeartbeat > t.retryTicks
	if t.transferee != nil || isDue && round.takeBudget() {
		isOverdue := !isCaughtUp && round.now-t.lastAppend >= heartbeatTicks
		r.background.isHeartbeatBackground = !t.isHeartbeatRequested && !isLagging && !isOverdue && t.transferee == nil
		t.isHeartbeatRequested, t.lastHeartbeat, t.retryTicks = false, round.now, min(t.retryTicks+1, heartbeatTicks/2)
		r.raft.Tick()
		round.output.schedule(r)
	}
	r.tickAbandonedMoveLocked()
}

func (r *Replica) tickAbandonedMoveLocked() {
	t, h := &r.timers, r.host
	if t.unattendedTicks++; r.isAdminRunning || !isMoving(r.state.Region) {
		t.unattendedTicks = 0
	} else if t.unattendedTicks%abandonedMoveTicks == 0 {
		h.startTask(func() {
			if _, err := h.MoveReplica(h.ctx, r.regionID, 0, 0); err != nil {
				h.config.Logger.Debug("cannot clean up a move", "region_id", r.regionID, "error", err)
			}
		})
	}
}
