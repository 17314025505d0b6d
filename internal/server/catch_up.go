package server

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/membership"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
)

// Each poll calls the meta leader, and all stores of a zone may have restarted together.
const minCatchUpPollInterval, catchUpPollIntervalPerStore = 200 * time.Millisecond, time.Millisecond

// delayReadiness makes /ready fail until hasCaughtUp returns true, so that a rolling restart does not stop
// the next node while this one cannot stand in for it. It must precede markReady.
func (n *node) delayReadiness(ctx context.Context, hasCaughtUp func() bool) {
	n.isCatchingUp.Store(true)
	n.tasks.Go(func() error {
		for timeutil.Sleep(ctx, max(minCatchUpPollInterval, time.Duration(n.meta.GetStoreCount())*catchUpPollIntervalPerStore)) {
			if hasCaughtUp() {
				n.isCatchingUp.Store(false)
				n.config.Logger.Info("all replicas have caught up")
				break
			}
		}
		return nil
	})
}

// followCatchUp delays a store's readiness until it has caught up, and meta knows that.
func (n *node) followCatchUp(ctx context.Context, member *membership.Member, host *replication.Host) {
	hasCaughtUp := n.newCatchUpCheck(ctx, host)
	n.delayReadiness(ctx, func() bool {
		return hasCaughtUp() && (!member.Conditions.IsCatchingUp.Swap(false) || member.RecordCounter(ctx) == nil)
	})
}

// isNodeListed reports whether meta lists the node, as it does while that has replicas. An error counts as true.
func (n *node) isNodeListed(ctx context.Context, id protocol.NodeID) bool {
	status, err := metaclient.Call(ctx, n.meta, protocol.GetClusterStatus, &protocol.GetClusterStatusRequest{NodeId: uint64(id)})
	return err != nil || len(status.Nodes) > 0
}

// hasPredecessorWithReplicas reports whether regions may still miss the replicas of an earlier disk at this store's address.
func (n *node) hasPredecessorWithReplicas(ctx context.Context) bool {
	stores := *n.meta.GetDirectory()
	for id, store := range stores {
		if store.IsReplaced && store.Address == n.description.Address && n.isNodeListed(ctx, id) {
			return true
		}
	}
	return stores[n.description.ID()] == nil
}

// newCatchUpCheck returns a function that reports whether the replicas of a lost disk have been rebuilt, and each
// replica that meta expects on host counts in quorums and has applied what was committed before the store started.
func (n *node) newCatchUpCheck(ctx context.Context, host *replication.Host) func() bool {
	var current keys.SpanSet
	var readTS protocol.Timestamp
	return func() bool {
		if readTS == 0 {
			if n.hasPredecessorWithReplicas(ctx) {
				return false
			}
			if readTS, _ = n.meta.GetTimestamp(ctx); readTS == 0 {
				return false
			}
		}
		listed, err := metaclient.Call(ctx, n.meta, protocol.ListStoreSpans, &protocol.ListStoreSpansRequest{NodeId: n.description.NodeId})
		if err != nil {
			return false
		}
		pending := keys.NewSpanSet(protocol.KeySpans(listed.Spans)...).Subtract(current)
		reads := host.PrepareReads(pending.Spans())
		if slices.ContainsFunc(reads, func(read replication.Read) bool { return read.Replica.Status().IsRecovering }) {
			return false
		}
		host.PassBarrier(ctx, readTS, reads, replication.BarrierOptions{IsDataOnly: true})
		spans := slices.Clone(current.Spans())
		for _, read := range reads {
			if read.Err == nil {
				spans = append(spans, read.Region.Span())
			}
		}
		current = keys.NewSpanSet(spans...)
		return pending.Subtract(current).IsEmpty()
	}
}
