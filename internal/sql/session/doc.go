// Package session runs the SQL statements of one connection: its transactions,
// settings, prepared statements and portals.
//
// Every statement reads one snapshot, and a transaction locks its rows and buffers its writes until it
// commits. After a conflict, the session restores its state and runs the transaction
// again from a log of its statements, reads included, if the client cannot tell:
//
//   - A result that has not been sent is replaced. This covers an autocommit
//     statement and a pipelined BEGIN ... COMMIT, at every isolation level.
//   - A result that has been sent must have no rows, or few after a change of a table, and the rerun must produce the
//     same rows, command tag and notices, from the same tables and columns. This applies only
//     at READ COMMITTED and READ UNCOMMITTED, which promise the client no particular snapshot.
//
// Otherwise the client gets SQLSTATE 40001. Replaying only the buffered writes would
// lose updates, because they were computed from the old snapshot.
package session
