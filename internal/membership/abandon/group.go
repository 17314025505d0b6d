package abandon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	callTimeout  = 10 * time.Second
	maxCallCount = 64
	pollInterval = 100 * time.Millisecond
	// electionTimeout bounds the wait for leaders after the last change.
	electionTimeout = 30 * time.Second
)

// nodeGroup is the remaining stores, or the remaining meta nodes.
type nodeGroup struct {
	client      *transport.Client
	addresses   map[protocol.NodeID]string
	isAbandoned func(protocol.NodeID) bool
	// minReadTimestamp is 0 until announce has recorded a loss.
	minReadTimestamp protocol.Timestamp
	// announce prints and records that regions are about to resume, and returns their new epoch. That is 0 in a dry run.
	announce func(ctx context.Context, current *inventory, regions []*region) (epoch uint64, err error)
}

// callAll makes the call for which newRequest returns a request on each node. All must succeed.
func callAll[Request, Response any](
	ctx context.Context, group *nodeGroup, method transport.Method[Request, Response], newRequest func(protocol.NodeID) *Request,
) (responses []*Response, err error) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxCallCount)
	for _, id := range slices.Sorted(maps.Keys(group.addresses)) {
		request := newRequest(id)
		if request == nil {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			response, callErr := method.ToNode(uint64(id)).Call(ctx, group.client, group.addresses[id], request)
			mutex.Lock()
			defer mutex.Unlock()
			if responses = append(responses, response); callErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", group.addresses[id], callErr))
			}
			return nil
		})
	}
	_ = calls.Wait() // The calls collect their own errors.
	return responses, err
}

func (g *nodeGroup) takeInventory(ctx context.Context) (*inventory, error) {
	responses, err := callAll(ctx, g, protocol.ListReplicas, func(protocol.NodeID) *protocol.ListReplicasRequest { return &protocol.ListReplicasRequest{} })
	if err != nil {
		return nil, fmt.Errorf("each other node must report its replicas: %w", err)
	}
	return newInventory(responses, g.isAbandoned), nil
}

// checkVoters fails unless each voter of regions has reported or is abandoned.
func (g *nodeGroup) checkVoters(regions []*region) error {
	for _, r := range regions {
		for _, id := range listVoters(r.descriptor) {
			if g.addresses[id] == "" && !g.isAbandoned(id) {
				return newSilentNodeError(fmt.Sprint(id))
			}
		}
	}
	return nil
}

func newSilentNodeError(name string) error {
	return fmt.Errorf("node %s is down too, and may have the only copy of acknowledged writes: start it, or name it as well", name)
}

// resumeRegions returns once each region with an abandoned voter has a leader. It calls announce at least once.
func (g *nodeGroup) resumeRegions(ctx context.Context) (replicaCount int, err error) {
	var epoch uint64
	// A log that is committed here can split its region, so one pass may not be enough.
	for deadline := time.Now().Add(electionTimeout); ; {
		current, err := g.takeInventory(ctx)
		if err != nil {
			return replicaCount, err
		}
		blocked := slices.DeleteFunc(slices.Clone(current.regions), func(r *region) bool { return !current.needsResumption(r) })
		// A node that joins during the command can become a voter of the regions that have a quorum.
		checked := blocked
		if epoch == 0 {
			checked = current.regions
		}
		if err := g.checkVoters(checked); err != nil {
			return replicaCount, err
		}
		ready := slices.DeleteFunc(slices.Clone(blocked), func(r *region) bool { return !r.isHaltedFor(epoch) || r.isMergeUndecided })
		leaderless := slices.IndexFunc(current.regions, func(r *region) bool {
			return (current.hasAbandonedVoter(r) || r.descriptor.Epoch >= epoch) && !r.isServing()
		})
		switch {
		case len(ready) > 0:
			count, err := g.resumeHaltedRegions(ctx, ready, epoch)
			if replicaCount += count; err != nil {
				return replicaCount, err
			}
			deadline = time.Now().Add(electionTimeout)
		case epoch == 0 || slices.ContainsFunc(blocked, func(r *region) bool { return !r.isHaltedFor(epoch) }):
			if epoch, err = g.announce(ctx, current, blocked); err != nil || epoch == 0 {
				return replicaCount, err
			} else if err := g.haltRegions(ctx, blocked, epoch); err != nil {
				return replicaCount, err
			}
		case leaderless < 0 && len(blocked) == 0:
			return replicaCount, nil
		case time.Now().After(deadline):
			stuck := append(blocked, current.regions[max(leaderless, 0)])[0]
			return replicaCount, fmt.Errorf("region %d has no leader after %s: run the command again", stuck.descriptor.RegionId, electionTimeout)
		case !timeutil.Sleep(ctx, pollInterval):
			return replicaCount, ctx.Err()
		}
	}
}

func (g *nodeGroup) haltRegions(ctx context.Context, regions []*region, epoch uint64) error {
	var regionIDs []uint64
	for _, r := range regions {
		regionIDs = append(regionIDs, r.descriptor.RegionId)
	}
	_, err := callAll(ctx, g, protocol.HaltRegions, func(id protocol.NodeID) *protocol.HaltRegionsRequest {
		return &protocol.HaltRegionsRequest{ToNodeId: uint64(id), ResumeEpoch: epoch, RegionIds: regionIDs}
	})
	return err
}

func (g *nodeGroup) resumeHaltedRegions(ctx context.Context, regions []*region, epoch uint64) (replicaCount int, err error) {
	requests := map[protocol.NodeID]*protocol.ResumeRegionsRequest{}
	for _, r := range regions {
		id, resumption := r.planResumption()
		if requests[id] == nil {
			requests[id] = &protocol.ResumeRegionsRequest{ToNodeId: uint64(id), ResumeEpoch: epoch, MinReadTimestamp: uint64(g.minReadTimestamp)}
		}
		requests[id].Resumptions = append(requests[id].Resumptions, resumption)
		replicaCount += len(resumption.ReplicaIds)
	}
	if _, err := callAll(ctx, g, protocol.ResumeRegions, func(id protocol.NodeID) *protocol.ResumeRegionsRequest { return requests[id] }); err != nil {
		return 0, fmt.Errorf("some regions stay halted until the command is run again: %w", err)
	}
	return replicaCount, nil
}
