package store

import (
	"context"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn/command"
)

const (
	// resolutionTickCount is the number of ticks for which a resolution waits to share the log entry of a prewrite.
	resolutionTickCount = 8
	// claimTimeout is longer than a background proposal takes.
	claimTimeout = time.Second
)

// resolver resolves the locks whose outcomes the store has heard of, in the regions that it leads. Until
// then such a lock delays nobody: a reader finds the outcome in the cache, and a writer's entry starts with the resolution.
type resolver struct {
	store *Store
	// delays has the time until the next pass, if one is due.
	delays chan time.Duration
	// isUrgent ends that time.
	isUrgent syncutil.Signal
	// failureTime is when a resolution has last failed. Earlier claims are void.
	failureTime timeutil.AtomicTime
}

func newResolver(store *Store) *resolver {
	return &resolver{store: store, delays: make(chan time.Duration, 1), isUrgent: syncutil.NewSignal()}
}

// schedule requests a pass. With a tick of 0, no further request is expected that could carry the resolutions.
func (r *resolver) schedule(tick time.Duration) {
	if tick == 0 {
		r.isUrgent.Notify()
		return
	}
	select {
	case r.delays <- min(resolutionTickCount*tick, timeouts.MaxResolutionDelay):
	default:
	}
}

func (r *resolver) run(ctx context.Context) {
	for delays, isDue := r.delays, (<-chan time.Time)(nil); ; {
		select {
		case delay := <-delays:
			delays, isDue = nil, time.After(delay)
		case <-isDue:
			delays, isDue = r.delays, nil
			r.proposeResolutions(true)
		case <-r.isUrgent:
			r.proposeResolutions(false)
		case <-ctx.Done():
			return
		}
	}
}

func (r *resolver) proposeResolutions(isBackground bool) {
	r.store.host.Submit(func(yield func(replication.Proposal) bool) {
		for _, regionID := range r.store.rows.ListLockedRegions() {
			if replica := r.store.host.GetReplica(regionID); replica != nil && replica.IsActiveLeader() {
				proposal, isFound := r.claimResolutions(replica.Region())
				if proposal.IsBackground = isBackground; isFound && !yield(proposal) {
					return
				}
			}
		}
	}, r.acceptResult)
}

// claimResolutions returns the command for the region's locks with known outcomes, unless it is in the log already.
// The caller proposes it and calls acceptResult.
func (r *resolver) claimResolutions(region *protocol.RegionDescriptor) (proposal replication.Proposal, isFound bool) {
	claimedAfter := time.Now().Add(-claimTimeout)
	if failureTime := r.failureTime.Load(); failureTime.After(claimedAfter) {
		claimedAfter = failureTime
	}
	resolutions := r.store.rows.ClaimResolutions(region.ID(), claimedAfter, r.store.outcomes)
	if len(resolutions) == 0 {
		return proposal, false
	}
	data, err := command.NewResolve(resolutions...).MarshalVT()
	return replication.Proposal{RegionID: region.ID(), Epoch: protocol.Epoch(region.Epoch), Data: data}, err == nil
}

func (r *resolver) acceptResult(result replication.Result) {
	if applied, _ := result.Value.(mvcc.Result); applied.Status == mvcc.StatusIncomplete || isStaleEpoch(result.Err) {
		r.failureTime.Store(time.Now())
		r.isUrgent.Notify()
	}
}
