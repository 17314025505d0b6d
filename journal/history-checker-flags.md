# The history checker's flags on 0.2.2

## Problem

Two runs of `scripts/history_checker` on `a6c79c1` (0.2.2) had raised 25,890 flags, among them `final_state` and `valid_unique_index_holds`, which would mean lost writes and a broken index. The checker was written for 0.1.0, where a transaction had one snapshot. Since 0.2.0, each statement at READ COMMITTED has its own. That was a likely cause, but nobody had shown it.

**Every flag that could be examined is an error of the checker. None is Tessel's.** The histories of those two runs were not kept, and a seed does not fix the scheduling, so the runs were repeated.

## Method

1. The unchanged checker recorded seed 770131 (`mixed`, 200 s, 22 faults) and seed 770232 (`storm`, 150 s, 17 faults), and flagged them again. Neither raised `final_state`, so short runs followed until one did: the fourth, seed 770336 (`schema`, 20 s).
2. The new checker judged the same three records: 192,050 results, no violation. These records have only a transaction's first and last snapshot, so 16,306 of the queries were compared in a window (see below).
3. The old checker ran again, with each commit's writes taken from the new model. That separates the flags of a transaction's own statements from those that an earlier, misjudged commit causes.
4. Seed 770131 was recorded again with the snapshot of each query (130 s, 14 faults): no violation, and 2 queries in a window.

## Flags and causes

| Cause | The old checker |
| --- | --- |
| A | It ran all statements of a READ COMMITTED transaction at the last snapshot. |
| B | It applied such a transaction's writes as computed at that snapshot, so its model had wrong rows until they were overwritten. 47 commits were affected. |
| C | It did not know that `ON CONFLICT DO NOTHING` also skips a duplicate in the unique index that the table `evolving` has at times. One commit was affected; the flags that followed from it are counted under B. |

| Check | 770131 | 770232 | 770336 | A | B | C |
| --- | --- | --- | --- | --- | --- | --- |
| `final_state` | 0 | 0 | 6 | | 6 | |
| `valid_unique_index_holds` | 14 | 0 | 0 | 10 | 4 | |
| `snapshot_result` | 4,760 | 1,215 | 441 | 5,073 | 1,342 | 1 |
| `follower_result` | 1,848 | 594 | 193 | 2,088 | 547 | |
| `index_result` | 1,097 | 271 | 150 | 995 | 523 | |
| `stale_result` | 694 | 210 | 69 | 731 | 242 | |
| `past_result` | 213 | 0 | 26 | | 239 | |
| `cursor_result` | 317 | 41 | 26 | 380 | 4 | |
| `result_after_disk_fault` | 960 | 220 | 0 | 1,010 | 170 | |
| `truncated_table_result` | 320 | 0 | 53 | 373 | | |
| `large_transaction_result` | 103 | 0 | 0 | 93 | 10 | |
| `schema_result` | 1 | 0 | 0 | 1 | | |
| `no_rerun_after_rows` | 3,090 | 1,427 | 191 | 4,708 | | |
| `first_committer_wins`, `locked_row_conflicts` | 7 | 0 | 0 | | 7 | |
| `error_justified` | 4 | 0 | 3 | | 7 | |

Column B counts the flags that vanished in step 3. Each of the others, except C, is of a READ COMMITTED transaction with several statements.

- **`final_state`:** a transaction ran `UPDATE evolving SET id = 86 WHERE id = 29` and got `UPDATE 0`. Row 29 existed only in its last snapshot, so the old model moved it, and expected a row 86 at the end. Each wrong table raises 3 or 6 flags, because the end is read three times, by a scan and by an index sum.
- **`valid_unique_index_holds`:** none of the 14 results had a duplicate tag. The check also compared the number of index entries, which the second statement had read, with the model at the fourth statement's snapshot.
- **`no_rerun_after_rows`:** it took a last snapshot that differs from the first for a rerun.
- **`rerun_result`** (4 flags in the lost runs) did not recur. It is a subset of `snapshot_result`.

## The new rules

| Option | Result |
| --- | --- |
| Ask for the snapshot after every statement | Exact, but `SHOW` ends reruns and write-only commits, which then go untested. |
| Accept any snapshot in the statement's time | Needs no change of the clients, but a result that differs from the reported timestamp passes. |
| **Ask after each query, and search only for writes** | Chosen. A write without a snapshot must fit one between the last commit acknowledged before it and the next known timestamp. |

The checker became stricter in four ways. Every later statement must be fresh, not only a point read. A write that matched no row is compared too. A written key may have no commit since the first snapshot, where it used the last. And a 23505 needs a concurrent writer of an inserted key: any written key had been enough, as a new corruption of the self-test showed.

Under row locks, the client cannot see at which timestamp a write has read its row. It need not: the lock is held until the commit, so the version must be the one just before the commit timestamp.

## A review of the checker

A model that had not written it found these gaps. For each, `self_test.py` has a corrupted record that passed before and is flagged now.

| It accepted | Because | Now |
| --- | --- | --- |
| A stale snapshot in a transaction that later failed or got 40003 | Only successful transactions were checked for freshness. | Every recorded snapshot is checked. |
| Any result of a failed writer that could be rerun, or ran during a fault | Its writes cannot be modeled without its locks. | Its queries of rows that it has not written are compared. |
| 23505 against an insert that `ROLLBACK TO` had undone | The search dropped each operation without rows, savepoints included. | It keeps them, and ends at the failed statement. A concurrent commit explains a duplicate only if the key exists beside it. The workload now sends such transactions. |
| A guarded debit at the commit timestamp of an exclusive lock's holder | Each whole transaction's guarded debit counted as an increment. | Only in a transaction of increments and inserts, and only beside increments |
| 72000 for a young timestamp of a slow commit, or for a young transaction during a long fault | The age counted from the start of the commit's transaction, with 4 s of slack. | It counts from the last commit request at or below the timestamp, with 1 s. |

Three flags were false. A guarded debit shared its timestamp with a transaction that had locked another row of the table. A 23505 followed a `DELETE` whose snapshot lacked the row that the next statement moved, so the search now also tries the recorded snapshots. And a connection that had been idle since before a kill of its gateway reported its loss after the recovery. That is now excused if the transaction has no result yet.
