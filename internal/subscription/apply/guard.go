package apply

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
	"tessel/internal/timeutil"
)

const (
	// A check begins at least minCheckInterval, and checkIntervalFactor times the fastest digest query, after the previous one.
	minCheckInterval, checkIntervalFactor = 20 * time.Millisecond, 5
	// visibilityTimeout bounds the wait for a decoded transaction to become visible. It may wait for this subscription as a synchronous standby.
	visibilityTimeout = time.Second
)

// guard compares the publisher's catalog with the states of the subscribed tables. The applier asks it after it has received a
// transaction and before it applies that. So nothing commits that follows a change which the stream omits.
type guard struct {
	*worker
	source  *subscription.Source
	current *catalog.Subscription
	states  catalog.SourceTables

	// checkTime is the start of the last check. It has seen every transaction that was received earlier.
	checkTime, nextCheckTime time.Time
	minDigestDuration        time.Duration
	// The last comparison was of listing, whose tables have the OIDs oids, with snapshot. The catalog had digest before that listing.
	digest   string
	listing  *subscription.Listing
	oids     []uint32
	snapshot *catalog.Snapshot
	// keyMatcher is that of listing and states.
	keyMatcher *subscription.KeyMatcher
	// comparisons has, by OID, the tables with unverified leaves.
	comparisons map[uint32]*rowComparison
	// rewriteWarning is empty unless one of states has IsRewritePending.
	rewriteWarning string
	// copyEndLSN, unless 0, is the LSN from which all tables are at the same position, and can be read.
	copyEndLSN pglogrepl.LSN
	// Both are nil until the stream starts. waitForBatches precedes a comparison, which must see the rows of the running batches.
	waitForBatches     func() error
	hasOpenTransaction func() bool
}

// newGuard returns a guard without its source.
func (w *worker) newGuard(ctx context.Context, current *catalog.Subscription) (*guard, error) {
	states, err := w.Catalog.ReadSourceTables(ctx, current.ID)
	g := &guard{worker: w, current: current, states: states, minDigestDuration: silenceTimeout, oids: slices.Sorted(maps.Keys(states))}
	if endLSN := getCopyEndLSN(current); uint64(endLSN) > current.Status.AppliedLSN {
		g.copyEndLSN = endLSN
	} else if err == nil {
		err = w.releaseCopiedTables(ctx, states)
	}
	return g, err
}

// waitUntilVisible returns once a snapshot of the source has the effects of transactions that it has decoded.
func (g *guard) waitUntilVisible(ctx context.Context, transactionIDs ...uint32) error {
	for deadline := time.Now().Add(visibilityTimeout); time.Now().Before(deadline) && ctx.Err() == nil; timeutil.Sleep(ctx, time.Millisecond) {
		var isRunning bool
		err := g.source.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE transactionid::text::oid = ANY($1::oid[]) AND mode = 'ExclusiveLock' AND granted)",
			transactionIDs).Scan(&isRunning)
		if err != nil || !isRunning {
			return err
		}
	}
	return ctx.Err()
}

// checkWhenDue limits the share of the source's time that the checks take.
func (g *guard) checkWhenDue(ctx context.Context) error {
	if !timeutil.Sleep(ctx, time.Until(g.nextCheckTime)) {
		return ctx.Err()
	}
	return g.check(ctx)
}

// check fails if the stream lacks a change of the published rows.
func (g *guard) check(ctx context.Context) error {
	startTime := time.Now()
	digestCtx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	digest, err := g.source.ReadCatalogDigest(digestCtx, g.oids)
	if err != nil {
		return fmt.Errorf("reading the publisher's catalog: %w", err)
	}
	g.minDigestDuration = min(g.minDigestDuration, time.Since(startTime))
	g.checkTime, g.nextCheckTime = startTime, startTime.Add(max(minCheckInterval, checkIntervalFactor*g.minDigestDuration))
	snapshot, err := g.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil || digest == g.digest && snapshot == g.snapshot {
		return err
	}
	if digest != g.digest {
		if g.listing, err = g.source.ListTables(ctx, g.current.Publications); err != nil {
			return err
		}
		g.lastListing, g.oids = g.listing, g.oids[:0]
		for _, table := range g.listing.Tables {
			g.oids = append(g.oids, table.OID)
		}
	}
	g.digest, g.snapshot = digest, snapshot
	return g.compareTables(ctx)
}

func (g *guard) compareTables(ctx context.Context) error {
	if g.waitForBatches != nil {
		if err := g.waitForBatches(); err != nil {
			return err
		}
	}
	replica, err := g.newReplica(ctx)
	if err != nil {
		return err
	}
	defer replica.Close()
	comparison := &subscription.Comparison{Source: g.source, Listing: g.listing, Snapshot: g.snapshot, HasRow: replica.HasRow}
	states := catalog.SourceTables{}
	g.rewriteWarning = ""
	for _, table := range g.current.Tables {
		state, isKnown := g.states[table.SourceOID]
		published := g.listing.FindTable(table.SourceOID)
		switch {
		case table.HasLeft:
			continue
		case published == nil && g.snapshot.Lookup(table.Schema, table.Name) != nil:
			return g.recordDeparture(ctx, table)
		case published == nil && !isKnown:
			continue
		case !isKnown:
			state = comparison.AdoptTable(published)
		case published != nil:
			verdict, err := comparison.CompareTable(ctx, state, published)
			if err != nil {
				return err
			} else if state = verdict.State; verdict.Gap != nil {
				return verdict.Gap
			}
			g.rewriteWarning = cmp.Or(g.rewriteWarning, verdict.Warning)
		}
		states[table.SourceOID] = state
	}
	for i := range g.listing.Tables {
		// A new table without rows stops the subscription only with its first change.
		published := &g.listing.Tables[i]
		if _, isSubscribed := states[published.OID]; isSubscribed {
			continue
		} else if pageCount, err := g.source.CountPages(ctx, published.State.Leaves); err != nil {
			return err
		} else if pageCount > 0 {
			return newAddedTableError(published.FormatName())
		}
	}
	return g.adoptStates(ctx, states)
}

// recordDeparture returns the error for a table that is not published. An unlogged one would return with its previous memberships.
func (g *guard) recordDeparture(ctx context.Context, table catalog.SubscribedTable) error {
	states, state := maps.Clone(g.states), g.states[table.SourceOID]
	state.Memberships = nil
	states[table.SourceOID] = state
	return cmp.Or(g.storeStates(ctx, states), error(sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s is no longer published",
		pgx.Identifier{table.Schema, table.Name}.Sanitize()).WithHint(refreshHint)))
}

func newAddedTableError(quotedName string) error {
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has added table %s to a publication", quotedName).WithHint(refreshHint)
}

func (g *guard) storeStates(ctx context.Context, states catalog.SourceTables) error {
	if reflect.DeepEqual(states, g.states) {
		return nil
	}
	_, err := g.updateRecord(ctx, 0, func(stored *catalog.Subscription) { stored.NewSourceTables = states })
	g.states = states
	return err
}

// checkPartition fails if a change at commitLSN of root is that of a partition that it no longer has.
func (g *guard) checkPartition(root, partition *pglogrepl.RelationMessage, commitLSN pglogrepl.LSN) error {
	state, isKnown := g.states[root.RelationID]
	if !isKnown || uint64(commitLSN) < state.AcceptedLSN || slices.ContainsFunc(state.Leaves, func(leaf catalog.SourceLeaf) bool { return leaf.OID == partition.RelationID }) {
		return nil
	}
	return subscription.NewGapError(formatRelationName(root), "detached or dropped its partition "+formatRelationName(partition))
}

func formatRelationName(relation *pglogrepl.RelationMessage) string {
	return pgx.Identifier{relation.Namespace, relation.RelationName}.Sanitize()
}
