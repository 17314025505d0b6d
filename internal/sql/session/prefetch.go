package session

import (
	"errors"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// The writes of a long pipeline run in windows. The statements of a window share the snapshot of its first, which was taken after the
// client had sent them all. Their reads and row locks are prefetched, so the window takes a few round trips instead of several for each.

const (
	// A window has from minWindowLength to maxWindowLength statements. Its length grows or shrinks by windowGrowthFactor.
	minWindowLength, maxWindowLength, windowGrowthFactor = 8, 512, 4
	// maxReadRoundCount bounds the reads of one query that each depend on the previous one.
	maxReadRoundCount = 4
	// maxPredictedRowCount bounds the rows of one statement in a window. A larger one has its own batches.
	maxPredictedRowCount = 64
)

// prefetchWindow is the part of pipelineState for those windows.
type prefetchWindow struct {
	// remainingCount counts the statements of the window that have not ended.
	remainingCount int
	// nextLength is that of the next window, or 0 before the first. skippedCount counts the writes that run without one before it.
	nextLength, skippedCount int
	// readTS is the snapshot of the window, or 0 if none is open.
	readTS protocol.Timestamp
}

// predictedStatement is a write of a window that has not begun.
type predictedStatement struct {
	planned *cachedPlan
	writer  dml.Writer
	// rows is the result of its query, once isComplete.
	rows       [][]types.Datum
	isComplete bool
}

// openWindow precedes each write. It starts a window with the statement unless one is open, or too few writes follow.
func (x *execution) openWindow() error {
	t := &x.session.transaction
	w := &t.window
	if w.readTS != 0 || len(x.pipeline) < minWindowLength || t.isProvisional || x.steps != nil || x.isNested || x.source != nil {
		return nil
	} else if w.skippedCount > 0 {
		w.skippedCount--
		return nil
	}
	statements := x.listPredictedStatements(max(w.nextLength, minWindowLength))
	if len(statements) < minWindowLength {
		w.skippedCount = max(len(statements)-1, 0)
		return nil
	}
	w.remainingCount, w.nextLength, w.readTS, t.buffer.IsPrefetching = len(statements), len(statements), t.buffer.Transaction.GetStatementTS(), true
	rowMemory := &admission.MemoryAccount{Pool: x.session.engine.config.Memory, Limit: dml.MaxPrefetchedBytes}
	defer rowMemory.Clear()
	isComplete, err := x.runQueriesAhead(statements, rowMemory)
	if isComplete {
		var predictions []dml.Prediction
		for i := range statements {
			if statement := &statements[i]; statement.isComplete {
				predictions = statement.writer.AppendPredictions(predictions, statement.rows)
			}
		}
		isComplete, err = t.buffer.PrefetchLocks(x.ctx, predictions)
	}
	if !isComplete {
		t.closeWindow()
		w.nextLength, w.skippedCount = 0, maxWindowLength // The rows are too large.
	}
	return err
}

// advanceWindow follows each statement of a pipeline, and closes the window after its last one, or once that needs a new snapshot.
func (t *transaction) advanceWindow() {
	w := &t.window
	if w.readTS == 0 {
		return
	}
	current := t.buffer.Transaction
	if w.remainingCount--; w.remainingCount > 0 && current != nil && current.GetStatementTS() == w.readTS && !current.IsSnapshotBehind() {
		return
	}
	if sizeBytes := t.closeWindow(); w.remainingCount > w.nextLength/2 || sizeBytes > dml.MaxPrefetchedBytes/2 {
		w.nextLength /= windowGrowthFactor
	} else if w.remainingCount == 0 && sizeBytes*windowGrowthFactor <= dml.MaxPrefetchedBytes/2 {
		w.nextLength = min(w.nextLength*windowGrowthFactor, maxWindowLength)
	}
}

// closeWindow returns the bytes of the rows that the open window, if any, has prefetched.
func (t *transaction) closeWindow() (sizeBytes int64) {
	if t.window.readTS == 0 {
		return 0
	}
	t.window.readTS, t.buffer.IsPrefetching = 0, false
	return t.buffer.DropPrefetched()
}

// listPredictedStatements returns the leading statements of the pipeline that can share a window, up to maxCount.
func (x *execution) listPredictedStatements(maxCount int) (statements []predictedStatement) {
	s := x.session
	var previous *cachedPlan
	for _, request := range x.pipeline[:min(maxCount, len(x.pipeline))] {
		portal := request.Portal
		if !portal.prepared.statement.isData() || portal.IsOpen() || request.RowLimit > 0 {
			break
		}
		planned, err := s.getPreparedPlan(x.ctx, portal.prepared, s.transaction.snapshot)
		if err != nil || planned != previous && !x.canPredict(planned) {
			break
		}
		previous = planned
		environment := x.environment
		environment.Parameters, environment.Literals = portal.parameters, portal.prepared.getLiteralEnvironment()
		writer := x.newWriter(planned.Write, planned.target)
		writer.Environment = &environment
		statements = append(statements, predictedStatement{planned: planned, writer: writer, isComplete: !planned.hasQuery()})
	}
	return statements
}

// canPredict reports whether planned is a small write whose query, if any, has no side effect and reads only by keys.
func (x *execution) canPredict(planned *cachedPlan) bool {
	if planned.Write == nil || len(planned.Steps)+len(planned.LockingSubqueries) > 0 || planned.ChangesSettings || planned.Restricted != nil ||
		len(planned.Write.Rows) > maxPredictedRowCount || x.requirePrivileges(planned.requirements...) != nil {
		return false
	}
	return planned.Query == nil || !planned.HasStatefulCalls && planned.Query.ReadsOnlyByKeys()
}

// runQueriesAhead runs the queries of statements on the prefetched rows, and prefetches those that they lack, until they have their results.
func (x *execution) runQueriesAhead(statements []predictedStatement, rowMemory *admission.MemoryAccount) (isComplete bool, err error) {
	buffer := &x.session.transaction.buffer
	isPending := func(statement predictedStatement) bool { return !statement.isComplete }
	for round := 0; slices.ContainsFunc(statements, isPending); round++ {
		var missedSpans []keys.Span
		reader := &distributor.Reader{Transaction: buffer.Transaction.FreezeForDryRun(&missedSpans)}
		for i := range statements {
			if statement := &statements[i]; !statement.isComplete {
				x.runQueryAhead(statement, reader, rowMemory)
			}
		}
		if len(missedSpans) == 0 || round == maxReadRoundCount {
			break
		}
		if isComplete, err := buffer.PrefetchRows(x.ctx, missedSpans); !isComplete {
			return false, err
		}
	}
	return true, nil
}

var errTooManyPredictedRows = errors.New("the statement writes more than maxPredictedRowCount rows")

// runQueryAhead leaves any error of the query for its statement to report.
func (x *execution) runQueryAhead(statement *predictedStatement, reader *distributor.Reader, rowMemory *admission.MemoryAccount) {
	var rows [][]types.Datum
	options := exec.Options{
		Environment: statement.writer.Environment, Tables: reader, VectorNodeCount: statement.planned.vectorNodeCount,
		MemoryLimit: min(x.settings.QueryMemoryLimit, dml.MaxPrefetchedBytes), MemoryPool: x.session.engine.config.Memory, IsAdmitted: true,
	}
	collect := collectRows(rowMemory, &rows)
	err := exec.RunWithoutOperators(x.ctx, statement.planned.Query, options, func(batch *vector.Batch) error {
		if len(rows)+batch.RowCount > maxPredictedRowCount {
			return errTooManyPredictedRows
		}
		return collect(batch)
	})
	if statement.isComplete = !errors.Is(err, txn.ErrNotPrefetched); err == nil {
		statement.rows = rows
	}
}
