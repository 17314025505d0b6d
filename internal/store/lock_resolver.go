package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/txn/command"
)

// maxResolutionBatchSize bounds the lock holders of one round of requests.
const maxResolutionBatchSize = 2048

// lockResolutionTimeout bounds how long the locks of a large transaction delay the decision on others.
const lockResolutionTimeout = time.Second

// runLockResolver resolves the expired locks of the regions that the store leads, until ctx ends.
func (s *Store) runLockResolver(ctx context.Context) {
	var expiry sync.WaitGroup
	defer expiry.Wait()
	expiry.Go(func() { s.liveWriters.runExpiry(ctx) })
	// Every sweep since watchStart has found a lock whose start_ts is at most watchedTS.
	var watchedTS protocol.Timestamp
	var watchStart time.Time
	// currentTS was requested at currentTime.
	var currentTS protocol.Timestamp
	var currentTime time.Time
	for s.awaitSweep(ctx) {
		oldestTS := s.rows.FindOldestLock()
		if oldestTS == 0 || oldestTS > watchedTS {
			watchedTS, watchStart = oldestTS, time.Now()
		}
		// While slow commits overlap, each is the oldest only briefly, so the age by the oracle's time counts too.
		age := time.Since(currentTime)
		isOldByOracle := currentTS == 0 || oldestTS.Add(timeouts.MinSweptLockAge) <= currentTS.Add(age)
		if oldestTS == 0 || !isOldByOracle && time.Since(watchStart) < timeouts.MinSweptLockAge {
			continue
		}
		// In an overload all stores have old locks of live writers. They ask the oracle again only when one is due.
		if age < timeouts.LockTTL && len(s.listSweptHolders(currentTS.Add(age))) == 0 {
			continue
		}
		requestTime := time.Now()
		issuedTS, err := s.meta.GetTimestamp(ctx)
		if err == nil {
			currentTS, currentTime = issuedTS, requestTime
			err = s.resolveHolders(ctx, s.listSweptHolders(currentTS), currentTS, s.runResolverCommands)
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Debug("cannot resolve all expired locks", "error", err)
		}
	}
}

// RequestLockResolution starts a sweep at once if the region has locks: its leadership may end before the next regular one.
func (s *Store) RequestLockResolution(regionID protocol.RegionID) {
	if s.rows.IsLocked(regionID) {
		s.resolutionRequests.Notify()
	}
}

// awaitSweep returns false if ctx ends before the next sweep is due.
func (s *Store) awaitSweep(ctx context.Context) bool {
	intervalCtx, cancel := context.WithTimeout(ctx, timeouts.LockResolverInterval)
	defer cancel()
	s.resolutionRequests.Wait(intervalCtx)
	return ctx.Err() == nil
}

// listSweptHolders returns the holders of expired locks, except those of live writers whose primary key is
// on another store. The primary's own store always checks, so the primary lock's expiry stays authoritative.
func (s *Store) listSweptHolders(currentTS protocol.Timestamp) []mvcc.LockHolder {
	return slices.DeleteFunc(s.rows.ListExpiredHolders(currentTS, s.isLeader), func(holder mvcc.LockHolder) bool {
		if !s.liveWriters.contains(holder.StartTS) {
			return false
		}
		primary := s.host.FindReplica(holder.PrimaryKey)
		return primary == nil || !primary.Status().IsLeader
	})
}

// resolveHolders has the primaries' regions decide the holders' transactions, as outcome.Finder.Decide
// describes, and resolves the locks of the decided ones. It continues after an error.
func (s *Store) resolveHolders(
	ctx context.Context, holders []mvcc.LockHolder, currentTS protocol.Timestamp, runCommands func(context.Context, ...*protocol.RegionCommand) error,
) (err error) {
	for len(holders) > 0 {
		batch := holders[:min(len(holders), maxResolutionBatchSize)]
		holders = holders[len(batch):]
		var transactions mvcc.TransactionSet
		for _, holder := range batch {
			transactions.Add(holder.Transaction)
		}
		s.metrics.resolverDecisions.Add(float64(len(transactions.List)))
		decideCtx, cancel := context.WithTimeout(ctx, timeouts.DecideTimeout)
		outcomes, decideErr := s.outcomes.Decide(decideCtx, transactions.List, currentTS)
		cancel()
		if unavailable, isUnavailable := errors.AsType[*routing.UnavailableError](decideErr); isUnavailable {
			holders = slices.DeleteFunc(holders, func(holder mvcc.LockHolder) bool { return unavailable.Span.ContainsKey(holder.PrimaryKey) })
		}

		// A transaction below the safe point without a record is rolled back too: its record is deleted
		// only after all its locks are resolved, so if it had committed, this lock is a late duplicate.
		resolutions := map[protocol.RegionID][]*protocol.Resolution{}
		for _, holder := range batch {
			if outcome := outcomes[transactions.GetIndex(holder.StartTS)]; outcome.Status != mvcc.StatusPending {
				resolutions[holder.RegionID] = append(resolutions[holder.RegionID], outcome.NewResolution(holder.StartTS))
				if outcome.HasCommit() {
					s.metrics.sweptCommits.Inc()
				} else {
					s.metrics.sweptRollbacks.Inc()
				}
			}
		}
		var commands []*protocol.RegionCommand
		for regionID, list := range resolutions {
			region := &protocol.RegionDescriptor{RegionId: uint64(regionID)}
			if replica := s.host.GetReplica(regionID); replica != nil {
				region = replica.Region()
			}
			commands = append(commands, newRegionCommand(region, command.NewResolve(list...)))
		}
		err = errors.Join(err, decideErr, runCommands(ctx, commands...))
	}
	return err
}

// runResolverCommands leaves the rest of a large resolution to the next sweep.
func (s *Store) runResolverCommands(ctx context.Context, commands ...*protocol.RegionCommand) error {
	ctx, cancel := context.WithTimeout(ctx, lockResolutionTimeout)
	defer cancel()
	return s.runOwnCommands(ctx, commands...)
}
