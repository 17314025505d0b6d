package meta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	// busyTimeout is how long a forced change waits for the other operators on its regions.
	busyTimeout    = time.Minute
	busyRetryDelay = 5 * time.Millisecond
	// minBulkConcurrency is the number of regions that one SplitAt or Scatter changes at a time in a small cluster.
	minBulkConcurrency = 64
	// maxFailureCount is the number of failed regions after which a round of SplitAt or Scatter ends.
	maxFailureCount = 32
)

// regionAdmin makes the changes of regions that clients force.
type regionAdmin struct {
	*term
	operators *operatorRunner
}

func (a *regionAdmin) changeRegions(ctx context.Context, request *protocol.ChangeRegionsRequest) (*protocol.ChangeRegionsResponse, error) {
	err := a.forceChange(ctx, request)
	if err == nil {
		return &protocol.ChangeRegionsResponse{}, nil
	}
	// After a change of leader the client sends the request again.
	return &protocol.ChangeRegionsResponse{Failure: err.Error()}, ctx.Err()
}

func (a *regionAdmin) forceChange(ctx context.Context, request *protocol.ChangeRegionsRequest) error {
	id, scheduler := protocol.RegionID(request.RegionId), a.state.scheduler
	var start func() (*placement.Operator, error)
	execute := a.operators.executeOperator
	switch request.Kind {
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT:
		var end keys.Key
		start = func() (*placement.Operator, error) {
			end = a.state.regions[id].GetStatus().GetRoute().GetRegion().GetEndKey()
			return scheduler.ForceSplit(id)
		}
		execute = func(ctx context.Context, _ *placement.Operator) error {
			return a.operators.executeSteps(ctx, id, planMiddleSplit(end))
		}
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT_AT:
		if len(request.TemplateRegionIds) > 0 {
			return a.splitLike(ctx, request)
		}
		return a.splitAndSpread(ctx, request.SplitKeys, request.SkipsSplitSeeds)
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_SCATTER:
		return a.scatter(ctx, request.Span.KeySpan())
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_MERGE:
		start = func() (*placement.Operator, error) { return scheduler.ForceMerge(id) }
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_MOVE:
		start = func() (*placement.Operator, error) { return scheduler.ForceMove(id, time.Now()) }
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_REMOVE_REPLICA:
		start = func() (*placement.Operator, error) {
			return scheduler.ForceRemoval(id, protocol.Epoch(request.Epoch), protocol.NodeID(request.NodeId))
		}
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_TRANSFER_LEADER:
		start = func() (*placement.Operator, error) {
			for storeID, record := range a.state.nodes {
				if node := record.Node; node.Name == request.NodeName && node.IsLive && node.Role == protocol.NodeRole_NODE_ROLE_STORE {
					return scheduler.ForceLeader(id, storeID, time.Now())
				}
			}
			return nil, fmt.Errorf("no live store is named %q", request.NodeName)
		}
	default:
		return fmt.Errorf("unknown kind of region change %d", request.Kind)
	}
	return a.forceOperator(ctx, func() (*placement.Operator, error) {
		if region := a.state.findRegion(id); region != nil && request.OriginalRegion != nil {
			if region.Route.Region.HasUnfinishedChange() {
				return nil, placement.ErrBusy
			} else if hasChanged(request.Kind, request.OriginalRegion, region.Route.Region) {
				return nil, nil
			}
		}
		return start()
	}, execute)
}

// hasChanged reports whether a split, merge or move, as kind says, has led from original to current.
func hasChanged(kind protocol.RegionChangeKind, original, current *protocol.RegionDescriptor) bool {
	switch kind {
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_SPLIT:
		return bytes.Compare(current.EndKey, original.EndKey) < 0
	case protocol.RegionChangeKind_REGION_CHANGE_KIND_MERGE:
		return bytes.Compare(current.EndKey, original.EndKey) > 0
	default:
		return findAbsent(listSettledVoters(current), listSettledVoters(original)) != 0
	}
}

// forceOperator executes the operator that start, called with the state locked, returns. It starts
// over while either reports placement.ErrBusy.
func (a *regionAdmin) forceOperator(
	ctx context.Context, start func() (*placement.Operator, error), execute func(context.Context, *placement.Operator) error,
) error {
	for deadline := time.Now().Add(busyTimeout); ; {
		var operator *placement.Operator
		var err error
		a.state.inspect(func() { operator, err = start() })
		if operator != nil {
			err = a.operators.finishOperator(operator, execute(ctx, operator))
		}
		if !errors.Is(err, placement.ErrBusy) || time.Now().After(deadline) || !timeutil.Sleep(ctx, busyRetryDelay) {
			return err
		}
	}
}

// forceSplit splits the region at those of the ascending splitKeys that it contains.
func (a *regionAdmin) forceSplit(ctx context.Context, id protocol.RegionID, splitKeys []keys.Key) error {
	return a.forceOperator(ctx,
		func() (*placement.Operator, error) { return a.state.scheduler.ForceSplit(id) },
		func(ctx context.Context, _ *placement.Operator) error {
			return a.operators.executeSteps(ctx, id, planSplit(splitKeys))
		})
}

func (a *regionAdmin) getBulkConcurrency() int {
	return max(minBulkConcurrency, a.config.Meta.GetStoreCount())
}

func (a *regionAdmin) scatter(ctx context.Context, span keys.Span) error {
	defer a.operators.pauseBalancing()()
	var ids []protocol.RegionID
	for _, region := range a.cloneTable().Cut(span) {
		if region != nil {
			ids = append(ids, region.ID)
		}
	}
	// In key order, the regions that stay where they are would all be neighbors.
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return a.changeEachRegion(ctx, slices.Values(ids), func(ctx context.Context, id protocol.RegionID) error {
		return a.forceOperator(ctx, func() (*placement.Operator, error) { return a.state.scheduler.ForceScatter(id) }, a.operators.executeOperator)
	})
}

// changeEachRegion calls change concurrently, and ignores the regions that have merged away. After an error
// it lets the running calls finish, and starts further ones until maxFailureCount have failed.
func (a *regionAdmin) changeEachRegion(
	ctx context.Context, ids iter.Seq[protocol.RegionID], change func(context.Context, protocol.RegionID) error,
) error {
	var group errgroup.Group
	var failureCount atomic.Int64
	group.SetLimit(a.getBulkConcurrency())
	for id := range ids {
		if failureCount.Load() >= maxFailureCount {
			break
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := change(ctx, id); err != nil && !errors.Is(err, placement.ErrNoRegion) {
				failureCount.Add(1)
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
