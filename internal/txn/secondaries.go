package txn

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const (
	maxQueuedSecondaryCount = 1 << 14
	// resolveInterval is the least time between two batches of resolutions. An idle client sends at once.
	resolveInterval = 2 * time.Millisecond
	// resolveTimeout ends the attempts at a batch when the stores' sweepers take over.
	resolveTimeout = 2 * LockTTL
)

// secondaryLocks are locks of a decided transaction.
type secondaryLocks struct {
	resolution *protocol.Resolution
	mutations  []mvcc.Mutation
}

// releaseLocks resolves the transaction's locks at commitTS, or rolls them back if it is 0. resolvedSpan
// is the region whose locks the commit command has resolved, or empty.
// A lock that stays behind changes no result.
func (c *committer) releaseLocks(ctx context.Context, commitTS protocol.Timestamp, resolvedSpan keys.Span) {
	resolution := &protocol.Resolution{StartTs: uint64(c.StartTS), CommitTs: uint64(commitTS)}
	if len(c.chunks) > 1 {
		// Waiting keeps a bulk load from producing locks faster than the stores resolve them.
		c.client.logResolveFailure(commandSender[mvcc.Mutation]{
			method: protocol.StoreWriteBulk,
			getKey: getMutationKey,
			build:  func(*routing.Region, []mvcc.Mutation) *protocol.Command { return NewResolveCommand(resolution) },
		}.send(ctx, c.client, c.mutations))
		return
	}
	if c.isBusy && commitTS != 0 {
		isResolved := func(locked lockedRegion) bool { return resolvedSpan.Contains(locked.region.Span) }
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lockedRegions = slices.DeleteFunc(c.lockedRegions, isResolved)
		c.client.deferred.add(c.lockedRegions, resolution)
		return
	}
	remaining := make([]mvcc.Mutation, 0, len(c.mutations))
	for _, mutation := range c.mutations {
		if !resolvedSpan.ContainsKey(mutation.Key) {
			remaining = append(remaining, mutation)
		}
	}
	if len(remaining) > 0 {
		select {
		case c.client.secondaries <- secondaryLocks{resolution: resolution, mutations: remaining}:
		default:
		}
	}
}

// secondaryLock is one key of secondaryLocks.
type secondaryLock struct {
	key        keys.Key
	resolution *protocol.Resolution
}

// resolveSecondaries sends the queued resolutions, with one command per region for all transactions.
func (c *Client) resolveSecondaries() {
	for {
		var locks []secondaryLock
		select {
		case first := <-c.secondaries:
			locks = first.appendLocks(locks)
		case <-c.ctx.Done():
			return
		}
		for range len(c.secondaries) {
			locks = (<-c.secondaries).appendLocks(locks)
		}
		c.goroutines.Go(func() { c.sendResolutions(locks) })
		timeutil.Sleep(c.ctx, resolveInterval)
	}
}

func (s secondaryLocks) appendLocks(locks []secondaryLock) []secondaryLock {
	for _, mutation := range s.mutations {
		locks = append(locks, secondaryLock{key: mutation.Key, resolution: s.resolution})
	}
	return locks
}

func (c *Client) sendResolutions(locks []secondaryLock) {
	ctx, cancel := context.WithTimeout(c.ctx, resolveTimeout)
	defer cancel()
	c.logResolveFailure(commandSender[secondaryLock]{
		method: protocol.StoreWrite,
		getKey: func(lock secondaryLock) keys.Key { return lock.key },
		build: func(_ *routing.Region, locks []secondaryLock) *protocol.Command {
			var resolutions []*protocol.Resolution
			for i, lock := range locks {
				if i == 0 || lock.resolution != locks[i-1].resolution {
					resolutions = append(resolutions, lock.resolution)
				}
			}
			return NewResolveCommand(resolutions...)
		},
	}.send(ctx, c, locks))
}

// ResolveLocks applies resolutions in the region of key, and returns the span of that region.
func (c *Client) ResolveLocks(ctx context.Context, key keys.Key, resolutions []*protocol.Resolution) (regionSpan keys.Span, err error) {
	err = commandSender[keys.Key]{
		method: protocol.StoreWriteBulk,
		getKey: func(key keys.Key) keys.Key { return key },
		build:  func(*routing.Region, []keys.Key) *protocol.Command { return NewResolveCommand(resolutions...) },
		accept: func(_ *routing.Store, region *routing.Region, _ []keys.Key, _ *protocol.CommandResult) error {
			regionSpan = region.Span
			return nil
		},
	}.send(ctx, c, []keys.Key{key})
	return regionSpan, err
}

func (c *Client) logResolveFailure(err error) {
	if err != nil && c.ctx.Err() == nil {
		c.logger.Debug("leaving locks to the sweepers", "error", err)
	}
}
