package catalog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"reflect"
	"slices"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// PostgreSQL locks a table from its change to the commit. Here a writer of that table may commit in between, and the
// migration then commits only if the result is that of one of two orders:
//
//   - The writer first. That holds if the queries that the lock would cover have missed no write, in any table.
//   - The migration first. That holds if those queries have all read one state, and the writer would have done the same after
//     the commit: the table only gains columns, which get the same values either way, and its older columns keep their data.
//
// If the migration replaces the table's data, its queries before the change count too, because they may have computed the new data.

var errTableWritten = newConflict("A concurrent transaction has written a table that this one changes, and rows that it has read.")

// untilCommit ends an interval at the table lock of the commit.
const untilCommit protocol.Timestamp = math.MaxUint64

// TableRead has the timestamps at which a transaction has used the table with a key prefix. Each is 0 for none.
type TableRead struct {
	StorageID keys.TableID
	// ReadTS is that of the first statement of any kind.
	ReadTS protocol.Timestamp
	// QueryTS is that of the first query: a statement that depends on rows which it does not write.
	QueryTS protocol.Timestamp
	// IsExported is set once a statement may have passed its rows to another table. hasResult is set once one has returned rows.
	IsExported, hasResult bool
	// firstSelectTS and lastSelectTS are those of the queries with a result after the change of any table. See CountSelects.
	firstSelectTS, lastSelectTS protocol.Timestamp
	LockedRead
}

// LockedRead has the timestamps of the first query, the last query and the last statement after the change of any table. ROLLBACK TO restores it.
type LockedRead struct {
	FirstLockedQueryTS, LastLockedQueryTS, LastLockedTS protocol.Timestamp
}

// StatementUse describes how a statement has used a table. FollowsChange is set if the transaction had changed any table by then.
type StatementUse struct {
	ReadTS protocol.Timestamp
	// IsQuery is explained at TableRead.QueryTS. IsPlainSelect is set if the statement neither writes nor locks a row.
	IsQuery, IsPlainSelect, ReturnsRows, FollowsChange bool
}

// RecordStatement adds a statement.
func (r *TableRead) RecordStatement(use StatementUse) {
	if use.IsQuery {
		r.QueryTS = getEarlierTS(r.QueryTS, use.ReadTS)
	}
	r.hasResult = r.hasResult || use.ReturnsRows
	if !use.FollowsChange {
		return
	}
	r.LastLockedTS = max(r.LastLockedTS, use.ReadTS)
	if use.IsQuery && use.ReturnsRows {
		r.firstSelectTS, r.lastSelectTS = getEarlierTS(r.firstSelectTS, use.ReadTS), max(r.lastSelectTS, use.ReadTS)
	}
	if use.IsQuery && !use.IsPlainSelect {
		r.addLockedQueries(use.ReadTS, use.ReadTS)
	}
}

// CountSelects precedes a write that the client may have computed from the rows of earlier statements, which then count as queries.
func (r *TableRead) CountSelects() {
	r.IsExported = r.IsExported || r.hasResult
	r.addLockedQueries(r.firstSelectTS, r.lastSelectTS)
}

func (r *LockedRead) addLockedQueries(firstTS, lastTS protocol.Timestamp) {
	r.FirstLockedQueryTS, r.LastLockedQueryTS = getEarlierTS(r.FirstLockedQueryTS, firstTS), max(r.LastLockedQueryTS, lastTS)
}

// getEarlierTS ignores a timestamp of 0.
func getEarlierTS(a, b protocol.Timestamp) protocol.Timestamp { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Migration describes the statements of a transaction that has changed the catalog.
type Migration struct {
	Reads []TableRead
	// WrittenTables has the definitions under which it has written rows.
	WrittenTables []*Relation
	// HasVisibleWrite is set if it has written the older columns of a table after changing it, or after any change, has written an
	// existing table from the rows of a changed or new one.
	HasVisibleWrite bool
	// HasMissingValueAsDefault reports whether an INSERT that omits the column at ordinal always stores its MissingValue.
	HasMissingValueAsDefault func(table *schema.Table, ordinal int) bool
}

// writeInterval selects the commits in (afterTS, endTS] on a table, or with isWrittenOnly, on its rows that the migration writes.
type writeInterval struct {
	storageID      keys.TableID
	afterTS, endTS protocol.Timestamp
	isWrittenOnly  bool
}

// readCheck fails if a changed table has a commit in changed, and one of intervals has a commit too, or there are none.
type readCheck struct {
	changed   writeInterval
	intervals []writeInterval
	// alternative, if not empty, may pass in place of intervals. It takes the state of the changed table's first query as the common one.
	alternative       []writeInterval
	mayPrecedeWriters bool
}

// ReadChecks has the conditions for the commit of a Migration.
type ReadChecks struct {
	// AssumesWriter checks the other tables even if a changed one has no commit, because a writer that has matched none of its rows
	// leaves no version there. It requires that the migration can be rerun: that holds the lock, which stops such a writer too.
	AssumesWriter bool
	checks        []readCheck
}

// PlanReadChecks returns the conditions under which migration may commit the uncommitted changes of s.
func (s *Snapshot) PlanReadChecks(migration Migration) (planned ReadChecks) {
	changedTables := s.ListChangedTables()
	for _, previous := range changedTables {
		next := s.byID[previous.ID]
		check := readCheck{changed: writeInterval{storageID: previous.Table.ID, endTS: untilCommit}}
		isReplaced := !keepsData(previous, next)
		index := slices.IndexFunc(migration.Reads, func(read TableRead) bool { return read.StorageID == previous.Table.ID })
		if isReplaced && index >= 0 {
			planned.checks = append(planned.checks, readCheck{changed: writeInterval{previous.Table.ID, migration.Reads[index].ReadTS, untilCommit, false}})
		}
		if len(migration.WrittenTables) == 0 {
			continue // No row depends on a query.
		}
		reads := migration.Reads
		if isReplaced && next != nil && next.Table.ID == previous.Table.ID && next.Name == previous.Name && !migration.hasWrittenRelation(previous.ID) {
			// Only the table's columns change. Queries that have affected no table do not count, nor those
			// that have affected only their own, if that is changed too and so has its own check.
			reads = slices.DeleteFunc(slices.Clone(reads), func(read TableRead) bool {
				isChanged := slices.ContainsFunc(changedTables, func(table *Relation) bool { return table.Table.ID == read.StorageID })
				return !read.IsExported && (isChanged || !migration.hasWritten(s.base, read.StorageID))
			})
		}
		getQueryTS := func(read TableRead) protocol.Timestamp {
			if isReplaced {
				return read.QueryTS
			}
			return read.FirstLockedQueryTS
		}
		for _, read := range reads {
			check.changed.afterTS = getEarlierTS(check.changed.afterTS, getQueryTS(read))
		}
		if check.changed.afterTS == 0 {
			continue
		}
		check.mayPrecedeWriters = !isReplaced && migration.isInvisibleToWriters(previous, next)
		// listIntervals has the conditions for writers up to stateTS to come first, and with mayPrecedeWriters, for later ones to follow.
		listIntervals := func(stateTS protocol.Timestamp) (intervals []writeInterval) {
			for _, read := range reads {
				queryTS := getQueryTS(read)
				if queryTS != 0 && (!check.mayPrecedeWriters || migration.hasWritten(s.base, read.StorageID)) {
					intervals = append(intervals, writeInterval{read.StorageID, queryTS, untilCommit, false})
				}
				if queryTS != 0 && check.mayPrecedeWriters {
					intervals = append(intervals, writeInterval{read.StorageID, min(queryTS, stateTS), max(read.LastLockedQueryTS, stateTS), false})
				}
				intervals = append(intervals, writeInterval{read.StorageID, stateTS, read.LastLockedTS, true})
			}
			return slices.DeleteFunc(intervals, func(interval writeInterval) bool { return interval.endTS <= interval.afterTS })
		}
		check.intervals = listIntervals(check.changed.afterTS)
		if check.mayPrecedeWriters && index >= 0 && migration.Reads[index].FirstLockedQueryTS > check.changed.afterTS {
			check.alternative = listIntervals(migration.Reads[index].FirstLockedQueryTS)
		}
		if len(check.intervals) > 0 {
			planned.checks = append(planned.checks, check)
		}
	}
	return planned
}

// isInvisibleToWriters reports whether a write under previous has the same effect as one that follows m. It requires keepsData.
func (m Migration) isInvisibleToWriters(previous, next *Relation) bool {
	for ordinal := len(previous.Table.Columns); ordinal < len(next.Table.Columns); ordinal++ {
		if !m.HasMissingValueAsDefault(next.Table, ordinal) {
			return false
		}
	}
	return !m.HasVisibleWrite && !slices.ContainsFunc(m.WrittenTables, previous.hasSameDefinition)
}

// hasWritten reports whether m has written the table with storageID under its definition in committed.
func (m Migration) hasWritten(committed *Snapshot, storageID keys.TableID) bool {
	return slices.ContainsFunc(m.WrittenTables, func(table *Relation) bool {
		return table.Table.ID == storageID && committed.HasDefinitions([]*Relation{table})
	})
}

func (m Migration) hasWrittenRelation(id keys.TableID) bool {
	return slices.ContainsFunc(m.WrittenTables, func(table *Relation) bool { return table.ID == id })
}

func (r *Relation) hasSameDefinition(other *Relation) bool { return r.encoded == other.encoded }

// NeedsLockFirst reports whether the build of the tables with builtIDs must hold lock on the changed tables from its start. That is so if the
// migration replaces a table that it has used, if any write of each built table would fail the commit, and in the rerun after a failed check.
func (r ReadChecks) NeedsLockFirst(lock *TableLock, builtIDs []keys.TableID) bool {
	for _, check := range r.checks {
		if len(lock.storageIDs) > 0 || len(check.intervals) == 0 {
			return true
		}
		if slices.ContainsFunc(check.intervals, func(interval writeInterval) bool {
			return interval.storageID == check.changed.storageID && interval.endTS == untilCommit
		}) {
			builtIDs = slices.DeleteFunc(slices.Clone(builtIDs), func(id keys.TableID) bool { return id == check.changed.storageID })
		}
	}
	return len(builtIDs) == 0
}

// CheckReads fails unless planned holds for transaction. lock must cover the changed tables.
func (c *Catalog) CheckReads(ctx context.Context, transaction *txn.Transaction, lock *TableLock, planned ReadChecks) error {
	return c.checkReadsUntil(ctx, transaction, lock.drainedTS, planned, func(changed writeInterval) (bool, error) {
		return c.transactions.HasWriteBetween(ctx, keys.TableSpan(changed.storageID), changed.afterTS, changed.endTS)
	})
}

// CheckReadsUnlocked is CheckReads for the commits up to the current snapshot of transaction. It needs no lock.
func (c *Catalog) CheckReadsUnlocked(ctx context.Context, transaction *txn.Transaction, planned ReadChecks) error {
	return c.checkReadsUntil(ctx, transaction, transaction.GetStatementTS(), planned, func(changed writeInterval) (bool, error) {
		if err := c.checkKeysUnwritten(ctx, changed, func(keys.Span) bool { return true }); !errors.Is(err, errTableWritten) {
			return false, err
		}
		return true, nil
	})
}

// checkReadsUntil applies planned to the commits up to endTS. hasCommit examines the interval of a changed table.
func (c *Catalog) checkReadsUntil(
	ctx context.Context, transaction *txn.Transaction, endTS protocol.Timestamp, planned ReadChecks, hasCommit func(writeInterval) (bool, error),
) error {
	passedIntervals := map[writeInterval]bool{}
	for _, check := range planned.checks {
		if check.changed.endTS = endTS; check.changed.afterTS >= endTS {
			continue
		}
		isWritten, err := hasCommit(check.changed)
		switch {
		case err != nil:
			return err
		case isWritten && len(check.intervals) == 0:
			return errTableWritten
		}
		checkIntervals := func(intervals []writeInterval) error {
			for _, interval := range intervals {
				if !isWritten && (!planned.AssumesWriter || check.mayPrecedeWriters || interval.storageID == check.changed.storageID) {
					continue
				}
				if interval.endTS = min(interval.endTS, endTS); interval.afterTS < interval.endTS && !passedIntervals[interval] {
					if err := c.checkUnwritten(ctx, transaction, interval); err != nil {
						return err
					}
					passedIntervals[interval] = true
				}
			}
			return nil
		}
		if err = checkIntervals(check.intervals); errors.Is(err, errTableWritten) && len(check.alternative) > 0 {
			err = checkIntervals(check.alternative)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkUnwritten fails if interval has a commit on a key that transaction has read or, with isWrittenOnly, written. Its table need not be locked.
func (c *Catalog) checkUnwritten(ctx context.Context, transaction *txn.Transaction, interval writeInterval) error {
	isSelected := transaction.HasWriteIn
	if !interval.isWrittenOnly {
		isSelected = func(keys.Span) bool { return true }
	}
	return c.checkKeysUnwritten(ctx, interval, isSelected)
}

// checkKeysUnwritten fails if interval has a commit on a span of keys for which isSelected is true.
func (c *Catalog) checkKeysUnwritten(ctx context.Context, interval writeInterval, isSelected func(keys.Span) bool) error {
	err := c.transactions.VisitChangedKeys(ctx, keys.TableSpan(interval.storageID), interval.afterTS, interval.endTS, func(changed keys.SpanSet) error {
		if slices.ContainsFunc(changed.Spans(), isSelected) {
			return errTableWritten
		}
		return nil
	})
	if clustererror.HasType[*txn.SnapshotTooOldError](err) {
		return errTableWritten
	}
	return err
}

// ReplacesDataOf reports whether the table r has other rows than previous, or another column under the name of one of its columns.
func (r *Relation) ReplacesDataOf(previous *Relation) bool {
	return r != previous && (r.Table.ID != previous.Table.ID || slices.ContainsFunc(previous.Table.Columns, func(column schema.Column) bool {
		ordinal, isFound := r.Table.FindColumn(column.Name)
		return isFound && !column.IsHidden && r.Table.Columns[ordinal].ID != column.ID
	}))
}

// keepsData reports whether next, which may be nil, has the name, the rows and the columns of previous.
func keepsData(previous, next *Relation) bool {
	return next != nil && next.Table.ID == previous.Table.ID && next.Name == previous.Name &&
		len(next.Table.Columns) >= len(previous.Table.Columns) &&
		slices.EqualFunc(previous.Table.Columns, next.Table.Columns[:len(previous.Table.Columns)],
			func(a, b schema.Column) bool { return reflect.DeepEqual(a, b) })
}
