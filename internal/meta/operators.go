package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tessel/internal/keys"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

const (
	// The scheduler runs when an operator has ended or a route has changed, but within these intervals.
	minScheduleInterval = 5 * time.Millisecond
	maxScheduleInterval = 100 * time.Millisecond
	// stepTimeout bounds one attempt at a step, which may copy a region.
	stepTimeout = 5 * time.Minute
	// stepRetryTimeout is how long a step is attempted again after its first failure.
	stepRetryTimeout  = 10 * time.Second
	maxStepRetryDelay = 200 * time.Millisecond
	// blockingRetryTimeout replaces stepRetryTimeout once a split waits for the region, because statements wait for splits.
	blockingRetryTimeout = 100 * time.Millisecond
)

// stepPlanner returns the next step for region, or nil if none is left. It runs with the state
// locked. hasSucceeded tells whether the previous step is known to have succeeded.
type stepPlanner func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error)

// operatorRunner sends the steps of the scheduler's operators to the stores.
type operatorRunner struct {
	*term
	routes *routeService
	// operatorEnds fires after Scheduler.Finish.
	operatorEnds syncutil.Broadcast
}

func (r *operatorRunner) runScheduler() {
	if r.cloneTable().Len() > 0 {
		resumeBalancing := r.pauseBalancing()
		r.tasks.Go(func() {
			timeutil.Sleep(r.ctx, resumeTime)
			r.state.inspect(r.state.scheduler.AdoptLeaders)
			resumeBalancing()
		})
	}
	for timeutil.Sleep(r.ctx, minScheduleInterval) {
		if r.config.IsPlacementPaused != nil && r.config.IsPlacementPaused() {
			continue
		}
		hasEnded, hasChanged := r.operatorEnds.Subscribe(), r.state.routeChanges.Subscribe()
		var operators []*placement.Operator
		r.state.inspect(func() { operators = r.state.scheduler.Schedule(time.Now()) })
		for _, operator := range operators {
			r.tasks.Go(func() {
				if err := r.finishOperator(operator, r.executeOperator(r.ctx, operator)); err != nil && r.ctx.Err() == nil {
					r.config.Logger.Info("operator failed", "purpose", operator.Purpose, "region_id", operator.Targets[0].RegionID, "error", err)
				}
			})
		}
		select {
		case <-hasEnded:
		case <-hasChanged:
		case <-time.After(maxScheduleInterval):
		case <-r.ctx.Done():
		}
	}
}

// finishOperator releases the operator's regions, and returns err.
func (r *operatorRunner) finishOperator(operator *placement.Operator, err error) error {
	r.state.inspect(func() { r.state.scheduler.Finish(operator, err == nil, time.Now()) })
	r.operatorEnds.Fire()
	r.metrics.operators.WithLabelValues(string(operator.Purpose), strconv.FormatBool(err == nil)).Inc()
	return err
}

func (r *operatorRunner) executeOperator(ctx context.Context, operator *placement.Operator) error {
	if operator.SplitKeys != nil {
		return r.executeSteps(ctx, operator.Targets[0].RegionID, planSplit(operator.SplitKeys))
	} else if operator.Purpose == placement.PurposeBalanceReplica {
		return r.executeOptionalMove(ctx, operator)
	}
	if operator.Sender != 0 {
		// After a failure the present leader sends the snapshot, which is only slower.
		_ = r.executeSteps(ctx, operator.Targets[0].RegionID, planSingleTransfer(operator.Sender))
	}
	for _, target := range operator.Targets {
		if err := r.executeSteps(ctx, target.RegionID, r.planPlacement(target, operator.Purpose)); err != nil {
			return err
		}
	}
	if len(operator.Targets) == 1 {
		return nil
	}
	return r.executeSteps(ctx, operator.Targets[0].RegionID, planMerge(operator.Targets[1]))
}

// executeOptionalMove is executeOperator for one target, without retries toward a store that the region's leader cannot reach.
// Among triples the move keeps trying, since the first packet to a machine can take seconds, and its failure then excludes the machine.
func (r *operatorRunner) executeOptionalMove(ctx context.Context, operator *placement.Operator) error {
	plan := r.planPlacement(operator.Targets[0], operator.Purpose)
	return r.executeSteps(ctx, operator.Targets[0].RegionID, func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		step, err := plan(region, hasSucceeded)
		if step != nil {
			step.IsOptional = !r.state.scheduler.UsesTriples()
		}
		return step, err
	})
}

// planPlacement moves one replica at a time, and then the leadership.
func (r *operatorRunner) planPlacement(target placement.Target, purpose placement.Purpose) stepPlanner {
	isTransferSent := false
	return func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		step := &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_MOVE}
		removed, added := r.state.scheduler.SelectNextMove(region, target)
		// An interrupted move is undone first, unless it has only added the learner that this one needs.
		if slices.ContainsFunc(region.Route.Region.Replicas, func(replica *protocol.Replica) bool {
			return replica.Role != protocol.ReplicaRole_REPLICA_ROLE_VOTER && (replica.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER || replica.Node() != added)
		}) {
			return step, nil
		}
		step.SourceNodeId, step.TargetNodeId = uint64(removed), uint64(added)
		if step.SourceNodeId == 0 && step.TargetNodeId == 0 {
			if target.Leader == 0 || (isTransferSent && hasSucceeded) {
				return nil, nil
			} else if purpose != placement.PurposeForced && r.state.scheduler.IsSlow(target.Leader) {
				return nil, fmt.Errorf("store %d is too slow to lead", target.Leader)
			}
			step.Kind, step.TargetNodeId, isTransferSent = protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER, uint64(target.Leader), true
		}
		if node := r.state.nodes[protocol.NodeID(step.TargetNodeId)].GetNode(); node != nil && !node.IsLive {
			return nil, fmt.Errorf("store %s is not live", node.Name)
		}
		return step, nil
	}
}

// planAfterInterruptedMove completes or undoes what an earlier operator has left of a move, and then follows plan.
func planAfterInterruptedMove(plan stepPlanner) stepPlanner {
	isUndoing := false
	return func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		step, err := plan(region, hasSucceeded && !isUndoing)
		if isUndoing = step != nil && region.Route.Region.HasUnfinishedChange(); isUndoing {
			step = &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_MOVE}
		}
		return step, err
	}
}

// isUndoStep reports whether step only completes or undoes an interrupted move.
func isUndoStep(step *protocol.ExecuteStepRequest) bool {
	return step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_MOVE && step.SourceNodeId == 0 && step.TargetNodeId == 0
}

// planSplit splits at those of the ascending splitKeys that the region contains.
func planSplit(splitKeys []keys.Key) stepPlanner {
	return planAfterInterruptedMove(func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		inner := slices.DeleteFunc(slices.Clone(splitKeys), func(key keys.Key) bool { return !region.Span.ContainsKey(key) })
		if hasSucceeded || len(inner) == 0 {
			return nil, nil
		}
		return &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_SPLIT, SplitKeys: inner}, nil
	})
}

// planMiddleSplit splits once a region that ends at end, even if the response to an attempt is lost.
func planMiddleSplit(end keys.Key) stepPlanner {
	return planAfterInterruptedMove(func(region *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		if hasSucceeded || slices.Compare(region.Span.End, end) < 0 {
			return nil, nil
		}
		return &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_SPLIT}, nil
	})
}

func planMerge(right placement.Target) stepPlanner {
	return func(left *routing.Region, hasSucceeded bool) (*protocol.ExecuteStepRequest, error) {
		if hasSucceeded || left.Span.ContainsKey(right.StartKey) {
			return nil, nil
		}
		if !slices.Equal(left.Span.End, right.StartKey) {
			return nil, fmt.Errorf("region %d has split, and no longer borders on region %d: %w", left.ID, right.RegionID, placement.ErrBusy)
		}
		return &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_MERGE, RightRegionId: uint64(right.RegionID)}, nil
	}
}

// executeSteps sends the steps that plan yields to the region's leader. It plans each attempt from
// the routing table, which the previous response has updated.
func (r *operatorRunner) executeSteps(ctx context.Context, id protocol.RegionID, plan stepPlanner) error {
	var firstFailure time.Time
	for attempt, hasSucceeded := 0, false; ; {
		var region *routing.Region
		var step *protocol.ExecuteStepRequest
		err := fmt.Errorf("region %d has left the routing table: %w", id, placement.ErrBusy)
		r.state.inspect(func() {
			if region = r.state.findRegion(id); region != nil {
				step, err = plan(region, hasSucceeded)
			}
		})
		if step == nil {
			return err
		}
		isPermanent, err := r.sendStep(ctx, region, step, attempt)
		if hasSucceeded = err == nil; hasSucceeded {
			// A step that only undoes an interrupted move brings the operator no closer to its end.
			if !isUndoStep(step) {
				attempt = 0
			}
			continue
		}
		if attempt == 0 {
			firstFailure = time.Now()
		}
		var isBlockingSplit bool
		r.state.inspect(func() { isBlockingSplit = r.state.scheduler.IsBlockingSplit(id) })
		isNeededBySplit := isUndoStep(step) || step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_SPLIT
		if isBlockingSplit && !isNeededBySplit && !isPermanent && time.Since(firstFailure) > blockingRetryTimeout {
			return fmt.Errorf("%w: %w", err, placement.ErrBusy) // A forced operator starts over.
		}
		delay := min(time.Duration(attempt*attempt)*time.Millisecond, maxStepRetryDelay)
		if time.Since(firstFailure) > stepRetryTimeout {
			r.recordStalledStep(region, step)
			return err
		}
		if attempt++; isPermanent || !timeutil.Sleep(ctx, delay) {
			return err
		}
	}
}

// recordStalledStep suspects the links to the target of a move that has come no further than its learner, or of a leader
// transfer that a live leader could not make.
func (r *operatorRunner) recordStalledStep(region *routing.Region, step *protocol.ExecuteStepRequest) {
	target := region.Route.Region.FindReplica(protocol.NodeID(step.TargetNodeId))
	isStalled := target.GetRole() == protocol.ReplicaRole_REPLICA_ROLE_LEARNER || step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER
	r.state.inspect(func() {
		if isStalled && r.state.nodes[region.Leader].GetNode().GetIsLive() {
			r.state.scheduler.RecordUnreachable(target.Node(), time.Now())
		}
	})
}

// sendStep makes one attempt, and records the routes of its response.
func (r *operatorRunner) sendStep(ctx context.Context, region *routing.Region, step *protocol.ExecuteStepRequest, attempt int) (isPermanent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	step.RegionId, step.Epoch = uint64(region.ID), uint64(region.Epoch)
	store := r.router.ChooseStore(region, protocol.ReplicaRead_REPLICA_READ_LEADER, attempt)
	response, err := callStore(ctx, r.term, store, protocol.ExecuteStep, step)
	if err != nil {
		return false, err
	}
	// An idle leader that is cut off from its followers does not know that it was replaced, and takes a transfer to itself for done.
	if step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER && slices.ContainsFunc(response.Regions, func(status *protocol.RegionStatus) bool {
		return status.Route.Region.ID() == region.ID && status.Route.LeaderTerm < region.Route.LeaderTerm
	}) {
		return false, fmt.Errorf("the replica of region %d on store %d is behind term %d", region.ID, store.ID, region.Route.LeaderTerm)
	}
	update := &protocol.UpdateRegionsCommand{Regions: response.Regions}
	if step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_SPLIT && response.Failure == "" {
		update.MergeHoldEnd = time.Now().Add(r.config.MergeHoldTime).Unix()
	}
	if err := r.routes.updateRegions(ctx, update); err != nil || response.Failure == "" {
		return false, err
	}
	return response.IsPermanent, errors.New(response.Failure)
}

// planSingleTransfer makes one attempt to give the store with targetID the leadership.
func planSingleTransfer(targetID protocol.NodeID) stepPlanner {
	isSent := false
	return func(*routing.Region, bool) (*protocol.ExecuteStepRequest, error) {
		if isSent {
			return nil, nil
		}
		isSent = true
		return &protocol.ExecuteStepRequest{Kind: protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER, TargetNodeId: uint64(targetID)}, nil
	}
}

// pauseBalancing is for changes during which the stores that are done would look overloaded beside the others.
func (r *operatorRunner) pauseBalancing() (resume func()) {
	r.state.inspect(r.state.scheduler.PauseBalancing)
	return func() { r.state.inspect(r.state.scheduler.ResumeBalancing) }
}
