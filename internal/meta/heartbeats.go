package meta

import (
	"context"
	"errors"
	"time"

	"tessel/internal/protocol"
)

func (r *registry) recordHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	batch, err := r.recordHeartbeats(ctx, &protocol.HeartbeatsRequest{Heartbeats: []*protocol.HeartbeatRequest{request}})
	if err != nil {
		return nil, err
	}
	return batch.Responses[0], nil
}

func (r *registry) recordHeartbeats(ctx context.Context, batch *protocol.HeartbeatsRequest) (*protocol.HeartbeatsResponse, error) {
	batcher, commands := r.heartbeats, make([]*protocol.MetaCommand, len(batch.Heartbeats))
	knownLimits := make([]protocol.Timestamp, len(commands))
	usages, activities := make([]*protocol.NodeUsage, len(commands)), make([]*protocol.StoreActivity, len(commands))
	for i, request := range batch.Heartbeats {
		if request.Node.ID() == 0 {
			return nil, errors.New("the heartbeat has no node ID")
		}
		// A gateway's join must not overtake its predecessor's last heartbeat, which would then bring that one back.
		if request.IsJoining && !r.isReplacingGateway(request.Node) {
			batcher = r.changes
		}
		r.liveness.record(request.Node.ID(), request.Usage, request.Activity)
		addUnreportedHolds(request, r.timestamps.retentionWindow.getRetention())
		knownLimits[i], usages[i], activities[i] = protocol.Timestamp(request.KnownTimestampLimit), request.Usage, request.Activity
		request.Usage, request.Activity, request.KnownTimestampLimit = nil, nil, 0
		request.ReceiveTimeMicroseconds = uint64(time.Now().UnixMicro())
		commands[i] = &protocol.MetaCommand{Kind: &protocol.MetaCommand_Heartbeat{Heartbeat: request}}
	}
	verdicts, err := proposeInBatch(ctx, batcher, newCommandBatch(commands))
	if err != nil {
		return nil, err
	}
	response := &protocol.HeartbeatsResponse{}
	for i, request := range batch.Heartbeats {
		verdict := verdicts.([]any)[i].(protocol.HeartbeatVerdict)
		var stateCheckID uint64
		if verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ACCEPTED {
			if stateCheckID, err = r.timestamps.checkKnownLimit(ctx, request, knownLimits[i]); err != nil {
				return nil, err
			}
		}
		r.state.inspect(func() {
			r.state.scheduler.SetSlow(request.Node.ID(), request.IsSlow)
			r.state.scheduler.RecordHeartbeat(request.Node.ID(), usages[i].GetMachineUtilization(), time.Now())
			r.state.scheduler.RecordActivity(request.Node.ID(), activities[i], time.Now())
			if freeBytes := usages[i].GetDiskFreeBytes(); r.state.scheduler.RecordDiskSpace(request.Node.ID(), freeBytes, usages[i].GetDiskReserveBytes()) {
				r.config.Logger.Warn("a store lacks the disk space for new replicas", "store", request.Node.Name, "free_bytes", freeBytes)
			}
			response.Responses = append(response.Responses, r.newHeartbeatResponse(request, verdict))
		})
		response.Responses[i].StateCheckId = stateCheckID
	}
	return response, nil
}

// isReplacingGateway reports whether node is a new gateway with the endpoint of a registered one.
func (r *registry) isReplacingGateway(node *protocol.Node) (isReplacing bool) {
	if node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
		r.state.inspect(func() { isReplacing = r.state.nodes[node.ID()] == nil && r.state.endpoints[getEndpoint(node)] != 0 })
	}
	return isReplacing
}

// newHeartbeatResponse runs with the state locked.
func (r *registry) newHeartbeatResponse(request *protocol.HeartbeatRequest, verdict protocol.HeartbeatVerdict) *protocol.HeartbeatResponse {
	id := request.Node.ID()
	owners, ownersFingerprint := r.state.owners.ListIfChanged(request.OwnersFingerprint)
	return &protocol.HeartbeatResponse{
		Verdict:              verdict,
		StoreCount:           uint32(r.state.storesByVersion.Len()),
		ClusterId:            r.state.cluster.ClusterId,
		ClusterVersion:       r.state.cluster.ClusterVersion,
		SafePoint:            r.state.gc.SafePoint,
		SnapshotTimestamps:   r.state.listSnapshotTimestampsFor(request.Node),
		RetentionNanoseconds: int64(r.timestamps.retentionWindow.getRetention()),
		RegionSizeBytes:      r.config.RegionSizeBytes,
		IsCounterUnverified:  r.state.nodes[id].GetIsCounterUnverified(),
		ModeChange:           r.state.nodes[id].GetModeChange(),
		GatewayIndex:         r.state.nodes[id].GetNode().GetGatewayIndex(),
		BootstrapRegion:      r.state.findBootstrapRegion(id),
		GatewayCount:         uint32(max(len(r.state.nodes)-r.state.storesByVersion.Len()-len(r.config.Addresses), 0)),
		TimestampLimit:       r.state.cluster.TimestampLimit,
		LastRegionId:         r.state.cluster.LastRegionId,
		ReplicaFingerprint:   r.state.fingerprints[id],
		AbandonmentLog:       r.state.getAbandonmentLogAfter(request.AbandonmentEpoch),
		SnapshotCopy:         r.state.newSnapshotCopy(request),
		OriginId:             r.state.getOriginID(),
		Owners:               owners,
		OwnersFingerprint:    ownersFingerprint,
	}
}
