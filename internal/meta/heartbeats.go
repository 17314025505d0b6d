package meta

import (
	"context"
	"errors"
	"time"

	"tessel/internal/protocol"
)

func (l *leader) recordHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	batch, err := l.recordHeartbeats(ctx, &protocol.HeartbeatsRequest{Heartbeats: []*protocol.HeartbeatRequest{request}})
	if err != nil {
		return nil, err
	}
	return batch.Responses[0], nil
}

func (l *leader) recordHeartbeats(ctx context.Context, batch *protocol.HeartbeatsRequest) (*protocol.HeartbeatsResponse, error) {
	batcher, commands := l.heartbeats, make([]*protocol.MetaCommand, len(batch.Heartbeats))
	knownLimits := make([]protocol.Timestamp, len(commands))
	utilizations := make([]float64, len(commands))
	for i, request := range batch.Heartbeats {
		if request.Node.ID() == 0 {
			return nil, errors.New("the heartbeat has no node ID")
		}
		if request.IsJoining {
			batcher = l.changes
		}
		l.liveness.record(request.Node.ID(), request.Usage, request.Activity)
		addUnreportedHolds(request, l.retentionWindow.getRetention())
		knownLimits[i], utilizations[i] = protocol.Timestamp(request.KnownTimestampLimit), request.Usage.GetMachineUtilization()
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
		if verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ACCEPTED {
			if err := l.checkKnownLimit(ctx, request.Node.ID(), knownLimits[i]); err != nil {
				return nil, err
			}
		}
		l.state.inspect(func() {
			l.state.scheduler.SetSlow(request.Node.ID(), request.IsSlow)
			l.state.scheduler.SetBusyShare(request.Node.ID(), utilizations[i])
			response.Responses = append(response.Responses, l.newHeartbeatResponse(request, verdict))
		})
	}
	return response, nil
}

// newHeartbeatResponse runs with the state locked.
func (l *leader) newHeartbeatResponse(request *protocol.HeartbeatRequest, verdict protocol.HeartbeatVerdict) *protocol.HeartbeatResponse {
	id := request.Node.ID()
	return &protocol.HeartbeatResponse{
		Verdict:              verdict,
		StoreCount:           uint32(l.state.storesByVersion.Len()),
		ClusterId:            l.state.cluster.ClusterId,
		SafePoint:            l.state.gc.SafePoint,
		SnapshotTimestamps:   l.state.listSnapshotTimestampsFor(request.Node),
		RetentionNanoseconds: int64(l.retentionWindow.getRetention()),
		RegionSizeBytes:      l.config.RegionSizeBytes,
		IsCounterUnverified:  l.state.nodes[id].GetIsCounterUnverified(),
		ModeChange:           l.state.nodes[id].GetModeChange(),
		GatewayIndex:         l.state.nodes[id].GetNode().GetGatewayIndex(),
		BootstrapRegion:      l.state.findBootstrapRegion(id),
		GatewayCount:         uint32(max(len(l.state.nodes)-l.state.storesByVersion.Len()-len(l.config.Addresses), 0)),
		TimestampLimit:       l.state.cluster.TimestampLimit,
		LastRegionId:         l.state.cluster.LastRegionId,
		ReplicaFingerprint:   l.state.fingerprints[id],
		AbandonmentLog:       l.state.getAbandonmentLogAfter(request.AbandonmentEpoch),
		OriginId:             l.state.getOriginID(),
		Owners:               l.state.owners.listIfChanged(request.OwnersFingerprint),
		OwnersFingerprint:    l.state.owners.fingerprint,
	}
}
