package history

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"tessel/internal/timeutil"
)

const (
	// LockTimeout is the promised lifetime of a crashed writer's locks, once their regions have leaders.
	LockTimeout      = 5 * time.Second
	lockPollInterval = 100 * time.Millisecond
	// maxLockListingGap is the time between two lists of locks that suggests a region without a leader.
	maxLockListingGap = time.Second
)

// lockTracker measures how long transactions hold locks while every region answers.
type lockTracker struct {
	// firstTimes maps the start_ts of each transaction in the last list to the time since which it was listed without a gap.
	firstTimes   map[int64]time.Time
	lastListTime time.Time
}

// update takes a list of start timestamps that was requested at listTime, and returns a violation if one was listed for longer than bound.
func (t *lockTracker) update(startTimestamps []int64, listTime time.Time, bound time.Duration) (err error) {
	previous := t.firstTimes
	if listTime.Sub(t.lastListTime) > maxLockListingGap {
		previous = nil
	}
	t.firstTimes, t.lastListTime = map[int64]time.Time{}, listTime
	for _, startTS := range startTimestamps {
		firstTime, isKnown := previous[startTS]
		if !isKnown {
			firstTime = listTime
		}
		if t.firstTimes[startTS] = firstTime; listTime.Sub(firstTime) > bound {
			err = newViolation(ExpiredLock, "the transaction with start_ts %d has held locks for %s, above the bound of %s", startTS, listTime.Sub(firstTime), bound)
		}
	}
	return err
}

func (s *session) pollLocks(ctx context.Context, tracker *lockTracker, bound time.Duration) error {
	return s.retry(ctx, func(ctx context.Context) error {
		listTime := time.Now()
		rows, _ := s.conn.Query(ctx, "SELECT DISTINCT start_ts FROM tessel.locks WHERE mode = 'commit' OR is_abandoned") // CollectRows returns the error.
		startTimestamps, err := pgx.CollectRows(rows, pgx.RowTo[int64])
		if err != nil {
			return fmt.Errorf("list the locks: %w", err)
		}
		return tracker.update(startTimestamps, listTime, bound)
	})
}

// monitorLocks checks the locks under load, where a live writer may hold them until its client gives up.
func (s *session) monitorLocks() {
	defer s.close()
	var tracker lockTracker
	for timeutil.Sleep(s.loadCtx, maxLockListingGap/2) {
		if s.pollLocks(s.loadCtx, &tracker, 2*s.options.StatementTimeout+LockTimeout) != nil {
			return
		}
	}
}

// WaitForNoLocks suspends all clients, so that no reader or writer meets a lock, and returns how
// long it took until no lock was left. A lock that stays for more than LockTimeout is a violation.
func (w *Workload) WaitForNoLocks(ctx context.Context) (time.Duration, error) {
	w.suspensionCount.Add(1)
	defer w.suspensionCount.Add(-1)
	observer := w.newSession()
	defer observer.close()
	var tracker lockTracker
	for startTime := time.Now(); ; timeutil.Sleep(ctx, lockPollInterval) {
		if err := observer.pollLocks(ctx, &tracker, LockTimeout); err != nil || len(tracker.firstTimes) == 0 {
			return time.Since(startTime), err
		}
	}
}
