package apply

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/subscription"
)

const (
	// maxMismatchCount is the number of mismatches that stops a subscription. A standby does not tell exactly which transactions a snapshot has.
	maxMismatchCount = 3
	// asynchronousFlushDelay exceeds three times the default wal_writer_delay, for which a commit may be visible without being flushed.
	asynchronousFlushDelay = time.Second
	// recentTransactionCount is the number of applied transactions that may still be invisible, each in a connection of its own.
	recentTransactionCount = 1024
)

// rowComparison verifies the leaves of a table whose files were replaced. It reads a digest of their rows at a snapshot of the source,
// lets the stream reach that snapshot, and compares the rows here. The snapshot of a temporary slot would have an exact LSN,
// but waits for all running transactions, which may in turn wait for this subscription as their synchronous standby.
type rowComparison struct {
	queries subscription.DigestQueries
	leaves  []catalog.SourceLeaf
	// digest is nil between attempts.
	digest *subscription.RowDigest
	// isUnequal is set once the rows here have differed from digest. That counts unless a transaction of its snapshot follows.
	isUnequal     bool
	mismatchCount int
	// retryTime follows an attempt that has not counted by retryDelay.
	retryTime  time.Time
	retryDelay time.Duration
}

// planComparisons keeps each comparison whose files and queries have not changed.
func (g *guard) planComparisons(comparison *subscription.Comparison) {
	planned := map[uint32]*rowComparison{}
	for oid, state := range g.states {
		published := g.listing.FindTable(oid)
		if published == nil || !state.IsUnverified() || state.IsRewritePending {
			continue
		} else if queries, isNeeded := comparison.PlanDigests(state, published); !isNeeded {
			continue
		} else if planned[oid] = g.comparisons[oid]; planned[oid] == nil || planned[oid].queries != queries || !slices.Equal(planned[oid].leaves, state.Leaves) {
			planned[oid] = &rowComparison{queries: queries, leaves: state.Leaves}
		}
	}
	g.comparisons = planned
}

// errTransactionOpen ends an epoch whose open transaction could block a change of the catalog. The next epoch begins with that change.
var errTransactionOpen = errors.New("the unreadable tables have changed in the middle of a transaction")

// updateUnreadableTables keeps clients from reading the tables that may lack an omitted change. It precedes the commit of any later one.
func (g *guard) updateUnreadableTables(ctx context.Context) error {
	snapshot, err := g.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	storedIDs := snapshot.ListIncompleteCopies(g.current.ID)
	var tableIDs []keys.TableID
	if g.copyEndLSN != 0 {
		tableIDs = slices.Clone(storedIDs)
	}
	for oid, state := range g.states {
		if g.comparisons[oid] != nil || state.IsRewritePending && g.listing.FindTable(oid) != nil {
			tableIDs = append(tableIDs, state.LocalID)
		}
	}
	if slices.Sort(tableIDs); slices.Equal(slices.Compact(slices.Clone(tableIDs)), storedIDs) {
		return nil
	} else if g.hasOpenTransaction != nil && g.hasOpenTransaction() {
		return errTransactionOpen
	}
	return g.Catalog.CommitIncompleteCopies(ctx, g.claim, tableIDs)
}

// releaseCopiedTables lets clients read the tables whose copy the stream has reached, unless they are unverified. It needs no connection to the source.
func (w *worker) releaseCopiedTables(ctx context.Context, states catalog.SourceTables) error {
	var unverifiedIDs []keys.TableID
	for _, state := range states {
		if state.IsUnverified() || state.IsRewritePending {
			unverifiedIDs = append(unverifiedIDs, state.LocalID)
		}
	}
	return w.setIncompleteCopies(ctx, unverifiedIDs)
}

// markAttachedLeaves has each partition compared that the transaction of next writes and may have created. PostgreSQL truncates such a table
// without a new file, and the stream omits that.
func (g *guard) markAttachedLeaves(ctx context.Context, next *part) error {
	states, isChanged := maps.Clone(g.states), false
	for _, message := range next.messages {
		relation, isRelation := message.(*pglogrepl.RelationMessage)
		if !isRelation || !g.listing.IsAttachedBy(relation.RelationID, next.transactionID) {
			continue
		}
		for oid, state := range states {
			index := slices.IndexFunc(state.Leaves, func(leaf catalog.SourceLeaf) bool { return leaf.OID == relation.RelationID && !leaf.IsUnverified })
			if published := g.listing.FindTable(oid); index >= 0 && oid != relation.RelationID && published != nil && published.HasActions("t") {
				state.Leaves = slices.Clone(state.Leaves)
				state.Leaves[index].IsUnverified, states[oid], isChanged = true, state, true
			}
		}
	}
	if !isChanged {
		return nil
	}
	return g.adoptStates(ctx, states)
}

// adoptStates stores states, and starts the comparisons that they need.
func (g *guard) adoptStates(ctx context.Context, states catalog.SourceTables) error {
	if err := g.storeStates(ctx, states); err != nil {
		return err
	}
	g.keyMatcher = subscription.NewKeyMatcher(g.listing, states)
	g.planComparisons(&subscription.Comparison{Listing: g.listing, Snapshot: g.snapshot})
	return g.updateUnreadableTables(ctx)
}

// recordEqualRows ends the comparison of the table with the OID oid.
func (g *guard) recordEqualRows(ctx context.Context, oid uint32) error {
	states, state := maps.Clone(g.states), g.states[oid]
	state.Leaves, state.IsRemainderUnverified = slices.Clone(state.Leaves), false
	state.AllowsExtraRows, state.AllowsMissingRows, state.AllowsUpdatedRows = false, false, false
	if local := g.snapshot.LookupID(state.LocalID); local != nil {
		state.LocalConversionVersion = subscription.GetConversionVersion(local)
	}
	for i := range state.Leaves {
		state.Leaves[i].IsUnverified = false
	}
	states[oid] = state
	return g.adoptStates(ctx, states)
}

// advanceComparisons precedes the application of next.
func (a *applier) advanceComparisons(ctx context.Context, next *part) error {
	a.reportState()
	if !next.isFirst {
		return nil
	}
	for oid, comparison := range a.guard.comparisons {
		if err := a.advanceComparison(ctx, oid, comparison, next); err != nil {
			return err
		}
	}
	if next.commitLSN != 0 {
		a.recentIDs = append(a.recentIDs[max(len(a.recentIDs)+1-recentTransactionCount, 0):], next.transactionID)
	}
	a.reportState()
	return nil
}

func (a *applier) advanceComparison(ctx context.Context, oid uint32, c *rowComparison, next *part) (err error) {
	isTransaction := next.commitLSN != 0
	if c.digest == nil && time.Now().Before(c.retryTime) {
		return nil
	} else if c.digest == nil {
		if err := a.commitBatches(ctx); err != nil {
			return err
		} else if err := a.guard.waitUntilVisible(ctx, a.recentIDs...); err != nil {
			return err
		} else if c.digest, err = a.guard.source.ReadRowDigest(ctx, c.queries); err != nil {
			return err
		}
		c.isUnequal = false
	}
	flushed := c.digest.Flushed
	switch {
	case isTransaction && c.digest.IncludesTransaction(next.transactionID, next.commitLSN):
		// Transactions become visible in another order than that of the log.
		if c.isUnequal {
			c.postponeAttempt()
		}
	case c.isUnequal && !isTransaction && next.endTime.After(flushed.Time.Add(asynchronousFlushDelay)):
		if c.digest, c.mismatchCount = nil, c.mismatchCount+1; c.mismatchCount == maxMismatchCount {
			return subscription.NewGapError(c.queries.QuotedName, "replaced its rows without a message, as SET LOGGED, a rewrite, RENAME VALUE, a restored disk, or the TRUNCATE or attachment of a partition does")
		}
	case !c.isUnequal && (isTransaction || next.endLSN >= flushed.LSN || next.endTime.After(flushed.Time)):
		if isEqual, err := a.hasEqualRows(ctx, c); err != nil {
			return err
		} else if isEqual {
			return a.guard.recordEqualRows(ctx, oid)
		}
		if c.isUnequal = true; slices.ContainsFunc(a.recentIDs, func(id uint32) bool { return !c.digest.IncludesTransaction(id, 0) }) {
			c.postponeAttempt()
		}
	}
	return nil
}

// postponeAttempt discards a digest whose snapshot is no position of the log.
func (c *rowComparison) postponeAttempt() {
	c.retryDelay = retryBackoff.GetNextDelay(c.retryDelay)
	c.digest, c.retryTime = nil, time.Now().Add(c.retryDelay)
}

func (a *applier) hasEqualRows(ctx context.Context, c *rowComparison) (bool, error) {
	if err := a.commitBatches(ctx); err != nil {
		return false, err
	}
	replica, err := a.newReplica(ctx)
	if err != nil {
		return false, err
	}
	defer replica.Close()
	if _, err := replica.Run("SET TimeZone = 'UTC'", nil); err != nil {
		return false, err
	}
	return a.guard.source.MatchDigest(ctx, c.queries, c.digest, replica)
}
