// Package ledger is the payments workload: it loads a ledger, runs transfers and dashboard queries
// against it, and checks every answer. It is an ordinary PostgreSQL client.
//
// Every loaded row is a pure function of the Dataset, which Load records in the table ledger_dataset,
// and every transfer of a run is a pure function of its TransferLog. Answers are checked in two ways:
//
//   - Under load, against invariants, and against the transfers that the same process saw acknowledged
//     before it sent the query. These are lower bounds, so they hold beside any number of other runs.
//   - After the writes have stopped, exactly, against a model that regenerates the loaded rows and adds
//     the transfers of all runs.
package ledger
