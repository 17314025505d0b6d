package session

import (
	"context"
	"errors"
	"io"
	"time"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxReplicaStatementCount bounds the prepared statements of a Replica.
	maxReplicaStatementCount = 256
	// The rows of a pipeline are locked and read with one request. Its length follows from their size in the previous one.
	firstPipelineLength, maxPipelineLength, pipelineReadBytes = 64, 2048, vector.MaxBatchBytes / 2
	// stagedFraction is the part of the staging threshold that a Replica collects for each flush after its first.
	stagedFraction = 4
	// replicasPerPool limits that threshold on a gateway with little memory.
	replicasPerPool = 16
)

// Replica is a session without a connection, which writes rows that another database has already accepted. Nobody sees
// its results before its commit, so that checks its inserted keys, and fails rather than wait for a row lock. It runs as the administrator.
type Replica struct {
	session *Session
	// staging is that of the transaction of Begin, or nil.
	staging          *txn.ChangeStaging
	stagingThreshold int64
}

// Call is one execution of a statement. A parameter is in the text format, or nil for NULL.
type Call struct {
	SQL        string
	Parameters [][]byte
}

// NewReplica returns a session that pg_stat_activity lists under applicationName. Its statements end with ctx.
func (e *Engine) NewReplica(ctx context.Context, applicationName string) (*Replica, error) {
	s, err := e.NewSession(ctx, catalog.NewAdministrator(), "", map[string]string{"application_name": applicationName})
	if err != nil {
		return nil, err
	}
	s.isReplica = true
	r := &Replica{session: s, stagingThreshold: s.settings.StagingThreshold}
	if pool := e.config.Memory; pool != nil {
		r.stagingThreshold = min(r.stagingThreshold, pool.GetLimit()/replicasPerPool)
	}
	return r, nil
}

// Close rolls back the open transaction.
func (r *Replica) Close() { r.session.Close() }

// Begin opens a transaction of any size. Its writes move to the stores between its statements, which stage nothing themselves.
func (r *Replica) Begin() error {
	for _, sql := range []string{"BEGIN", "SET LOCAL tessel.staging_threshold = '1TB'", "SELECT"} {
		if _, err := r.Run(sql, nil); err != nil {
			return err
		}
	}
	t := &r.session.transaction
	t.log.ForbidRerun() // A rerun would replace the transaction of the staging.
	r.staging = t.buffer.Transaction.NewChangeStaging()
	return nil
}

// RollBack ends the open transaction, also after an error.
func (r *Replica) RollBack() error {
	r.staging = nil
	_, err := r.Run("ROLLBACK", nil)
	return err
}

// stageIfLarge follows each statement or pipeline.
func (r *Replica) stageIfLarge() error {
	if r.staging == nil {
		return nil
	}
	t, threshold := &r.session.transaction, r.stagingThreshold
	if r.staging.HasFlushed() {
		threshold /= stagedFraction
	}
	if int64(t.buffer.Transaction.EstimateMemory()) < threshold {
		return nil
	}
	return r.session.runOutsideStatement(func(ctx context.Context) error {
		t.buffer.DropReads()
		err := r.staging.Flush(ctx)
		if duplicate, isDuplicate := errors.AsType[*txn.StagedDuplicateError](err); isDuplicate {
			return t.newUniqueViolation(err, duplicate.Key)
		}
		return err
	})
}

// Run runs one statement, which reads copyData if it is a COPY FROM STDIN. It returns the row count of the command tag.
func (r *Replica) Run(sql string, copyData io.Reader) (rowCount int64, err error) {
	return r.runWithResult(sql, &replicaResult{copyData: copyData})
}

// VisitIntegers passes each value of a query with one column of the type int8 to visit.
func (r *Replica) VisitIntegers(sql string, visit func(int64) error) error {
	_, err := r.runWithResult(sql, &replicaResult{visitInteger: visit})
	return err
}

func (r *Replica) runWithResult(sql string, result *replicaResult) (rowCount int64, err error) {
	portals, err := r.session.ParseQuery(sql)
	if err != nil {
		return 0, err
	}
	if err := r.session.Execute([]Request{{Portal: portals[0], Writer: result}}, true); err != nil {
		return 0, err
	}
	return result.rowCount, r.stageIfLarge()
}

// GetSnapshot returns the catalog of the open transaction's last statement.
func (r *Replica) GetSnapshot() *catalog.Snapshot { return r.session.transaction.snapshot }

// HasRow reports whether a query has a result.
func (r *Replica) HasRow(sql string) (bool, error) {
	rowCount, err := r.Run(sql, nil)
	return rowCount > 0, err
}

// RunAll runs calls in pipelines in the transaction of Begin, and returns the row count of each.
func (r *Replica) RunAll(calls []Call) (rowCounts []int64, err error) {
	buffer := &r.session.transaction.buffer
	for length := firstPipelineLength; len(calls) > 0 && err == nil; {
		length = min(length, len(calls))
		previousBytes := buffer.DropReads()
		if rowCounts, err = r.runPipeline(calls[:length], rowCounts); err != nil {
			return nil, err
		}
		rowBytes := (buffer.DropReads()-previousBytes)/int64(length) + 1
		calls, length = calls[length:], int(min(pipelineReadBytes/rowBytes+1, maxPipelineLength))
		err = r.stageIfLarge()
	}
	return rowCounts, err
}

// runPipeline appends the row count of each of calls to rowCounts.
func (r *Replica) runPipeline(calls []Call, rowCounts []int64) (_ []int64, err error) {
	s := r.session
	if len(s.prepared) > maxReplicaStatementCount {
		for name := range s.prepared {
			s.ClosePrepared(name)
		}
	}
	requests, results := make([]Request, len(calls)), make([]replicaResult, len(calls))
	for i, call := range calls {
		if requests[i].Portal, err = r.bindCall(call); err != nil {
			return nil, err
		}
		requests[i].Writer = &results[i]
	}
	s.DiscardSpareSnapshot()
	err = s.Execute(requests, false)
	for _, result := range results {
		rowCounts = append(rowCounts, result.rowCount)
	}
	return rowCounts, err
}

func (r *Replica) bindCall(call Call) (*Portal, error) {
	s := r.session
	if s.GetPrepared(call.SQL) == nil {
		if err := s.Prepare(call.SQL, call.SQL, nil); err != nil {
			return nil, err
		}
	}
	prepared, err := s.LoadPrepared(call.SQL)
	parameters := make([]types.Datum, len(call.Parameters))
	for i := 0; i < len(parameters) && err == nil; i++ {
		if parameters[i] = types.Null; call.Parameters[i] != nil {
			parameters[i], err = s.DecodeParameter(prepared.ParameterTypes[i], call.Parameters[i], false)
		}
	}
	if err == nil {
		err = s.Bind("", prepared, parameters, nil)
	}
	if err != nil {
		return nil, err
	}
	return s.LookupPortal("")
}

// Commit commits the open transaction together with what write adds to it. A statement of the transaction must have used a table.
func (r *Replica) Commit(write func(context.Context, *txn.Transaction) error) error {
	t := &r.session.transaction
	r.staging = nil
	t.log.ForbidRerun() // A rerun would lack the keys of write.
	if err := write(r.session.ctx, t.buffer.Transaction); err != nil {
		return err
	}
	_, err := r.Run("COMMIT", nil)
	return err
}

// replicaResult is a ResultWriter that keeps only the row count.
type replicaResult struct {
	copyData io.Reader
	rowCount int64
	columns  []planner.Column
	// visitInteger, if not nil, takes the first value of each row.
	visitInteger func(int64) error
}

func (r *replicaResult) WriteRows(batch *vector.Batch) (err error) {
	for i := 0; r.visitInteger != nil && i < batch.RowCount && err == nil; i++ {
		err = r.visitInteger(batch.Columns[0].Get(i).Int())
	}
	return err
}

func (r *replicaResult) BeginRows(columns []planner.Column, _ *time.Location) { r.columns = columns }
func (r *replicaResult) GetColumns() []planner.Column                         { return r.columns }
func (r *replicaResult) Complete(tag CommandTag)                              { r.rowCount = tag.RowCount }
func (r *replicaResult) BeginCopyIn(bool, int) (io.Reader, error)             { return r.copyData, nil }

// IsSent prevents a rerun from replacing a row count that the caller has used.
func (*replicaResult) IsSent() bool                         { return true }
func (*replicaResult) WriteCopyData([]byte) error           { return nil }
func (*replicaResult) SendNotice(Severity, *sqlerror.Error) {}
func (*replicaResult) SetTimeZone(*time.Location)           {}
func (*replicaResult) SavePrepared(string)                  {}
func (*replicaResult) BeginCopyOut(bool, int)               {}
func (*replicaResult) EndCopyOut()                          {}
func (*replicaResult) Suspend()                             {}
func (*replicaResult) Flush()                               {}
func (*replicaResult) Reset()                               {}
func (*replicaResult) DiscardFollowing()                    {}
func (*replicaResult) FailBind()                            {}
