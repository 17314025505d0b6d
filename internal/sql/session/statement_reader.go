package session

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// statementReader runs the queries of one planned statement in one snapshot, and supplies the virtual tables of its locks.
type statementReader struct {
	*execution
	planned *planner.Statement
	rows    *txn.Transaction
	// isCursorQuery is set for the outermost query of a cursor or suspended portal.
	isCursorQuery bool
	// subqueryRows and recheckedRows hold the tables of planner.SubquerySchema and of planner.RecheckSchema.
	subqueryRows, recheckedRows [][][]types.Datum
	// subqueryResults gives every query of the reader the same result of a volatile subquery.
	subqueryResults exec.SubqueryResults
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

// openReader runs the locking subqueries of planned, which read rows like the statement itself. The reader must be closed.
func (x *execution) openReader(planned *planner.Statement, rows *txn.Transaction) (*statementReader, error) {
	r := &statementReader{execution: x, planned: planned, rows: rows}
	for _, subquery := range planned.LockingSubqueries {
		inner, err := x.openReader(subquery, rows)
		if err != nil {
			return nil, err
		}
		result, offset, err := inner.selectLocked(nil)
		if inner.close(); err != nil {
			return nil, err
		}
		r.subqueryRows = append(r.subqueryRows, result[offset:])
	}
	return r, nil
}

func (r *statementReader) close() { r.subqueryResults.Close() }

// runQuery runs the Query of planned, which is that of the reader or its recheck. candidateCount is its last parameter, if it has a Limit.
func (r *statementReader) runQuery(planned *planner.Statement, candidateCount types.Datum, statistics *exec.Statistics, emit func(*vector.Batch) error) error {
	options := r.newOptions(planned.Query.CountVectorNodes(), r.rows, statistics)
	if options.VirtualTables, options.SubqueryResults = r, &r.subqueryResults; r.planned.Limit != nil {
		environment := r.environment
		environment.Parameters = append(slices.Clip(environment.Parameters[:len(r.planned.ParameterTypes)]), candidateCount)
		options.Environment = &environment
	}
	if planned.Write != nil {
		return exec.RunWithoutOperators(r.ctx, planned.Query, options, emit)
	}
	return exec.Run(r.ctx, planned.Query, options, emit)
}

// runRecheck emits what the statement yields if its locked tables have only newestRows.
func (r *statementReader) runRecheck(newestRows [][][]types.Datum, emit func(*vector.Batch) error) error {
	names := r.session.engine.newPlanningResolver(r.ctx, r.snapshot, r.plan.path)
	defer names.memory.Clear()
	names.hasVolatileSettings = r.planned.ChangesSettings
	recheck, err := r.planned.PlanRecheck(names)
	if err != nil {
		return err
	}
	r.recheckedRows = newestRows
	return r.runQuery(recheck, types.Null, nil, emit)
}

// collectRows returns a function that appends copies of rows to *rows. They are charged until the end of the statement.
func (x *execution) collectRows(rows *[][]types.Datum) func(*vector.Batch) error {
	return collectRows(&x.session.lockedRowMemory, rows)
}

func collectRows(memory *admission.MemoryAccount, rows *[][]types.Datum) func(*vector.Batch) error {
	return func(batch *vector.Batch) error {
		if err := memory.Add(batch.MemorySize() + int64(batch.RowCount*len(batch.Columns)*types.Null.MemorySize())); err != nil {
			return err
		}
		batch = batch.Clone()
		for i := range batch.RowCount {
			*rows = append(*rows, batch.GetRow(i, nil))
		}
		return nil
	}
}

// writeQueryRows runs the query of a write into writer. A row that has changed since the snapshot is written as its recheck tells.
func (x *execution) writeQueryRows(planned *planner.Statement, writer *dml.Writer, statistics *exec.Statistics) error {
	reader, err := x.openReader(planned, x.freezeRows())
	if err != nil {
		return err
	}
	defer reader.close()
	t := &x.session.transaction
	writer.IsRerunnable = t.buffer.DefersChecks && len(t.log.ListEntries()) == 0 && len(x.pipeline) == 1
	var progress copyProgress
	if planned.Write.Kind == planner.Insert {
		defer x.session.publishProgress(&progress, "INSERT", writer.Table.ID)()
		defer x.trackLoad(writer)()
	}
	writeBatch := func(batch *vector.Batch) error {
		defer progress.rowCount.Add(int64(batch.RowCount))
		return writer.WriteBatch(x.ctx, batch)
	}
	// Each small region yields a batch, and a large statement pays the round trips of its row locks and of a flush for each.
	var batches *vector.Coalescer
	err = reader.runQuery(planned, types.Null, statistics, func(batch *vector.Batch) error {
		if !writer.HasFlushed() || planned.HasStatefulCalls {
			return writeBatch(batch)
		} else if batches == nil {
			batches = vector.NewCoalescer(planned.Query.Types, writeBatch)
		}
		return batches.Add(batch)
	})
	if batches != nil && (err == nil || mayHideEarlierFailure(x.ctx, err)) {
		err = cmp.Or(batches.Flush(), err)
	}
	if err != nil || len(writer.ChangedRows) == 0 {
		return err
	}
	if err := reader.runRecheck([][][]types.Datum{writer.ChangedRows}, writer.WriteUnchecked); err != nil {
		return err
	}
	return writer.KeepSkippedRows()
}
