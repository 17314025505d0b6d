package txn

import (
	"context"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	heartbeatInterval      = 500 * time.Millisecond
	livenessNoticeInterval = time.Second
)

// startHeartbeats extends the primary lock until stop is called. A quick commit starts no goroutine.
func (c *committer) startHeartbeats(ctx context.Context) (stop func()) {
	c.calibrateStartTime(ctx)
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(heartbeatInterval, func() {
		var notices sync.WaitGroup
		defer notices.Wait()
		notices.Go(func() { c.sendLivenessNotices(ctx) })
		for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, heartbeatInterval) {
			if err := c.extendPrimaryLock(ctx); err != nil && ctx.Err() == nil {
				c.client.logger.Debug("cannot extend a primary lock", "start_ts", c.StartTS, "error", err)
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// calibrateStartTime makes the age of an old transaction, from which its locks get their expiry, that of
// the oracle's clock. That clock is slow while it is ahead of the wall clock.
func (c *committer) calibrateStartTime(ctx context.Context) {
	if time.Since(c.startTime) < LockTTL {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, LockTTL)
	defer cancel()
	// Without the oracle, the commit fails at its own timestamp.
	if currentTS, err := c.client.meta.GetTimestamp(ctx); err == nil {
		c.startTime = time.Now().Add(-currentTS.Sub(c.StartTS))
	}
}

func (c *committer) extendPrimaryLock(ctx context.Context) error {
	currentTS, err := c.client.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	extension := &protocol.ExtendLock{Transaction: c.Ref(), ExpiryTs: uint64(currentTS.Add(LockTTL))}
	_, _, err = c.sendToPrimary(ctx, &protocol.Command{Operation: &protocol.Command_ExtendLock{ExtendLock: extension}})
	return err
}

// sendLivenessNotices keeps the sweepers of the locked stores from asking the primary's region, until ctx
// ends. In an overload, each store would ask for each slow commit, over a connection of its own, and so
// prolong the overload. The notices do not wait for the extensions, whose store may be the slow one.
func (c *committer) sendLivenessNotices(ctx context.Context) {
	for timeutil.Sleep(ctx, livenessNoticeInterval) {
		// Each voter of the primary's region may have become its leader since the prewrite.
		var recipients []lockedRegion
		if primary := c.client.router.Snapshot().Find(c.PrimaryKey); primary != nil {
			for _, voter := range primary.Voters {
				recipients = append(recipients, lockedRegion{store: c.client.router.GetStore(voter), region: primary})
			}
		}
		c.mutex.Lock()
		c.client.deferred.addLivenessNotices(append(recipients, c.lockedRegions...), c.StartTS)
		c.mutex.Unlock()
	}
}
