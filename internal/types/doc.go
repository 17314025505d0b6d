// Package types defines the SQL types and their values, with PostgreSQL's
// semantics and its text and binary wire formats.
//
// A Datum does not carry its SQL type, only its storage class. Two datums of one
// type can be compared, hashed and serialized without knowing the type:
//
//   - boolean is 0 or 1; date is days, and timestamp and timestamptz are
//     microseconds, since 2000-01-01 (timestamptz in UTC); time is microseconds
//     since midnight
//   - real is a float64 that holds a value rounded to float32
//   - strings are valid UTF-8 and collate as C (by byte); char(n) is stored
//     without trailing spaces and padded on output
//   - uuid is its 16 bytes, and jsonb is its canonical text
//   - arrays have one dimension and the lower bound 1
//
// Type, Datum, Numeric and Interval are immutable and safe for concurrent use.
// Errors are *sqlerror.Error values with PostgreSQL's SQLSTATE.
package types
