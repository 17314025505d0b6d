package commit

import (
	"context"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// A commit command may arrive at any time after its gateway has given up on it, and a read that precedes it raises its timestamp.
// So each command has a highest commit_ts, and the gateway reports an unknown outcome only after the oracle has passed that. A read
// that starts later is above the limit: either it sees the commit, or its barrier makes the region refuse the command.

// limitPollInterval is the least time between two requests of WatchLimit to the oracle.
const limitPollInterval = 10 * time.Millisecond

// Limit bounds the timestamp of a commit command. The zero value means that none was sent.
type Limit struct {
	MaxCommitTS protocol.Timestamp
	// creationTime is on this node's monotonic clock.
	creationTime time.Time
}

// NewLimit returns the limit of a command with oracleCommitTS.
func NewLimit(oracleCommitTS protocol.Timestamp) Limit {
	return Limit{MaxCommitTS: oracleCommitTS.Add(timeouts.CommitCheckValidity), creationTime: time.Now()}
}

// WatchLimit returns a context that ends once the oracle has passed limit, but not within RollbackTimeout. If the oracle does not
// answer, it ends when limit is timeouts.MetaUnavailableTimeout old. It also ends when the coordinator is closed.
func (c *Coordinator) WatchLimit(limit Limit) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(c.ctx, max(timeouts.MetaUnavailableTimeout-time.Since(limit.creationTime), RollbackTimeout))
	go func() {
		defer cancel()
		for delay := max(timeouts.CommitCheckValidity-time.Since(limit.creationTime), RollbackTimeout); timeutil.Sleep(ctx, delay); {
			currentTS, err := c.Meta.GetTimestamp(ctx)
			if delay = limitPollInterval; err == nil && currentTS > limit.MaxCommitTS {
				return
			} else if err == nil {
				delay = max(delay, limit.MaxCommitTS.Sub(currentTS))
			}
		}
	}()
	return ctx, cancel
}
