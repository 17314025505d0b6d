package session

import (
	"context"
	"errors"
	"runtime/debug"

	"tessel/internal/metaclient"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// The causes with which a statement's context ends.
var (
	errCanceled         = sqlerror.New(sqlerror.QueryCanceled, "canceling statement due to user request")
	errStatementTimeout = sqlerror.New(sqlerror.QueryCanceled, "canceling statement due to statement timeout")
)

var errFailedTransaction = sqlerror.New(sqlerror.InFailedSQLTransaction,
	"current transaction is aborted, commands ignored until end of transaction block")

const serializationFailureMessage = "could not serialize access due to concurrent update"

func hasType[T error](err error) bool {
	_, isFound := errors.AsType[T](err)
	return isFound
}

// convertError gives a SQLSTATE to an error of the statement that ran in ctx. Except for
// StatementCompletionUnknown, every code means that the transaction has not committed.
func convertError(ctx context.Context, err error) *sqlerror.Error {
	switch {
	case hasType[*txn.UnknownOutcomeError](err):
		return sqlerror.Wrap(sqlerror.StatementCompletionUnknown, err).WithHint("Read the rows to find out before you retry.")
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		if ctx.Err() == nil {
			break
		}
		cause, isStatementCause := errors.AsType[*sqlerror.Error](context.Cause(ctx))
		if !isStatementCause {
			return sqlerror.New(sqlerror.ConnectionFailure, "the connection is closing")
		}
		if hasType[*routing.UnavailableError](err) {
			return cause.WithDetail("%s", err.Error())
		}
		return cause
	}
	switch {
	case hasType[*sqlerror.Error](err):
		return sqlerror.From(err)
	case hasType[*txn.ConflictError](err), errors.Is(err, catalog.ErrTableChanged):
		return sqlerror.New(sqlerror.SerializationFailure, serializationFailureMessage).
			WithDetail("%s", err.Error()).WithHint("The transaction did not commit and can be retried.")
	case hasType[*txn.SnapshotTooOldError](err), errors.Is(err, metaclient.ErrBelowSafePoint):
		return sqlerror.Wrap(sqlerror.SnapshotTooOld, err)
	case hasType[*txn.TooLargeError](err):
		return sqlerror.Wrap(sqlerror.ProgramLimitExceeded, err)
	case errors.Is(err, txn.ErrReadOnly):
		return sqlerror.Wrap(sqlerror.ReadOnlySQLTransaction, err)
	case hasType[*metaclient.ChangeError](err):
		return sqlerror.Wrap(sqlerror.ObjectNotInPrerequisiteState, err)
	case hasType[*routing.UnavailableError](err), errors.Is(err, metaclient.ErrUnavailable):
		return sqlerror.Wrap(sqlerror.SystemError, err).WithHint("Check tessel.nodes for nodes that are down.")
	default:
		return sqlerror.From(err)
	}
}

// finishStatement is deferred by each entry point that runs SQL. It turns a panic into an
// error, and converts and counts the error in *err.
func (s *Session) finishStatement(ctx context.Context, err *error) {
	if cause := recover(); cause != nil {
		s.engine.config.Logger.Error("panic in SQL statement", "cause", cause, "stack", string(debug.Stack()))
		*err = sqlerror.New(sqlerror.InternalError, "internal error: %v", cause)
	}
	if *err != nil {
		converted := convertError(ctx, *err)
		s.engine.errorCounts.WithLabelValues(string(converted.Code)).Inc()
		*err = converted
	}
}
