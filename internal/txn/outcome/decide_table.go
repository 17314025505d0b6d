package outcome

import (
	"context"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// A batch has locks on hundreds of stores. When they expire, each store asks its owner to decide the batch, and each attempt is a write
// in the region of the primary key, which may be the reason for the delay. So the stores of an owner share their attempts.

// attemptRetention is how long the result of an attempt also answers later requests. A store repeats a request whose outcome is pending.
const attemptRetention = timeouts.LockResolverInterval / 2

// decideFunc is Finder.Decide.
type decideFunc func(ctx context.Context, transactions []mvcc.Transaction, currentTS protocol.Timestamp) ([]mvcc.Outcome, error)

// decideTable has an owner's recent attempts to decide transactions. It is safe for concurrent use, and the zero value is ready.
type decideTable struct {
	// entries maps a start_ts to its decideEntry.
	entries sync.Map
}

// decideAttempt is one call of a decideFunc. done is closed once outcomes is set.
type decideAttempt struct {
	done     chan struct{}
	outcomes []mvcc.Outcome
}

type decideEntry struct {
	attempt *decideAttempt
	index   int
}

// decideShared calls decide for those of transactions that have no recent attempt. The outcomes that it cannot learn before ctx ends are pending.
func (t *decideTable) decideShared(ctx context.Context, transactions []mvcc.Transaction, currentTS protocol.Timestamp, decide decideFunc) []mvcc.Outcome {
	attempt, entries := &decideAttempt{done: make(chan struct{})}, make([]decideEntry, len(transactions))
	var attempted []mvcc.Transaction
	for i, transaction := range transactions {
		entry, isShared := t.entries.LoadOrStore(transaction.StartTS, decideEntry{attempt, len(attempted)})
		if entries[i] = entry.(decideEntry); !isShared {
			attempted = append(attempted, transaction)
		}
	}
	if len(attempted) > 0 {
		attempt.outcomes, _ = decide(ctx, attempted, currentTS)
		close(attempt.done)
		time.AfterFunc(attemptRetention, func() {
			for _, transaction := range attempted {
				t.entries.Delete(transaction.StartTS)
			}
		})
	}
	outcomes := make([]mvcc.Outcome, len(transactions))
	for i, entry := range entries {
		outcomes[i] = entry.awaitOutcome(ctx)
	}
	return outcomes
}

// awaitOutcome returns the result of a finished attempt even if ctx has ended.
func (e decideEntry) awaitOutcome(ctx context.Context) mvcc.Outcome {
	select {
	case <-e.attempt.done:
	case <-ctx.Done():
	}
	select {
	case <-e.attempt.done:
		return e.attempt.outcomes[e.index]
	default:
		return mvcc.Outcome{Status: mvcc.StatusPending}
	}
}
