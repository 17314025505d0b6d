package ddl

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
	"tessel/internal/types"
)

const (
	// A gateway looks for due changes about every maintenanceInterval, at random times, so that one usually precedes the others.
	maintenanceInterval = time.Second
	// maintenanceTimeout bounds one change. maintenanceRetryDelay follows one that has failed for another reason than a conflict.
	maintenanceTimeout, maintenanceRetryDelay = 5 * time.Minute, 10 * time.Second
)

// PartitionMaintainer carries out the partition policies, and prepares the regions of new partitions. Every gateway runs one. Each change is derived from the catalog of its own
// transaction, and all changes of the catalog conflict, so it happens once.
type PartitionMaintainer struct {
	Builder *Builder
	// NewExecutor returns an executor with the administrator's privileges.
	NewExecutor func(context.Context, *catalog.Editor) *Executor
	// IsConflict reports whether an error is due to another transaction.
	IsConflict func(error) bool
	Logger     *slog.Logger

	failures map[policyChange]policyFailure
	// expiryTime is the time by which partitions expire, as a timestamptz. clockGaps has all gaps of the database's clock before it.
	expiryTime int64
	clockGaps  []tablepartition.TimeRange
}

// policyFailure describes the last attempt of a change, which has failed.
type policyFailure struct {
	retryTime time.Time
	// hasDependents is set if another object, such as a view, prevents the drop. That can last, so newer partitions do not wait for it.
	hasDependents bool
}

// policyChange is the drop of a partition, or the creation of one. Each may fail by itself, as for rows in the default partition.
type policyChange struct {
	parentID keys.TableID
	// expiredID is the partition to drop, or 0 for the creation of missing.
	expiredID keys.TableID
	missing   tablepartition.MissingRange
}

// Run returns when ctx ends.
func (m *PartitionMaintainer) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { m.prepareSuccessors(ctx) })
	for timeutil.Sleep(ctx, maintenanceInterval/2+rand.N(maintenanceInterval)) {
		snapshot, err := m.Builder.Catalog.GetCurrentSnapshot(ctx)
		if err != nil {
			continue
		}
		if err := m.updateExpiryClock(ctx, snapshot); err != nil {
			continue
		}
		previous := m.failures
		m.failures = map[policyChange]policyFailure{}
		for _, change := range m.listDueChanges(snapshot, m.getTime()) {
			if time.Now().Before(previous[change].retryTime) {
				m.failures[change] = previous[change]
			} else if err := m.runChange(ctx, change); err != nil && ctx.Err() == nil && !m.IsConflict(err) {
				m.failures[change] = policyFailure{time.Now().Add(maintenanceRetryDelay), sqlerror.GetCode(err) == sqlerror.DependentObjectsStillExist}
				m.Logger.Warn("a partition policy failed and will be repeated", "table", snapshot.LookupID(cmp.Or(change.expiredID, change.parentID)).FormatName(), "error", err)
			}
		}
	}
}

// getTime estimates the database's clock, as a timestamptz.
func (m *PartitionMaintainer) getTime() int64 {
	return types.TimestampFromTime(m.Builder.Meta.ConvertLocalTime(time.Now()))
}

// updateExpiryClock asks meta only if a drop may be due.
func (m *PartitionMaintainer) updateExpiryClock(ctx context.Context, snapshot *catalog.Snapshot) error {
	m.expiryTime = m.getTime()
	if !slices.ContainsFunc(m.listDueChanges(snapshot, m.getTime()), func(change policyChange) bool { return change.expiredID != 0 }) {
		return nil
	}
	clock, err := metaclient.Call(ctx, m.Builder.Meta, protocol.ListClockGaps, &protocol.MetaAck{})
	if err != nil {
		return err
	}
	convertTimestamp := func(ts uint64) int64 { return types.TimestampFromTime(protocol.Timestamp(ts).Time()) }
	m.expiryTime, m.clockGaps = convertTimestamp(clock.CurrentTs), nil
	for _, gap := range clock.Gaps {
		m.clockGaps = append(m.clockGaps, tablepartition.TimeRange{Start: convertTimestamp(gap.StartTs), End: convertTimestamp(gap.EndTs)})
	}
	return nil
}

// listDueChanges puts the creations first, because writers need them, and the oldest drop next. now is the database's time.
func (m *PartitionMaintainer) listDueChanges(snapshot *catalog.Snapshot, now int64) []policyChange {
	var creations, drops []policyChange
	for _, table := range snapshot.ListPartitioned() {
		if table.Table.PartitionKey.Policy == nil {
			continue
		}
		for _, missing := range table.ListMissingRanges(now) {
			creations = append(creations, policyChange{parentID: table.Parent.ID, missing: missing})
		}
		// A drop must also be due by this gateway's wall clock, so that one wrong clock deletes nothing.
		expiredCount := min(table.CountExpired(m.expiryTime, m.clockGaps), table.CountExpired(types.TimestampFromTime(time.Now()), nil))
		for _, expired := range table.Partitions[:expiredCount] {
			drops = append(drops, policyChange{parentID: table.Parent.ID, expiredID: expired.ID})
		}
	}
	return append(creations, drops...)
}

// canRun reports whether change is among dueChanges, and is not a drop that must wait for that of an older partition.
func (m *PartitionMaintainer) canRun(change policyChange, dueChanges []policyChange) bool {
	index := slices.Index(dueChanges, change)
	return index >= 0 && !slices.ContainsFunc(dueChanges[:index], func(earlier policyChange) bool {
		return earlier.expiredID != 0 && earlier.parentID == change.parentID && !m.failures[earlier].hasDependents
	})
}

// runChange does nothing unless canRun holds in its transaction. So no snapshot has a gap between a table's partitions.
func (m *PartitionMaintainer) runChange(ctx context.Context, change policyChange) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	var executor *Executor
	return m.Builder.TableLocks.RunLockedChange(ctx, func(editor *catalog.Editor) error {
		executor = m.NewExecutor(ctx, editor)
		switch {
		case !m.canRun(change, m.listDueChanges(editor.Snapshot(), editor.GetTime())):
			return nil
		case change.expiredID != 0:
			executor.ignoresLiterals = true
			return executor.DropRelations(ctx, []*catalog.Relation{editor.Snapshot().LookupID(change.expiredID)}, false)
		default:
			editor.LimitPolicyGrowth()
			return executor.createPolicyPartition(ctx, editor.Snapshot().LookupID(change.parentID), change.missing)
		}
	}, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
		return m.Builder.ValidateBounds(ctx, transaction, snapshot, executor.BoundChecks)
	})
}
