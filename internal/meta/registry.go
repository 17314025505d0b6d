package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tessel/internal/membership"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

const (
	registryInterval = 100 * time.Millisecond
	// joinSettleTime is how long no store must have joined before new ones get their copysets, which
	// are better when they are chosen together. maxJoinDelay bounds that wait.
	joinSettleTime = 500 * time.Millisecond
	maxJoinDelay   = 30 * time.Second
	// smallClusterDelay is how long no store must have joined before a new cluster starts with fewer
	// than placement.ReplicaCount.
	smallClusterDelay = 10 * time.Second
)

func (l *leader) watchNodes(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
	response := &protocol.WatchNodesResponse{}
	return response, l.state.nodeChanges.WaitUntil(ctx, func() bool {
		l.state.mutex.Lock()
		defer l.state.mutex.Unlock()
		l.state.storesByVersion.Ascend(request.KnownVersion+1, func(version uint64, node *protocol.Node) bool {
			response.Nodes, response.Version = append(response.Nodes, node), version
			return true
		})
		return len(response.Nodes) > 0
	})
}

func (l *leader) getClusterStatus(_ context.Context, request *protocol.GetClusterStatusRequest) (*protocol.GetClusterStatusResponse, error) {
	response := &protocol.GetClusterStatusResponse{}
	l.state.inspect(func() {
		if request.GetIncludesLostGateways() {
			response.Nodes = l.state.lostGateways.listStatuses()
		}
		response.ChangeCounts = proto.CloneOf(l.state.cluster.ChangeCounts)
		for id, record := range l.state.nodes {
			member := l.replica.Region().FindReplica(id)
			hasReplicas := l.state.fingerprints[id] != 0 || (member != nil && member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER)
			if !hasReplicas && hasLeftCluster(record.Node) {
				continue
			}
			regionCount, leaderCount := l.state.voterCounts[id], l.state.leaderCounts[id]
			response.Nodes = append(response.Nodes, &protocol.NodeStatus{
				Node: record.Node, Usage: l.liveness.findLast(id).usage, RegionCount: uint64(regionCount), LeaderCount: uint64(leaderCount),
				HasReplicas: hasReplicas, IsCounterUnverified: record.IsCounterUnverified,
			})
		}
	})
	slices.SortFunc(response.Nodes, func(a, b *protocol.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Node.Name, b.Node.Name), cmp.Compare(a.Node.NodeId, b.Node.NodeId))
	})
	return response, nil
}

// hasLeftCluster reports whether a node without replicas is not expected to return.
func hasLeftCluster(node *protocol.Node) bool {
	return node.IsReplaced || (!node.IsLive && (node.Role == protocol.NodeRole_NODE_ROLE_META || node.Mode == protocol.StoreMode_STORE_MODE_DECOMMISSION))
}

// storeCounts follows the stores that join.
type storeCounts struct {
	liveCount, unassignedCount int
	// lastJoinTime is when liveCount last grew. lastSettledTime is when unassignedCount was last 0.
	lastJoinTime, lastSettledTime time.Time
}

// runRegistry expires silent nodes, assigns copysets and creates the first region.
func (l *leader) runRegistry() {
	counts := storeCounts{lastJoinTime: time.Now(), lastSettledTime: time.Now()}
	for timeutil.Sleep(l.ctx, registryInterval) {
		var update *protocol.UpdateNodesCommand
		var initialStores []protocol.NodeID
		l.state.inspect(func() {
			update = l.findExpiredNodes(&counts)
			if isDue := l.isAssignmentDue(counts); isDue && (counts.unassignedCount > 0 || l.state.scheduler.NeedsAssignment()) {
				for id, copyset := range l.state.scheduler.AssignCopysets() {
					update.Copysets[uint64(id)] = uint32(copyset)
				}
			} else if isDue && !l.state.hasRegions() {
				initialStores = l.state.scheduler.SelectInitialStores()
			}
		})
		if update.SizeVT() > 0 {
			l.logFailure("update the node registry", l.updateNodes(update))
		}
		if len(initialStores) > 0 {
			l.config.Logger.Info("creating the first region", "replica_count", len(initialStores))
			first := newFirstDescriptor(initialStores)
			first.OriginId = membership.GenerateID()
			_, err := l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_CreateFirstRegion{CreateFirstRegion: first}})
			l.logFailure("create the first region", err)
		}
	}
}

func (l *leader) updateNodes(update *protocol.UpdateNodesCommand) error {
	if _, err := l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_UpdateNodes{UpdateNodes: update}}); err != nil {
		return err
	}
	for message, ids := range map[string][]uint64{"node has stopped sending heartbeats": update.SilentNodeIds, "node is down": update.DownNodeIds} {
		for _, id := range ids {
			var node *protocol.Node
			l.state.inspect(func() { node = l.state.nodes[protocol.NodeID(id)].GetNode() })
			l.config.Logger.Warn(message, "node_id", id, "name", node.GetName())
		}
	}
	return nil
}

// findExpiredNodes also updates counts. The state is locked.
func (l *leader) findExpiredNodes(counts *storeCounts) *protocol.UpdateNodesCommand {
	update := &protocol.UpdateNodesCommand{Copysets: map[uint64]uint32{}}
	now, previousCount := time.Now(), counts.liveCount
	servedDuration, _ := l.liveness.clock.read()
	counts.liveCount, counts.unassignedCount = 0, 0
	for id, record := range l.state.nodes {
		node, silence := record.Node, servedDuration-l.liveness.findLast(id).servedDuration
		livenessTimeout := 2*membership.GetHeartbeatInterval(node.Role, l.state.storesByVersion.Len()) + timeouts.LivenessMargin
		downTime := l.config.StoreDownTime
		if node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
			downTime = timeouts.GatewayLease
		}
		// Otherwise frequent changes of leader would prevent all repairs.
		if silence > livenessTimeout && record.SilenceTimestamp != 0 && protocol.Timestamp(record.SilenceTimestamp) <= l.inheritedLimit {
			silence = max(silence, servedDuration+livenessTimeout+l.inheritedLimit.Sub(protocol.Timestamp(record.SilenceTimestamp)))
		}
		switch {
		case node.IsLive && silence > livenessTimeout:
			update.SilentNodeIds = append(update.SilentNodeIds, uint64(id))
		case !node.IsLive && !record.IsDown && silence > downTime:
			update.DownNodeIds = append(update.DownNodeIds, uint64(id))
		case node.IsActive() && node.Role == protocol.NodeRole_NODE_ROLE_STORE:
			if counts.liveCount++; record.Copyset == 0 {
				counts.unassignedCount++
			}
		}
	}
	if counts.liveCount > previousCount {
		counts.lastJoinTime = now
	}
	if counts.unassignedCount == 0 {
		counts.lastSettledTime = now
	}
	return update
}

// isAssignmentDue reports whether the stores that have joined are to be put to use. The state is locked.
func (l *leader) isAssignmentDue(counts storeCounts) bool {
	quietTime := time.Since(counts.lastJoinTime)
	switch {
	case !l.state.hasRegions() && l.config.InitialStoreCount > 0:
		return counts.liveCount >= l.config.InitialStoreCount
	case !l.state.hasRegions() && counts.liveCount < placement.ReplicaCount:
		return quietTime >= smallClusterDelay
	default:
		return quietTime >= joinSettleTime || time.Since(counts.lastSettledTime) >= maxJoinDelay
	}
}
