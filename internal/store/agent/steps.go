package agent

import (
	"context"
	"errors"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

func (a *Agent) executeStep(ctx context.Context, step *protocol.ExecuteStepRequest) (*protocol.ExecuteStepResponse, error) {
	replica := a.Host.GetReplica(protocol.RegionID(step.RegionId))
	if replica == nil {
		return &protocol.ExecuteStepResponse{Failure: fmt.Sprintf("region %d has no replica on the store", step.RegionId)}, nil
	}
	status := replica.Status()
	err := a.changeRegion(ctx, status, step)
	response := &protocol.ExecuteStepResponse{Regions: a.describeRegions(status.Region.Span()), IsPermanent: errors.Is(err, errTooFewRows)}
	parts, _ := a.describeSplits(status.Region.Span())
	if response.Regions = append(response.Regions, parts...); err != nil {
		if step.IsOptional && step.TargetNodeId != 0 && a.Host.IsSuspected(protocol.NodeID(step.TargetNodeId)) {
			response.IsPermanent = true
		}
		response.Failure = fmt.Sprintf("could not change region %d: %v", step.RegionId, err)
	}
	return response, nil
}

func (a *Agent) changeRegion(ctx context.Context, status replication.Status, step *protocol.ExecuteStepRequest) (err error) {
	id, target := status.Region.ID(), protocol.NodeID(step.TargetNodeId)
	if !status.IsLeader {
		return errors.New("it has no reachable leader")
	}
	if status.Region.Epoch != step.Epoch {
		return fmt.Errorf("its epoch is %d, not %d", status.Region.Epoch, step.Epoch)
	}
	switch step.Kind {
	case protocol.RegionStepKind_REGION_STEP_KIND_SPLIT:
		err = a.forceSplit(ctx, status, step.SplitKeys)
	case protocol.RegionStepKind_REGION_STEP_KIND_MERGE:
		_, err = a.Host.Merge(ctx, id, protocol.Epoch(step.Epoch), protocol.RegionID(step.RightRegionId))
	case protocol.RegionStepKind_REGION_STEP_KIND_MOVE:
		a.Meta.LoadStore(ctx, target)
		_, err = a.Host.MoveReplica(ctx, id, protocol.NodeID(step.SourceNodeId), target)
	case protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER:
		if target != status.LeaderNodeID {
			err = a.Host.TransferLeader(ctx, id, target)
		}
	default:
		err = fmt.Errorf("unknown kind of step %d", step.Kind)
	}
	return err
}

func (a *Agent) forceSplit(ctx context.Context, status replication.Status, splitKeys []keys.Key) (err error) {
	pieces := make([]mvcc.Piece, 1)
	if len(splitKeys) == 0 {
		pieces[0], err = a.findRightHalf(status)
	} else {
		pieces, err = a.measurePieces(status.Region.Span(), splitKeys)
	}
	if err != nil {
		return err
	}
	return a.splitRegion(ctx, status, pieces)
}
