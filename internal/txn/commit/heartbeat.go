package commit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn/command"
)

// minNoticeTick lets the notices of commits without a tick share a request.
const minNoticeTick = 4 * time.Millisecond

// slowCommitSet holds the commits that have run for longer than timeouts.LockHeartbeatInterval. Their heartbeats share
// one timestamp and one request to each store, so that many slow commits do not add to an overload. The zero value is empty.
type slowCommitSet struct {
	mutex sync.Mutex
	// contexts has the context that ends the heartbeats of each commit. It is nil unless runHeartbeats is running.
	contexts map[*Committer]context.Context
}

// add reports whether the caller must call runHeartbeats.
func (s *slowCommitSet) add(ctx context.Context, commit *Committer) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFirst = s.contexts == nil; isFirst {
		s.contexts = map[*Committer]context.Context{}
	}
	s.contexts[commit] = ctx
	return isFirst
}

// listRunning removes the commits whose contexts have ended. If it returns none, runHeartbeats must return.
func (s *slowCommitSet) listRunning() []*Committer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.contexts, func(_ *Committer, ctx context.Context) bool { return ctx.Err() != nil })
	if len(s.contexts) == 0 {
		s.contexts = nil
	}
	return slices.Collect(maps.Keys(s.contexts))
}

// StartHeartbeats extends the primary lock until stop is called. A quick commit starts no goroutine.
func (c *Committer) StartHeartbeats(ctx context.Context) (stop func()) {
	c.readOracleIfOld(ctx)
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeouts.LockHeartbeatInterval, func() {
		if c.Coordinator.slowCommits.add(ctx, c) {
			c.Coordinator.runHeartbeats()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// oracleReading is a timestamp, and its arrival on this node's monotonic clock.
type oracleReading struct {
	timestamp   protocol.Timestamp
	arrivalTime time.Time
}

// estimateCurrentTS gives locks their expiry. It extrapolates from the last reading, because the oracle's clock is slow while it is ahead of the wall clock.
func (c *Committer) estimateCurrentTS() protocol.Timestamp {
	if reading := c.lastReading.Load(); reading != nil {
		return reading.timestamp.Add(time.Since(reading.arrivalTime))
	}
	return c.StartTS.Add(time.Since(c.StartTime))
}

// readOracleIfOld takes the first reading of a transaction that has begun long before its commit. Each heartbeat takes another.
func (c *Committer) readOracleIfOld(ctx context.Context) {
	if time.Since(c.StartTime) < timeouts.LockTTL {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.LockTTL)
	defer cancel()
	// Without the oracle, the commit fails at its own timestamp.
	if currentTS, err := c.Coordinator.Meta.GetTimestamp(ctx); err == nil {
		c.lastReading.Store(&oracleReading{currentTS, time.Now()})
	}
}

func (c *Committer) sendLivenessNotice() {
	// Each voter of the primary's region may have become its leader since the prewrite.
	if primary := c.Coordinator.Router.Snapshot().Find(c.PrimaryKey); primary != nil {
		for _, voter := range primary.Voters {
			c.AddStores(uint64(voter))
		}
	}
	c.sendNotice(nil, max(c.Tick, minNoticeTick))
}

// runHeartbeats serves the slow commits until there is none. No round waits for the previous one, which one unavailable region can delay.
func (c *Coordinator) runHeartbeats() {
	const roundsPerNotice = int(timeouts.LivenessNoticeInterval / timeouts.LockHeartbeatInterval)
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for round := 1; ; round++ {
		commits := c.slowCommits.listRunning()
		if len(commits) == 0 {
			return
		}
		rounds.Go(func() {
			if err := c.extendPrimaryLocks(commits); err != nil && c.ctx.Err() == nil {
				c.Logger.Debug("cannot extend all primary locks", "commit_count", len(commits), "error", err)
			}
		})
		// The notices keep the lock resolvers of the locked stores from asking the primary's region, which may be the slow one.
		for i := 0; i < len(commits) && round%roundsPerNotice == 0; i++ {
			commits[i].sendLivenessNotice()
		}
		if !timeutil.Sleep(c.ctx, timeouts.LockHeartbeatInterval) {
			return
		}
	}
}

func (c *Coordinator) extendPrimaryLocks(commits []*Committer) error {
	ctx, cancel := context.WithTimeout(c.ctx, timeouts.LockTTL)
	defer cancel()
	currentTS, err := c.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	transactions, reading := make([]mvcc.Transaction, len(commits)), &oracleReading{currentTS, time.Now()}
	for i, commit := range commits {
		transactions[i] = commit.Transaction
		commit.lastReading.Store(reading)
	}
	return command.Sender[mvcc.Transaction]{
		Method: protocol.StoreWrite, GetKey: command.GetPrimaryKey, IsOnePerItem: true,
		Build: func(_ *routing.Region, extended []mvcc.Transaction) *protocol.Command {
			extension := &protocol.ExtendLock{Transaction: extended[0].Ref(), ExpiryTs: uint64(currentTS.Add(timeouts.LockTTL))}
			return &protocol.Command{Operation: &protocol.Command_ExtendLock{ExtendLock: extension}}
		},
	}.Send(ctx, c.Commands, transactions)
}
