package session

import (
	"context"
	"io"
	"time"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// maxReplicaStatementCount bounds the prepared statements of a Replica.
const maxReplicaStatementCount = 256

// Replica is a session without a connection, which writes rows that another database has already accepted. Nobody sees
// its results before its commit, so that checks its inserted keys, and fails rather than wait for a row lock. It runs as the administrator.
type Replica struct {
	session *Session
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
	return &Replica{s}, nil
}

// Close rolls back the open transaction.
func (r *Replica) Close() { r.session.Close() }

// Run runs one statement, which reads copyData if it is a COPY FROM STDIN. It returns the row count of the command tag.
func (r *Replica) Run(sql string, copyData io.Reader) (rowCount int64, err error) {
	portals, err := r.session.ParseQuery(sql)
	if err != nil {
		return 0, err
	}
	result := &replicaResult{copyData: copyData}
	err = r.session.Execute([]Request{{Portal: portals[0], Writer: result}}, true)
	return result.rowCount, err
}

// RunAll runs calls as one pipeline in the open transaction, and returns the row count of each.
func (r *Replica) RunAll(calls []Call) (rowCounts []int64, err error) {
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
	t.forbidRerun() // A rerun would lack the keys of write.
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
}

func (r *replicaResult) BeginRows(columns []planner.Column, _ *time.Location) { r.columns = columns }
func (r *replicaResult) GetColumns() []planner.Column                         { return r.columns }
func (r *replicaResult) Complete(tag CommandTag)                              { r.rowCount = tag.RowCount }
func (r *replicaResult) BeginCopyIn(bool, int) (io.Reader, error)             { return r.copyData, nil }

// IsSent prevents a rerun from replacing a row count that the caller has used.
func (*replicaResult) IsSent() bool                         { return true }
func (*replicaResult) WriteRows(*vector.Batch) error        { return nil }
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
