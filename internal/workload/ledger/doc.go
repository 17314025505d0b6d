// Package ledger is the payments workload: it loads a ledger, runs transfers and dashboard queries
// against it, and checks every answer. It is an ordinary PostgreSQL client.
//
// Every loaded row is a pure function of the Dataset, which Load records in the table ledger_dataset.
// A run therefore checks answers in two ways:
//
//   - Under load, against invariants, and against the transfers acknowledged before the query was sent.
//   - After the writes have stopped, exactly, against a model that regenerates the loaded rows and adds
//     the transfers of all runs.
package ledger
