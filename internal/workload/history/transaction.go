package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sqlerror"
	"tessel/internal/workload/client"
)

const insertMarkerSQL = "INSERT INTO history_markers VALUES ($1, true)"

// transaction is one attempt to write. Its mutations are complete before its commit is sent, so
// that they are known when the outcome is not.
type transaction struct {
	*session
	commitEvent
	operation *operation
	// batch holds the statements of a pipelined transaction. It is nil for an interactive one.
	batch *pgx.Batch
	// expectedRowCounts holds, for each statement of batch, the number of rows that it must affect.
	expectedRowCounts []int
	isCommitSent      bool
	// needsFinalRead is set from a 40003 until a plain read of the marker, which sets isReadAsAbsent if it finds no row.
	needsFinalRead, isReadAsAbsent bool
}

func (s *session) beginTransaction(kind string) *transaction {
	sequence := s.transactionCount.Add(1)
	started := &transaction{session: s, operation: s.recorder.beginOperation(0)}
	started.transactionID = sequence%markerPartitionCount*markerPartitionSize + sequence
	started.description = fmt.Sprintf("transaction %d (%s, gateway %d)", started.transactionID, kind, s.gatewayIndex+1)
	started.startTime = started.operation.startTime
	return started
}

// run calls write, which starts with begin or beginPipeline, and commits.
func (t *transaction) run(ctx context.Context, write func(*transaction, context.Context) error) (err error) {
	if err := write(t, ctx); err != nil {
		return err
	}
	if t.batch != nil {
		err = t.sendPipeline(ctx)
	} else {
		err = t.sendCommit(ctx)
	}
	if err != nil {
		return fmt.Errorf("commit %s: %w", t.description, err)
	}
	t.ackTime = t.recorder.getTime()
	t.commitTS, err = t.getTimestamp(ctx, lastCommitSetting)
	return err
}

// mayHaveCommitted interprets the error of run. Every SQLSTATE but one promises that nothing was committed.
func (t *transaction) mayHaveCommitted(err error) bool {
	return t.ackTime != 0 || t.isCommitSent && (client.GetSQLState(err) == "" || hasCode(err, sqlerror.StatementCompletionUnknown))
}

func (t *transaction) begin(ctx context.Context, mode string) error {
	if err := t.execute(ctx, "BEGIN "+mode); err != nil {
		return err
	}
	return t.execute(ctx, insertMarkerSQL, t.transactionID)
}

// beginSnapshot starts a transaction that may read, and that the server must not run again.
func (t *transaction) beginSnapshot(ctx context.Context) error {
	return t.begin(ctx, "ISOLATION LEVEL REPEATABLE READ")
}

func (t *transaction) hasCommitTimeout() bool {
	return t.options.CommitTimeout != 0 && t.transactionID%2 == 0
}

func (t *transaction) sendCommit(ctx context.Context) error {
	if t.hasCommitTimeout() {
		if err := t.execute(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d", t.options.CommitTimeout.Milliseconds())); err != nil {
			return err
		}
	}
	t.isCommitSent = true
	tag, err := t.conn.Exec(ctx, "COMMIT")
	if err == nil && tag.String() != "COMMIT" {
		return newViolation(WrongOutcome, "the commit of %s returned %q, although no statement had failed", t.description, tag)
	}
	return err
}

func (t *transaction) beginPipeline() {
	t.batch = new(pgx.Batch)
	t.queueStatement(1, insertMarkerSQL, t.transactionID)
}

func (t *transaction) queueStatement(rowCount int, sql string, arguments ...any) {
	t.batch.Queue(sql, arguments...)
	t.expectedRowCounts = append(t.expectedRowCounts, rowCount)
}

// sendPipeline sends the batch as an implicit transaction.
func (t *transaction) sendPipeline(ctx context.Context) error {
	t.isCommitSent = true
	results := t.conn.SendBatch(ctx, t.batch)
	rowCounts := make([]int, len(t.expectedRowCounts))
	for i := range rowCounts {
		tag, _ := results.Exec() // Close returns the first error.
		rowCounts[i] = int(tag.RowsAffected())
	}
	err := results.Close()
	if err == nil && !slices.Equal(rowCounts, t.expectedRowCounts) {
		return newViolation(WrongResult, "%s affected %v rows, expected %v", t.description, rowCounts, t.expectedRowCounts)
	}
	return err
}

// formatStatement returns the statement that makes the mutation.
func (m mutation) formatStatement() (sql string, arguments []any) {
	const insertSQL = "INSERT INTO history_rows VALUES ($1, $2, $3, $4, $5)"
	switch m.kind {
	case mutationInsert:
		return insertSQL, m.row.toArguments()
	case mutationUpsert:
		return insertSQL + " ON CONFLICT (id) DO UPDATE SET group_id = $2, counter = $3, version = excluded.version, note = excluded.note", m.row.toArguments()
	case mutationUpdate:
		return "UPDATE history_rows SET group_id = $2, counter = $3, version = $4, note = $5 WHERE id = $1", m.row.toArguments()
	case mutationAdd:
		return "UPDATE history_rows SET counter = counter + $2, version = $3 WHERE id = $1", []any{m.row.id, m.row.counter, m.row.version}
	case mutationIncrement:
		return "UPDATE history_rows SET counter = counter + $2 WHERE id = $1", []any{m.row.id, m.row.counter}
	default:
		return "DELETE FROM history_rows WHERE id = $1", []any{m.row.id}
	}
}

func (r row) toArguments() []any {
	if r.note == "" {
		return []any{r.id, r.groupID, r.counter, r.version, nil}
	}
	return []any{r.id, r.groupID, r.counter, r.version, r.note}
}

// queueMutation adds a mutation to the pipeline. It must affect its row whatever other transactions do.
func (t *transaction) queueMutation(change mutation) {
	sql, arguments := change.formatStatement()
	t.queueStatement(1, sql, arguments...)
	t.mutations = append(t.mutations, change)
}

// sendMutation sends a mutation, and keeps it if it found its row.
func (t *transaction) sendMutation(ctx context.Context, change mutation) error {
	sql, arguments := change.formatStatement()
	tag, err := t.conn.Exec(ctx, sql, arguments...)
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	if tag.RowsAffected() != 0 {
		t.mutations = append(t.mutations, change)
	} else if change.row.id%2 == 0 {
		return newViolation(WrongResult, "%s did not find the permanent row %d", t.description, change.row.id)
	}
	return nil
}

// sendRangeWrite sends a statement whose effect is mutations.
func (t *transaction) sendRangeWrite(ctx context.Context, mutations []mutation, sql string, arguments ...any) error {
	tag, err := t.conn.Exec(ctx, sql, arguments...)
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	if tag.RowsAffected() != int64(len(mutations)) {
		return newViolation(WrongResult, "%s at %d: %s %v affected %d rows, expected %d", t.description, t.snapshotTS, sql, arguments, tag.RowsAffected(), len(mutations))
	}
	t.mutations = append(t.mutations, mutations...)
	return nil
}

func (t *transaction) copyRows(ctx context.Context, rows []row) error {
	var data []byte
	for _, copied := range rows {
		data = fmt.Appendf(data, "%d,%d,%d,%d,%s\n", copied.id, copied.groupID, copied.counter, copied.version, copied.note)
	}
	if err := sendCopy(ctx, t.conn.PgConn(), "COPY history_rows FROM STDIN (FORMAT csv)", data); err != nil {
		return fmt.Errorf("COPY: %w", err)
	}
	for _, copied := range rows {
		t.mutations = append(t.mutations, mutation{mutationInsert, copied})
	}
	return nil
}

// sendCopy replaces PgConn.CopyFrom, which waits on a mutex during a network read and so stops the
// virtual clock of a synctest bubble.
func sendCopy(ctx context.Context, conn *pgconn.PgConn, sql string, data []byte) (copyErr error) {
	for _, message := range []pgproto3.FrontendMessage{&pgproto3.Query{String: sql}, &pgproto3.CopyData{Data: data}, &pgproto3.CopyDone{}} {
		conn.Frontend().Send(message)
	}
	for err := conn.Frontend().Flush(); ; {
		var message pgproto3.BackendMessage
		if err == nil {
			message, err = conn.ReceiveMessage(ctx)
		}
		if err != nil {
			return errors.Join(err, conn.Close(ctx))
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			copyErr = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return copyErr
		}
	}
}

// readRows runs a query after beginSnapshot, and records its result.
func (t *transaction) readRows(ctx context.Context, sent query) ([]row, error) {
	read, err := t.runQuery(ctx, sent)
	if err != nil {
		return nil, err
	}
	if t.snapshotTS == 0 {
		t.snapshotTS = read.readTS
	}
	rows := make([]row, len(read.result))
	for i, found := range read.result {
		rows[i] = found.toRow()
	}
	read.description, read.freshTime, read.readTS, read.ownMutations = t.description, t.startTime, t.snapshotTS, slices.Clip(t.mutations)
	t.recorder.recordRead(read)
	return rows, nil
}
