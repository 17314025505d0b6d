package server

import (
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
)

const (
	leaderPollInterval = 100 * time.Millisecond
	// transferStallTimeout ends the wait for leaders that no other store can take, as when the whole cluster stops.
	transferStallTimeout = 5 * time.Second
)

// ErrImmediateStop, as the cause that cancels a node's context, skips the preparation of a graceful stop.
var ErrImmediateStop = errors.New("the node must stop immediately")

// awaitShutdown waits for the end of stopCtx, lets a ready node prepare, and returns the error that ends the run.
func (n *node) awaitShutdown(runCtx, stopCtx context.Context) error {
	select {
	case <-runCtx.Done():
		return nil
	case <-stopCtx.Done():
	}
	timeout := n.config.ShutdownDelay + n.config.ShutdownTimeout
	if n.isReady.Swap(false) && timeout > 0 && !errors.Is(context.Cause(stopCtx), ErrImmediateStop) {
		n.config.Logger.Info("node is stopping", "timeout", timeout)
		ctx, cancel := context.WithTimeout(runCtx, timeout)
		defer cancel()
		n.prepareShutdown(ctx)
	}
	return stopCtx.Err()
}

// awaitLeaderTransfers returns when meta has moved all leaders away from host, or has stopped doing so.
func (n *node) awaitLeaderTransfers(ctx context.Context, host *replication.Host) {
	leaderCount := countLeaders(host)
	for lowestCount, lastProgress := leaderCount, time.Now(); time.Since(lastProgress) < transferStallTimeout && timeutil.Sleep(ctx, leaderPollInterval); {
		if leaderCount = countLeaders(host); leaderCount == 0 {
			n.config.Logger.Info("handed over all leaders")
			return
		} else if leaderCount < lowestCount {
			lowestCount, lastProgress = leaderCount, time.Now()
		}
	}
	n.config.Logger.Warn("stopping without having handed over all leaders", "leader_count", leaderCount)
}

// countLeaders omits the regions without another replica.
func countLeaders(host *replication.Host) (leaderCount int) {
	for _, replica := range host.FindReplicas(keys.FullSpan()) {
		if status := replica.Status(); status.IsLeader && len(status.Region.Replicas) > 1 {
			leaderCount++
		}
	}
	return leaderCount
}
