// Package txn runs snapshot-isolated transactions against the cluster.
//
// A Transaction reads at one timestamp and buffers its writes:
//
//	transaction, err := client.Begin(ctx)
//	defer transaction.Close()
//	balance, err := transaction.Get(ctx, key)
//	err = transaction.Put(key, newBalance)
//	commitTS, err := transaction.Commit(ctx, nil)
//
// Commit is Percolator's two-phase commit. It locks every key, with one request per store, takes a
// commit timestamp once all locks are acknowledged, and records the outcome in the region of the
// primary key. That one log entry commits the transaction; the other locks are resolved afterwards.
//
// Small transactions commit as members of a batch, which is one physical transaction. Commit retries a member that a
// store has not answered in a later batch. If it has read nothing, and only inserts and increments, Commit retries its lock conflicts too.
//
// The subpackages are, from the top: batch forms the batches, commit keeps a physical transaction alive and decides it,
// outcome tells readers the result, and link and command carry the requests to the stores.
//
// LockRows takes row locks at the leaders, and returns the newest versions, from which writes then conflict
// with nobody. With AdvanceSnapshot, that makes READ COMMITTED.
//
// The type of an error tells the caller what to do next:
//
//   - *ConflictError: nothing was written. Run the transaction again, reads included, in BeginRerun.
//   - *UnknownOutcomeError: the transaction may have committed. It must not be run again blindly. A later read is final.
//   - Any other error of Commit: nothing was written, and a rerun is unlikely to succeed.
package txn
