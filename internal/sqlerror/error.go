// Package sqlerror defines the errors that SQL clients see: a SQLSTATE code, a
// message and PostgreSQL's optional error fields.
//
// Any layer may return or wrap an *Error. An error without one in its chain is
// reported to the client as InternalError.
package sqlerror

import (
	"errors"
	"fmt"
)

// Error is an error with a SQLSTATE. Its fields are exported so that it can be
// serialized between nodes.
type Error struct {
	Code    Code
	Message string
	Detail  string `cbor:",omitempty"`
	Hint    string `cbor:",omitempty"`
	// Context describes what was running, such as the line of a COPY.
	Context string `cbor:",omitempty"`
	// Position is a 1-based character offset into the query text, or 0 if unknown.
	Position       int    `cbor:",omitempty"`
	SchemaName     string `cbor:",omitempty"`
	TableName      string `cbor:",omitempty"`
	ColumnName     string `cbor:",omitempty"`
	ConstraintName string `cbor:",omitempty"`
	// Routine is the function of PostgreSQL that raises the error. It is set only where drivers depend on it.
	Routine string `cbor:",omitempty"`
	// RelationID identifies the table called TableName in the catalog of the statement.
	RelationID uint64 `cbor:"-"`

	cause error
}

// New returns an error whose message is formatted as by fmt.Sprintf.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Wrap returns an error with the given code that keeps the message of cause
// and unwraps to it.
func Wrap(code Code, cause error) *Error {
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

// Unsupported returns a FeatureNotSupported error with the message
// "<feature> is not supported".
func Unsupported(featureFormat string, arguments ...any) *Error {
	return New(FeatureNotSupported, "%s is not supported", fmt.Sprintf(featureFormat, arguments...))
}

// From returns the first *Error in the chain of err, or wraps err as an
// InternalError. err must not be nil.
func From(err error) *Error {
	if found, ok := errors.AsType[*Error](err); ok {
		return found
	}
	return Wrap(InternalError, err)
}

// GetCode returns the SQLSTATE of err, which is SuccessfulCompletion for nil.
func GetCode(err error) Code {
	if err == nil {
		return SuccessfulCompletion
	}
	return From(err).Code
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the cause given to Wrap.
func (e *Error) Unwrap() error { return e.cause }

// WithDetail returns a copy of e with Detail set.
func (e Error) WithDetail(format string, arguments ...any) *Error {
	e.Detail = fmt.Sprintf(format, arguments...)
	return &e
}

// WithHint returns a copy of e with Hint set.
func (e Error) WithHint(format string, arguments ...any) *Error {
	e.Hint = fmt.Sprintf(format, arguments...)
	return &e
}

// WithRoutine returns a copy of e with Routine set.
func (e Error) WithRoutine(name string) *Error {
	e.Routine = name
	return &e
}

// WithContext returns a copy of e with Context set.
func (e Error) WithContext(format string, arguments ...any) *Error {
	e.Context = fmt.Sprintf(format, arguments...)
	return &e
}

// WithPosition returns a copy of e with Position set.
func (e Error) WithPosition(position int) *Error {
	e.Position = position
	return &e
}
