package session

import (
	"context"
	"errors"
	"runtime/debug"

	"tessel/internal/clustererror"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

// The causes with which a statement's context ends.
var (
	errCanceled         = sqlerror.New(sqlerror.QueryCanceled, "canceling statement due to user request")
	errStatementTimeout = sqlerror.New(sqlerror.QueryCanceled, "canceling statement due to statement timeout")
)

// convertError gives a SQLSTATE to an error of the statement that ran in ctx.
func convertError(ctx context.Context, err error) *sqlerror.Error {
	if ctx.Err() == nil || (!errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)) {
		return clustererror.Convert(err)
	}
	cause, isStatementCause := errors.AsType[*sqlerror.Error](context.Cause(ctx))
	switch {
	case !isStatementCause:
		return sqlerror.New(sqlerror.ConnectionFailure, "the connection is closing")
	case clustererror.HasType[*routing.UnavailableError](err):
		return cause.WithDetail("%s", err.Error())
	default:
		return cause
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
		if converted == errStatementTimeout { // A copy with a detail already names its key range.
			if unavailableErr := s.engine.config.Router.CheckAllMajorities(context.DeadlineExceeded); unavailableErr != nil {
				converted = converted.WithDetail("The statement may have waited for a region without a majority: %v", unavailableErr)
			}
		}
		s.engine.errorCounts.WithLabelValues(string(converted.Code)).Inc()
		*err = s.redactError(converted)
	}
}
