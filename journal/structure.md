# Owners of state, and the mechanical moves

## Problem

The files were small, but a few types spread over dozens of them, and the gateway's package held 528 tests of everything. Private terms needed a glossary.

## The moves

A program with the Go type checker moved the tests into eleven packages of `internal/integration`. A declaration that tests of two topics reach went to `harness`; a helper of
one topic that was a method of the shared fixture became a function. The number of tests was the same before and after.

| Before | Now |
| --- | --- |
| Seal | Shutdown marker |
| Mirror | Sync counter |
| Floor, in two meanings | `minVotePosition`; the lower bound of read timestamps |
| Witness | Term confirmation |
| Observation | Lock snapshot |
| Sweeper | Lock resolver |

Metrics, flags and stored names kept their words. So did "rerun": the manual and a metric have it, and "retry" already means that of a commit without its statements.

## Counts

From the syntax trees, without tests. The features of 0.3.0 came in between, so **most large types have grown**.

| Fields; methods | 0.2.2 | 0.3.0 |
| --- | --- | --- |
| `planner.binder` | 24; 165 | 31; 195 |
| `session.execution` | 21; 109 | 30; 175 |
| `replication.Replica` | 52; 157 | 47; 167 |
| `session.Session` | 28; 89 | 37; 107 |
| `replication.Host` | 38; 106 | 35; 106 |
| `txn.Transaction` | 16; 65 | 22; 84 |
| `meta.leader` | 15; 64 | 16; 76 |

[Replication](replication-layout.md) and the waits for rows (`store/concurrency`) have their packages. The binder, the SQL transaction, elections, the meta leader and the liveness of peers do not,
and there is no cluster version yet.
