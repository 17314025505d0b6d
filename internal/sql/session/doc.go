// Package session runs the SQL statements of one connection. Each type owns the state of one lifetime:
//
//   - Engine: the gateway's caches and services, which all sessions share.
//   - Session: the connection's settings, prepared statements and portals.
//   - transaction: the two state machines of package sqltxn, which decide what each statement and failure does to it.
//   - attempt: the snapshot, the row locks and the buffered writes.
//   - execution: one run of one statement.
//
// Every statement reads one snapshot, and a transaction locks its rows and buffers its writes until it
// commits. After a conflict, the session restores its state and runs the logged statements again, reads
// included, if package sqltxn allows that.
package session
