// Package sqltxn has the rules of a SQL transaction as two state machines without I/O. The session passes them
// events, and carries out their results.
//
// [Block] owns the transaction block, its savepoints, and the settings that their ends restore:
//
//	None --statement--> Implicit --BEGIN--> Explicit --error--> Failed
//	  ^                    |                  |   ^                |
//	  |                    |                  |   +--ROLLBACK TO---+
//	  +-Sync, error, COMMIT+-COMMIT, ROLLBACK-+--COMMIT, ROLLBACK--+
//
// [Log] owns the statements since the first snapshot, and decides whether the transaction runs again after a failure.
// A rerun must be invisible to the client:
//
//   - A result that has not been sent is replaced. This covers an autocommit statement and a pipelined
//     BEGIN ... COMMIT, at every isolation level.
//   - A result that has been sent must have no rows, or few after a change of a table, and the rerun must produce the
//     same rows, command tag and notices, from the same tables and columns. This applies only at READ COMMITTED and
//     READ UNCOMMITTED, which promise the client no particular snapshot.
//
// Otherwise the client gets SQLSTATE 40001. Replaying only the buffered writes would lose updates, because they were
// computed from the old snapshot.
package sqltxn
