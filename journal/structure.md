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

## Splits by owned state

| Before | Now | How, and what it left |
| --- | --- | --- |
| `planner.binder` | It walks the syntax. `nameResolver`, `valueResolver`, `planBuilder` and `callTracker` own the rest, and never call it. | A script computed the fields that each method reaches, and gave it to the lowest part that has them. 86 methods are one recursion over the syntax, and stay together. |
| The SQL transaction | `sql/session/sqltxn`: blocks and savepoints, and the rules of a rerun. The state of a snapshot is one `attempt`. | The session still carries out the rerun. |
| Elections | `replication/campaign`: when to campaign, and who yields | Who may be elected depends on Raft and on `replication/recovery`, and stays in `Replica`. |
| Failure detectors | `liveness`: heartbeats, pings and connections | See below. |
| `catalog.Catalog` | `Counters`, `Estimator` and `Loads` beside the cache | They stay in one package, because they share its system tables and their encoding. |
| `meta.leader` | Ten services, and `meta/oracle` | The replicated `state` is still one type. |

None of these changes behavior, and `sqltxn`, `campaign` and `liveness` have scripted tests. [Replication](replication-layout.md) and the waits for rows (`store/concurrency`) had their packages before.
The [cluster version](cluster-version.md) has its own entry.

**One state for each peer was rejected.** The detectors answer different questions from different evidence. A gateway cannot exchange heartbeats with thousands of stores, a store can be live for
its peers and cut off from one gateway, and one connection can break beside another. With one state, each consequence would follow the shortest timeout or wait for the longest, and
`internal/timeouts` lists why they differ. So the rules share a package, and a router on a store takes the verdict of its heartbeats. The probes of `metaclient`, the router's search for stalls and stragglers, and meta's registry remain apart.

## Counts

From the syntax trees, without tests. Features came between all columns. **`execution`, `Session`, `Replica`, `Host` and `txn.Transaction` are as large as before, or larger.**

| Fields; methods | 0.2.2 | 0.3.0 | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| `planner.binder` | 24; 165 | 31; 195 | 31; 195 | 12; 97 |
| `session.execution` | 21; 109 | 30; 175 | 30; 177 | 30; 178 |
| `replication.Replica` | 52; 157 | 47; 167 | 47; 167 | 47; 173 |
| `session.Session` | 28; 89 | 37; 107 | 38; 108 | 38; 107 |
| `session.transaction` |  |  | 29; 12 | 15; 13 |
| `replication.Host` | 38; 106 | 35; 106 | 35; 107 | 36; 112 |
| `txn.Transaction` | 16; 65 | 22; 84 | 22; 88 | 22; 88 |
| `meta.leader` | 15; 64 | 16; 76 | 16; 79 | 8; 2 |
| `meta.state` |  |  | 27; 54 | 28; 57 |
| `catalog.Catalog` |  |  | 17; 75 | 14; 57 |

| | 0.2.2 | 0.5.0 |
| --- | --- | --- |
| Implementations of an exponential backoff | 6 | 1, with 17 uses |
| Of recovery, the read barrier, elections and the SQL transaction: packages with their rules | 0 | 4 |
| `docs/performance.md` | 31 KB | 17 KB |
| `docs/promises.md` | 18 KB | 8 KB |

Outside generated code, a search for runs of six equal lines finds two in the product and its scripts: the prologue of two methods of `Host`, and one of two fault scripts. A copied table of test cases was removed.
