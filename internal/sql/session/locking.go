package session

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
	"tessel/internal/expr"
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

// A locking SELECT with LIMIT reads candidateFactor times the rows that it needs, and that many times more whenever
// too few remain. With SKIP LOCKED it starts with at least minSkippingCandidateCount, since other workers hold the first.
const (
	candidateFactor           = 4
	minSkippingCandidateCount = 256
)

var waitPolicies = map[pg.LockWaitPolicy]txn.WaitPolicy{pg.LockWaitPolicy_LockWaitSkip: txn.SkipLocked, pg.LockWaitPolicy_LockWaitError: txn.NoWait}

// statementReader runs the queries of one planned statement in one snapshot, and supplies the virtual tables of its locks.
type statementReader struct {
	*execution
	planned *planner.Statement
	rows    *txn.Transaction
	// subqueryRows and recheckedRows hold the tables of planner.SubquerySchema and of planner.RecheckSchema.
	subqueryRows, recheckedRows [][][]types.Datum
}

// ReadVirtualTable implements exec.VirtualTableReader.
func (r *statementReader) ReadVirtualTable(ctx context.Context, schemaName, tableName string, visit func([]types.Datum) error) error {
	switch index, _ := strconv.Atoi(tableName); schemaName {
	case planner.SubquerySchema:
		return exec.VisitRows(r.subqueryRows[index], visit)
	case planner.RecheckSchema:
		return exec.VisitRows(r.recheckedRows[index], visit)
	default:
		return r.execution.ReadVirtualTable(ctx, schemaName, tableName, visit)
	}
}

// openReader runs the locking subqueries of planned, which read rows like the statement itself.
func (x *execution) openReader(planned *planner.Statement, rows *txn.Transaction) (*statementReader, error) {
	r := &statementReader{execution: x, planned: planned, rows: rows}
	for _, subquery := range planned.LockingSubqueries {
		inner, err := x.openReader(subquery, rows)
		if err != nil {
			return nil, err
		}
		result, err := inner.selectLocked(nil)
		if err != nil {
			return nil, err
		}
		r.subqueryRows = append(r.subqueryRows, result)
	}
	return r, nil
}

// runQuery runs the Query of planned, which is that of the reader or its recheck. candidateCount is its last parameter, if it has a Limit.
func (r *statementReader) runQuery(planned *planner.Statement, candidateCount types.Datum, statistics *exec.Statistics, emit func(*vector.Batch) error) error {
	options := r.newOptions(planned, r.rows, statistics)
	if options.VirtualTables = r; r.planned.Limit != nil {
		environment := r.environment
		environment.Parameters = append(slices.Clip(environment.Parameters[:len(r.planned.ParameterTypes)]), candidateCount)
		options.Environment = &environment
	}
	return exec.Run(r.ctx, planned.Query, options, emit)
}

// runRecheck emits what the statement yields if its locked tables have only newestRows.
func (r *statementReader) runRecheck(newestRows [][][]types.Datum, emit func(*vector.Batch) error) error {
	recheck, err := r.planned.PlanRecheck(r.session.engine.newNameResolver(r.ctx, r.snapshot, r.plannedPath))
	if err != nil {
		return err
	}
	r.recheckedRows = newestRows
	return r.runQuery(recheck, types.Null, nil, emit)
}

// collectRows returns a function that appends copies of rows to *rows. They are charged until the end of the statement.
func (x *execution) collectRows(rows *[][]types.Datum) func(*vector.Batch) error {
	return func(batch *vector.Batch) error {
		if err := x.session.lockedRowMemory.Add(batch.MemorySize() + int64(batch.RowCount*len(batch.Columns)*types.Null.MemorySize())); err != nil {
			return err
		}
		batch = batch.Clone()
		for i := range batch.RowCount {
			*rows = append(*rows, batch.GetRow(i, nil))
		}
		return nil
	}
}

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
	if len(planned.Locks) == 0 {
		return reader.runQuery(planned, types.Null, statistics, emit)
	}
	var rows [][]types.Datum
	if isLockedFirst {
		if err = reader.runQuery(planned, types.Null, statistics, x.collectRows(&rows)); len(rows) == 0 {
			buffer.RollbackTo(savepoint)
		}
	} else {
		rows, err = reader.selectLocked(statistics)
	}
	if err != nil {
		return err
	}
	if x.cursor != nil && x.sink == nil {
		x.cursor.locked = &cursorLocks{planned.Locks, buffer.Transaction.Freeze()}
	}
	for chunk := range slices.Chunk(rows, vector.BatchSize) {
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
// finds it among the transaction's writes and needs no read.
func (x *execution) lockPointFirst(planned *planner.Statement) (isLocked bool, err error) {
	buffer := &x.session.transaction.buffer
	if len(planned.Locks) != 1 || planned.Locks[0].Key == nil || planned.Locks[0].IsShared || x.pinned != nil || buffer.IsRepeatableRead {
		return false, nil
	}
	key, err := dml.EvaluateKey(x.snapshot.LookupTable(planned.Locks[0].Table), planned.Locks[0].Key, &x.environment)
	if key == nil {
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

// selectLocked returns the result of a SELECT with Locks. It locks the rows of the query in their order, and no more than it needs.
func (r *statementReader) selectLocked(statistics *exec.Statistics) ([][]types.Datum, error) {
	offset, neededCount, err := r.evaluateLimit()
	if err != nil {
		return nil, err
	}
	candidateCount := neededCount
	if slices.ContainsFunc(r.planned.Locks, func(lock planner.Lock) bool { return lock.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip }) {
		candidateCount = max(candidateCount, minSkippingCandidateCount/candidateFactor)
	}
	for {
		candidateCount = min(candidateCount, math.MaxInt/candidateFactor) * candidateFactor
		var candidates [][]types.Datum
		if err := r.runQuery(r.planned, types.NewInt(int64(candidateCount)), statistics, r.collectRows(&candidates)); err != nil {
			return nil, err
		}
		rows, err := r.lockCandidates(candidates, neededCount)
		if err != nil || len(rows) >= neededCount || len(candidates) < candidateCount {
			return rows[min(offset, len(rows)):min(neededCount, len(rows))], err
		}
	}
}

// evaluateLimit returns the statement's OFFSET, and the sum of that and its LIMIT.
func (r *statementReader) evaluateLimit() (offset, neededCount int, err error) {
	evaluate := func(count *expr.Expr, absent int, clause string, code sqlerror.Code) (int, error) {
		if count == nil {
			return absent, nil
		}
		value, err := count.Evaluate(&r.environment, nil)
		switch {
		case err != nil || value.IsNull():
			return absent, err
		case value.Int() < 0:
			return 0, sqlerror.New(code, "%s must not be negative", clause)
		default:
			return int(value.Int()), nil
		}
	}
	limit := cmp.Or(r.planned.Limit, &planner.RowLimit{})
	offset, offsetErr := evaluate(limit.Offset, 0, "OFFSET", sqlerror.InvalidRowCountInResultOffsetClause)
	count, countErr := evaluate(limit.Count, math.MaxInt, "LIMIT", sqlerror.InvalidRowCountInLimitClause)
	if count > 0 {
		neededCount = offset + min(count, math.MaxInt-offset)
	}
	return min(offset, neededCount), neededCount, cmp.Or(offsetErr, countErr)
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
	table *catalog.Relation
	key   keys.Key
}

// encodeLockedKey returns the key of the row of table in a row of a query.
func encodeLockedKey(table *catalog.Relation, lock planner.Lock, row []types.Datum) keys.Key {
	keyValues := make([]types.Datum, len(lock.KeyColumns))
	for i, column := range lock.KeyColumns {
		keyValues[i] = row[column]
	}
	return table.Codec().AppendKeyPrefix(nil, keyValues)
}

// lockChunk returns for each candidate its rows of the locked tables, up to the first that is skipped or deleted.
func (r *statementReader) lockChunk(candidates [][]types.Datum) ([][]lockedRow, error) {
	lockedRows := make([][]lockedRow, len(candidates))
	for lockIndex, lock := range r.planned.Locks {
		table := r.snapshot.LookupTable(lock.Table)
		var rowKeys []keys.Key
		var indexes []int
		for i, candidate := range candidates {
			if len(lockedRows[i]) == lockIndex {
				rowKeys, indexes = append(rowKeys, encodeLockedKey(table, lock, candidate)), append(indexes, i)
			}
		}
		options := txn.LockOptions{Mode: protocol.RowLockExclusive, Policy: waitPolicies[lock.WaitPolicy], SnapshotTS: r.rows.StatementTS()}
		if lock.IsShared {
			options.Mode = protocol.RowLockShared
		}
		rows, err := r.session.transaction.buffer.LockRows(r.ctx, rowKeys, options)
		if err != nil {
			return nil, err
		}
		for i, row := range rows {
			isSuperseded, err := r.isUpdatedAfterBind(rowKeys[i], row)
			if err != nil {
				return nil, err
			}
			if row.Value != nil && !isSuperseded {
				lockedRows[indexes[i]] = append(lockedRows[indexes[i]], lockedRow{row, table, rowKeys[i]})
			}
		}
	}
	return lockedRows, nil
}

// isUpdatedAfterBind reports whether the transaction has itself updated the locked row since it bound the statement's portal.
// The portal then skips the row, as in PostgreSQL: its version is out of date, and the new one is not in its snapshot.
func (r *statementReader) isUpdatedAfterBind(key keys.Key, row txn.LockedRow) (bool, error) {
	if r.pinned == nil || row.Value == nil || !row.IsBuffered {
		return false, nil
	}
	if row.IsChanged {
		// After another transaction's update, the values do not tell an update of this one from a mere lock.
		return false, r.session.transaction.buffer.Transaction.NewConflictError(key)
	}
	boundValue, err := r.rows.Get(r.ctx, key)
	return !bytes.Equal(boundValue, row.Value), err
}

// recheckCandidate appends to *rows what the query yields for the newest versions of a candidate's locked rows. That covers
// the other candidates that join the same rows with a table that is not locked, so recheckedKeys lists the finished ones.
func (r *statementReader) recheckCandidate(locked []lockedRow, recheckedKeys map[string]bool, rows *[][]types.Datum) error {
	var combinedKey []byte
	newestRows := make([][][]types.Datum, len(locked))
	for i, row := range locked {
		newest, err := row.table.Codec().DecodeRow(row.key, row.Value)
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

// writeQueryRows runs the query of a write into writer. A row that has changed since the snapshot is written as its recheck tells.
func (x *execution) writeQueryRows(planned *planner.Statement, writer *dml.Writer, statistics *exec.Statistics) error {
	source := cmp.Or(x.source, x)
	reader, err := source.openReader(planned, source.freezeRows())
	if err != nil {
		return err
	}
	t := &x.session.transaction
	writer.IsRerunnable = t.buffer.DefersChecks && len(t.log) == 0 && len(x.pipeline) == 1 && planned.Columns == nil && statistics == nil
	progress := &copyProgress{}
	if planned.Write.Kind == planner.Insert {
		var finish func()
		progress, finish = x.session.publishProgress("INSERT", writer.Table.ID)
		defer finish()
	}
	err = reader.runQuery(planned, types.Null, statistics, func(batch *vector.Batch) error {
		defer progress.rowCount.Add(int64(batch.RowCount))
		return writer.WriteBatch(x.ctx, batch)
	})
	if err != nil || len(writer.ChangedRows) == 0 {
		return err
	}
	return reader.runRecheck([][][]types.Datum{writer.ChangedRows}, writer.WriteUnchecked)
}

// lockIncrementedRows makes the transaction hold its incremented rows like updated ones, before a statement reads
// any table. If that has waited, the statement takes a snapshot with the commits of the earlier holders.
func (x *execution) lockIncrementedRows() error {
	transaction := x.session.transaction.buffer.Transaction
	if !transaction.HasIncrements() {
		return nil
	}
	if err := transaction.LockIncrementedRows(x.ctx); err != nil || !transaction.IsSnapshotBehind() {
		return err
	}
	x.hasSnapshot = false
	return x.acquireSnapshot()
}
