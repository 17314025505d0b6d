package session

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const lockCommand = "SELECT FOR UPDATE"

// A locking SELECT with LIMIT reads the rows that it needs, and candidateFactor times more whenever
// too few remain. With SKIP LOCKED it starts with at least minSkippingCandidateCount, since other workers hold the first.
const (
	candidateFactor           = 4
	minSkippingCandidateCount = 256
)

var waitPolicies = map[pg.LockWaitPolicy]txn.WaitPolicy{pg.LockWaitPolicy_LockWaitSkip: txn.SkipLocked, pg.LockWaitPolicy_LockWaitError: txn.NoWait}

// runLockingSelect runs a SELECT that has locks, itself or in subqueries.
func (x *execution) runLockingSelect(planned *planner.Statement, statistics *exec.Statistics, emit func(*vector.Batch) error) error {
	buffer := &x.session.transaction.buffer
	savepoint := buffer.Transaction.Savepoint()
	isLockedFirst, err := x.lockPointFirst(planned)
	if err != nil {
		return err
	}
	reader, err := x.openReader(planned, x.freezeRows())
	if err != nil {
		return err
	}
	defer reader.close()
	if len(planned.Locks) == 0 {
		return reader.runQuery(planned, types.Null, statistics, emit)
	}
	reader.isCursorQuery = x.cursor != nil && x.sink == nil
	var rows [][]types.Datum
	var offset int
	if isLockedFirst {
		if err = reader.runQuery(planned, types.Null, statistics, x.collectRows(&rows)); len(rows) == 0 {
			buffer.RollbackTo(savepoint)
		}
	} else {
		rows, offset, err = reader.selectLocked(statistics)
	}
	if err == nil && reader.isCursorQuery {
		x.cursor.locked, err = reader.newCursorLocks(rows[:offset])
	}
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(rows[offset:], vector.BatchSize) {
		batch := vector.NewBatch(planned.Query.Types)
		for _, row := range chunk {
			batch.AppendRow(row)
		}
		if err := emit(batch); err != nil {
			return err
		}
	}
	return nil
}

// lockPointFirst tries to lock the row of a SELECT ... FOR UPDATE by primary key before the query runs, which then
// finds it among the transaction's writes and needs no read. That row may be newer than the snapshot, so the query must read no other.
func (x *execution) lockPointFirst(planned *planner.Statement) (isLocked bool, err error) {
	buffer := &x.session.transaction.buffer
	if !planned.IsPointLock() || planned.Locks[0].IsShared || x.pinned != nil || buffer.Transaction.IsRepeatableRead {
		return false, nil
	}
	table := x.getLockedFormat(planned.Locks[0])
	key, err := dml.EvaluateKey(table, planned.Locks[0].Key, &x.environment)
	if key == nil {
		return false, err
	} else if err := x.useOwners(table, key); err != nil {
		return false, err
	}
	mark := buffer.Transaction.MarkLocks()
	options := txn.LockOptions{Mode: protocol.RowLockExclusive, Policy: txn.SkipLocked, SnapshotTS: protocol.MaxTimestamp}
	rows, err := buffer.LockRows(x.ctx, []keys.Key{key}, options)
	if err != nil {
		return false, err
	}
	buffer.Transaction.ReleaseUnwrittenLocks(mark)
	return rows[0].Value != nil, nil
}

// selectLocked returns the rows of a SELECT with Locks, of which OFFSET omits the first offset.
// It locks the rows of the query in their order, and no more than it needs.
func (r *statementReader) selectLocked(statistics *exec.Statistics) (rows [][]types.Datum, offset int, err error) {
	offset, neededCount, err := r.evaluateLimit()
	if err != nil || neededCount == 0 {
		return nil, 0, err
	}
	candidateCount := neededCount
	if slices.ContainsFunc(r.planned.Locks, func(lock planner.Lock) bool { return lock.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip }) {
		candidateCount = max(candidateCount, minSkippingCandidateCount)
	} else if r.runsOnce() {
		neededCount = math.MaxInt
	}
	for ; ; candidateCount = min(candidateCount, math.MaxInt/candidateFactor) * candidateFactor {
		var candidates [][]types.Datum
		if err := r.runQuery(r.planned, types.NewInt(int64(candidateCount)), statistics, r.collectRows(&candidates)); err != nil {
			return nil, 0, err
		}
		rows, err := r.lockCandidates(candidates, neededCount)
		if err != nil || len(rows) >= neededCount || len(candidates) < candidateCount || r.runsOnce() {
			return rows[:min(neededCount, len(rows))], min(offset, len(rows)), err
		}
	}
}

func (r *statementReader) runsOnce() bool { return r.planned.Limit != nil && r.planned.Limit.RunsOnce }

// evaluateLimit returns the statement's OFFSET, and the sum of that and its LIMIT. That is 0 for LIMIT 0.
func (r *statementReader) evaluateLimit() (offset, neededCount int, err error) {
	if r.planned.Limit == nil {
		return 0, math.MaxInt, nil
	}
	var counts [][]types.Datum
	reader, err := r.openReader(r.planned.Limit.Counts, r.rows)
	if err == nil {
		err = reader.runQuery(reader.planned, types.Null, nil, r.collectRows(&counts))
		reader.close()
	}
	if err != nil {
		return 0, 0, err
	}
	convert := func(value types.Datum, absent int, clause string, code sqlerror.Code) (int, error) {
		switch {
		case value.IsNull():
			return absent, nil
		case value.Int() < 0:
			return 0, sqlerror.New(code, "%s must not be negative", clause)
		default:
			return int(value.Int()), nil
		}
	}
	offset, offsetErr := convert(counts[0][0], 0, "OFFSET", sqlerror.InvalidRowCountInResultOffsetClause)
	count, countErr := convert(counts[0][1], math.MaxInt, "LIMIT", sqlerror.InvalidRowCountInLimitClause)
	if count > 0 {
		neededCount = offset + min(count, math.MaxInt-offset)
	}
	return offset, neededCount, cmp.Or(offsetErr, countErr)
}

// lockCandidates returns the rows that remain of candidates after their locks and rechecks, and stops at neededCount.
func (r *statementReader) lockCandidates(candidates [][]types.Datum, neededCount int) (rows [][]types.Datum, err error) {
	recheckedKeys := map[string]bool{}
	for len(candidates) > 0 && len(rows) < neededCount {
		chunk := candidates[:min(len(candidates), neededCount-len(rows), vector.BatchSize)]
		candidates = candidates[len(chunk):]
		lockedRows, err := r.lockChunk(chunk)
		if err != nil {
			return nil, err
		}
		for i, locked := range lockedRows {
			switch {
			case len(locked) < len(r.planned.Locks):
			case !slices.ContainsFunc(locked, func(row lockedRow) bool { return row.IsChanged }):
				rows = append(rows, chunk[i])
			default:
				if err := r.recheckCandidate(locked, recheckedKeys, &rows); err != nil {
					return nil, err
				}
			}
		}
	}
	return rows, nil
}

// lockedRow is the row of one table in a row of a query.
type lockedRow struct {
	txn.LockedRow
	table catalog.RowFormat
	key   keys.Key
}

// encodeLockedKey returns the key of the row of table in a row of a query.
func encodeLockedKey(table catalog.RowFormat, lock planner.Lock, row []types.Datum) keys.Key {
	keyValues := make([]types.Datum, len(lock.KeyColumns))
	for i, column := range lock.KeyColumns {
		keyValues[i] = row[column]
	}
	return table.AppendKey(nil, keyValues)
}

func getLockMode(lock planner.Lock) protocol.RowLockMode {
	if lock.IsShared {
		return protocol.RowLockShared
	}
	return protocol.RowLockExclusive
}

// lockChunk returns for each candidate its rows of the locked tables, up to the first that is skipped or deleted.
func (r *statementReader) lockChunk(candidates [][]types.Datum) ([][]lockedRow, error) {
	buffer, lockedRows := &r.session.transaction.buffer, make([][]lockedRow, len(candidates))
	for lockIndex, lock := range r.planned.Locks {
		table := r.getLockedFormat(lock)
		var rowKeys []keys.Key
		var indexes []int
		for i, candidate := range candidates {
			if len(lockedRows[i]) == lockIndex {
				rowKeys, indexes = append(rowKeys, encodeLockedKey(table, lock, candidate)), append(indexes, i)
			}
		}
		if err := r.useOwners(table, rowKeys...); err != nil {
			return nil, err
		}
		options := txn.LockOptions{Mode: getLockMode(lock), Policy: waitPolicies[lock.WaitPolicy], SnapshotTS: r.rows.GetStatementTS(), FailsOnChange: r.runsOnce()}
		options.HasNoOtherWriter = lock.IsShared && !slices.ContainsFunc(rowKeys, func(key keys.Key) bool { return !excludesWriters(r.snapshot, table.FindOwner(key)) })
		rows, err := buffer.LockRows(r.ctx, rowKeys, options)
		if err != nil {
			return nil, err
		}
		for i, row := range rows {
			// As in PostgreSQL, a portal skips a row that its transaction has changed since the Bind.
			// A cursor decides that at the fetch, because ROLLBACK TO can undo the change until then.
			isSuperseded := r.pinned != nil && buffer.Transaction.HasChangedSince(r.rows, rowKeys[i])
			if isSuperseded && r.isCursorQuery && row.IsChanged {
				return nil, buffer.Transaction.NewConflictError(rowKeys[i])
			}
			if isSuperseded && r.isCursorQuery || !isSuperseded && row.Value != nil {
				lockedRows[indexes[i]] = append(lockedRows[indexes[i]], lockedRow{row, table, rowKeys[i]})
			}
		}
	}
	return lockedRows, nil
}

// recheckCandidate appends to *rows what the query yields for the newest versions of a candidate's locked rows. That covers
// the other candidates that join the same rows with a table that is not locked, so recheckedKeys lists the finished ones.
func (r *statementReader) recheckCandidate(locked []lockedRow, recheckedKeys map[string]bool, rows *[][]types.Datum) error {
	var combinedKey []byte
	newestRows := make([][][]types.Datum, len(locked))
	for i, row := range locked {
		newest, err := row.table.DecodeRow(row.key, row.Value)
		if err != nil {
			return err
		}
		combinedKey, newestRows[i] = append(combinedKey, row.key...), [][]types.Datum{newest}
	}
	if recheckedKeys[string(combinedKey)] {
		return nil
	}
	recheckedKeys[string(combinedKey)] = true
	return r.runRecheck(newestRows, r.collectRows(rows))
}
