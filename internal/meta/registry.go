package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tessel/internal/membership"
	"tessel/internal/meta/owners"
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

// registry owns the heartbeats of the nodes, and decides which are live.
type registry struct {
	*term
	timestamps *timestampService
	liveness   livenessTracker
	// changes takes the heartbeats that a node waits for, and heartbeats the others.
	heartbeats, changes *commandBatcher
}

func (r *registry) watchNodes(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
	response := &protocol.WatchNodesResponse{}
	return response, r.state.nodeChanges.WaitUntil(ctx, func() bool {
		r.state.mutex.Lock()
		defer r.state.mutex.Unlock()
		r.state.storesByVersion.Ascend(request.KnownVersion+1, func(version uint64, node *protocol.Node) bool {
			response.Nodes, response.Version = append(response.Nodes, node), version
			return true
		})
		return len(response.Nodes) > 0
	})
}

func (r *registry) getClusterStatus(_ context.Context, request *protocol.GetClusterStatusRequest) (*protocol.GetClusterStatusResponse, error) {
	response := &protocol.GetClusterStatusResponse{}
	r.state.inspect(func() {
		if request.GetIncludesLostGateways() {
			response.Nodes = r.state.lostGateways.listStatuses()
		}
		response.ChangeCounts = proto.CloneOf(r.state.cluster.ChangeCounts)
		records := r.state.nodes
		if id := protocol.NodeID(request.GetNodeId()); id != 0 {
			if records = nil; r.state.nodes[id] != nil {
				records = map[protocol.NodeID]*protocol.NodeRecord{id: r.state.nodes[id]}
			}
		}
		for id, record := range records {
			hasReplicas := r.hasReplicas(id)
			if !hasReplicas && hasLeftCluster(record.Node) {
				continue
			}
			regionCount, leaderCount := r.state.voterCounts[id], r.state.leaderCounts[id]
			response.Nodes = append(response.Nodes, &protocol.NodeStatus{
				Node: record.Node, Usage: r.liveness.findLast(id).usage, RegionCount: uint64(regionCount), LeaderCount: uint64(leaderCount),
				HasReplicas: hasReplicas, IsCounterUnverified: record.IsCounterUnverified,
			})
		}
	})
	slices.SortFunc(response.Nodes, func(a, b *protocol.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Node.Name, b.Node.Name), cmp.Compare(a.Node.NodeId, b.Node.NodeId))
	})
	return response, nil
}

// hasReplicas reports whether a region or the meta group counts on the node. The state is locked.
func (r *registry) hasReplicas(id protocol.NodeID) bool {
	member := r.replica.Region().FindReplica(id)
	return r.state.fingerprints[id] != 0 || (member != nil && member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER)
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

// runRegistry expires silent nodes, assigns copysets, creates the first region and raises the cluster version.
func (r *registry) runRegistry() {
	counts := storeCounts{lastJoinTime: time.Now(), lastSettledTime: time.Now()}
	for timeutil.Sleep(r.ctx, registryInterval) {
		var update *protocol.UpdateNodesCommand
		var initialStores []protocol.NodeID
		r.state.inspect(func() {
			update = r.findExpiredNodes(&counts)
			if isDue := r.isAssignmentDue(counts); isDue && (counts.unassignedCount > 0 || r.state.scheduler.NeedsAssignment()) {
				for id, copyset := range r.state.scheduler.AssignCopysets() {
					update.Copysets[uint64(id)] = uint32(copyset)
				}
			} else if isDue && !r.state.hasRegions() {
				initialStores = r.state.scheduler.SelectInitialStores()
			}
		})
		if update.SizeVT() > 0 {
			r.logFailure("update the node registry", r.updateNodes(update))
		}
		r.raiseClusterVersion()
		if len(initialStores) > 0 {
			r.config.Logger.Info("creating the first region", "replica_count", len(initialStores))
			first := newFirstDescriptor(initialStores)
			first.OriginId = membership.GenerateID()
			_, err := r.propose(r.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_CreateFirstRegion{CreateFirstRegion: first}})
			r.logFailure("create the first region", err)
		}
	}
}

// runOwnerWeights moves machines from the busiest gateways to the others.
func (r *registry) runOwnerWeights() {
	for timeutil.Sleep(r.ctx, owners.RevisionInterval) {
		var gateways []*protocol.Node
		r.state.inspect(func() { gateways = r.state.owners.ListNodes() })
		exponents := owners.ReviseWeights(gateways, func(id protocol.NodeID) float64 { return r.liveness.findLast(id).usage.GetMachineUtilization() })
		if len(exponents) > 0 && r.router.IsLargeCluster() {
			r.config.Logger.Info("changing the weights of gateways as owners", "exponents", exponents)
			r.logFailure("change the weights of gateways", r.updateNodes(&protocol.UpdateNodesCommand{OwnerWeightExponents: exponents}))
		}
	}
}

func (r *registry) updateNodes(update *protocol.UpdateNodesCommand) error {
	if _, err := r.propose(r.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_UpdateNodes{UpdateNodes: update}}); err != nil {
		return err
	}
	for message, ids := range map[string][]uint64{"node has stopped sending heartbeats": update.SilentNodeIds, "node is down": update.DownNodeIds} {
		for _, id := range ids {
			var node *protocol.Node
			r.state.inspect(func() { node = r.state.nodes[protocol.NodeID(id)].GetNode() })
			r.config.Logger.Warn(message, "node_id", id, "name", node.GetName())
		}
	}
	return nil
}

// findExpiredNodes also updates counts. The state is locked.
func (r *registry) findExpiredNodes(counts *storeCounts) *protocol.UpdateNodesCommand {
	update := &protocol.UpdateNodesCommand{Copysets: map[uint64]uint32{}}
	now, previousCount := time.Now(), counts.liveCount
	servedDuration, _ := r.commits.read()
	counts.liveCount, counts.unassignedCount = 0, 0
	for id, record := range r.state.nodes {
		node, silence := record.Node, servedDuration-r.liveness.findLast(id).servedDuration
		livenessTimeout := 2*membership.GetHeartbeatInterval(node.Role, r.state.storesByVersion.Len()) + timeouts.LivenessMargin
		downTime := r.config.StoreDownTime
		if node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
			downTime = timeouts.GatewayLease
		}
		// Otherwise frequent changes of leader would prevent all repairs.
		if silence > livenessTimeout && record.SilenceTimestamp != 0 && protocol.Timestamp(record.SilenceTimestamp) <= r.timestamps.inheritedLimit {
			silence = max(silence, servedDuration+livenessTimeout+r.timestamps.inheritedLimit.Sub(protocol.Timestamp(record.SilenceTimestamp)))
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
func (r *registry) isAssignmentDue(counts storeCounts) bool {
	quietTime := time.Since(counts.lastJoinTime)
	switch {
	case !r.state.hasRegions() && r.config.InitialStoreCount > 0:
		return counts.liveCount >= r.config.InitialStoreCount
	case !r.state.hasRegions() && counts.liveCount < placement.ReplicaCount:
		return quietTime >= smallClusterDelay
	default:
		return quietTime >= joinSettleTime || time.Since(counts.lastSettledTime) >= maxJoinDelay
	}
}
