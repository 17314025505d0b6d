# The fault check of 0.4.0

Independent testing ran [`scripts/history_checker`](../scripts/history_checker/README.md) on real processes while the release was being built, on 4 cores of an overloaded machine.
The faults were kills, pauses, partitions, old and empty disks, slow meta disks and steps of the meta nodes' clocks, under region churn.
The checker now also compares each transaction of the change feed, each exported snapshot and restores to a time with its model, and can upgrade a cluster during a run.

## Finds

Each is fixed. No run lost an acknowledged write or returned a wrong query result.

| Bug | Find | In 0.3.0 | How it was found |
| --- | --- | --- | --- |
| [K590](bugs/K590.md) | After the acceptance of a data loss, a foreign key with 270 orphans counted as valid. | Yes | By reading, then with `tessel node abandon`. The same gap in `verify --repair` was only read. |
| [K591](bugs/K591.md) | A statement timeout after staged rows was reported 6 s late. | Yes | The checker, once |
| [K592](bugs/K592.md) | A rewrite of a referenced table stopped a PostgreSQL subscriber for good. | No | Following the manual |
| [K593](bugs/K593.md) | The feed omitted a transaction's changes of a partition that it also dropped. | No | The same |
| [K594](bugs/K594.md) | A forwarded append gave a voter the address of another store, so a region silently had two current replicas. | Yes | Two failed simulation seeds, traced by reading to a deterministic test. Not shown on real processes. |
| [K595](bugs/K595.md) | After a savepoint and staged rows, a rerun waited forever for its own first attempt. | For imports | Two runs without a violation ended 80 s late. Their logs each had one statement that lasted until its client left. |

No check would have reported K595: a client's timeout counts as a lost connection, which any fault explains. The first guesses were memory admission and the recovery of row locks; a goroutine dump showed the rerun.

## The promises, after those fixes

The last five runs below have the same product code. They had 116,195 transactions, 65 faults and 11,984 region changes.
150 results were skipped near a commit whose timestamp was lost. A check with a count of 0 was not reached.

| Promise | Checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals the model at the statement's snapshot | 245,829 | 0 |
| The same at a follower | 59,018 | 0 |
| The same through an index | 20,081 | 0 |
| The same at a given timestamp | 22,312 | 0 |
| The same with max_staleness | 14,467 | 0 |
| The same for a cursor | 1,931 | 0 |
| The same around ROLLBACK TO | 7,033 | 0 |
| The same on the table of transactions above 512 KiB | 9,196 | 0 |
| The same for the catalog | 1,305 | 0 |
| The same on a table that is truncated, dropped and replaced | 11,522 | 0 |
| The same on the tables of backfills and rebuilds | 5,826 | 0 |
| The same on balances that may not become negative | 7,933 | 0 |
| P6: the same around a disk fault | 51,032 | 0 |
| The same for a transaction whose late snapshot suggests a rerun | 3,477 | 0 |
| P3: the same for all rows at the end | 480 | 0 |
| No commit overwrites a version that it has not seen | 20,925 | 0 |
| No commit changes a row that FOR UPDATE or FOR SHARE holds | 4,341 | 0 |
| A statement sees the commit that wrote a row that its transaction holds | 584 | 0 |
| No schema change of a table lies between a write of it and the commit | 3,705 | 0 |
| The same for a writer that only reads the table, or matches no row of it | 1,572 | 0 |
| A migration reads every commit that has used a table that it changes | 29 | 0 |
| A valid unique index has no duplicate | 9 | 0 |
| A data or constraint error has a cause in the model | 3,100 | 0 |
| A transaction of the feed has exactly the changes of its commit timestamp | 67,594 | 0 |
| The feed omits no commit, also before a keepalive's position and after a reconnection | 70,750 | 0 |
| The snapshot of a new slot has the commits before its position, and no others | 494 | 0 |
| A restore has the rows of its time | 96 | 0 |
| P3, P5: an acknowledged commit is stored | 54,090 | 0 |
| A failed commit is absent | 6,930 | 0 |
| P2: a first statement is fresh | 46,916 | 0 |
| P2: so is each later one at READ COMMITTED | 18,604 | 0 |
| The snapshots of a transaction are equal, or at READ COMMITTED do not decrease | 45,165 | 0 |
| P2: commit timestamps follow real time | 54,113 | 0 |
| P2: max_staleness holds | 12,195 | 0 |
| A read uses the given timestamp | 9,047 | 0 |
| A future or expired timestamp is refused | 577 | 0 |
| A write at a given timestamp is refused | 243 | 0 |
| A write at SERIALIZABLE is refused | 263 | 0 |
| No 72000 within the retention | 116,195 | 0 |
| No rerun after the client has rows | 25,333 | 0 |
| No 40001 for a transaction that arrives whole | 18,805 | 1 false alarm (c) |
| No 40001 for increments | 23,010 | 0 |
| With row locks, no 40001 at READ COMMITTED unless a gateway or meta has a fault | 18,253 | 0 |
| 23505 names a unique index | 1,914 | 0 |
| An abandoned commit has the documented outcome | 1,438 | 0 |
| P5: a dead writer's locks end within 5 s | 494 | 0 |
| Sequence values are unique | 3,515 | 0 |
| A sequence value exceeds those that any gateway has returned before its request | 3,515 | 0 |
| ON CONFLICT DO NOTHING returns a key to one transaction | 1,630 | 0 |
| A worker that commits has deleted the row that SKIP LOCKED returned | 3,995 | 0 |
| A read at a reported time or a named snapshot has the commits before that request, and none after it | 1,776 | 0 |
| A migration that locks its tables first commits, if no fault or other migration overlaps it | 0 | 0 |
| Without a fault, a migration fails no writer that can be rerun | 181 | 0 |
| GRANT and REVOKE apply at once | 2,495 | 0 |
| statement_timeout holds | 1,939 | 0 |
| Each error has an expected SQLSTATE | 116,195 | 0 |
| No outage or unknown outcome without a fault | 30,569 | 0 |
| A read takes under 2 s without a fault | 10,970 | 0 |
| Clients resume within 1.5 s after the loss of a node | 10 | 0 |
| Clients resume within 3 s in the partition of a zone | 1 | 0 |
| A statement on an unavailable range fails in time | 3 | 0 |
| The commit timestamps of a stream ascend, and lie above its start and its keepalives | 70,750 | 0 |
| The feed reaches the last commit | 3 | 0 |
| The continuous backup can be restored to each commit | 6 | 0 |
| The cluster recovers from each fault | 70 | 0 |
| No node exits | 5 | 0 |
| P6: a node with an old or empty disk gets a new ID | 7 | 0 |
| tessel verify succeeds | 5 | 0 |

## The runs

Most had a retention of 10 or 12 s. "All staged" is `--set tessel.staging_threshold=1`.

| Commit | Seed | Profile | Transactions | Faults | Results checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `28bacf91` | 2 | `mixed` `--feed` | 21,830 | 14 | 45,760 | 0 |
| `28bacf91` | 3 | `imports` `--feed` | 9,326 | 10 | 15,784 | 0 |
| `045e5419` | 4 | `imports` `--upgrade-from` 0.3.0 | 11,180 | 11 | 19,413 | **1** (K591) |
| `842db0e2` | 5 | `mixed` `--max-fan-out 2` | 30,516 | 19 | 65,312 | 0 |
| `10f6a317` | 6 | `mixed` `--restores 6` | 16,098 | 10 | 33,651 | 0 |
| `c697bd53` | 7 | `locks` `--max-fan-out 1` | 21,562 | 16 | 47,919 | 0 |
| `a1900188` | 8 | `mixed` `--feed` `--max-fan-out 2` | 20,628 | 14 | 43,705 | 0 |
| `ec996953` | 9 | `mixed` `--feed` `--restores 2`, four kinds of fault | 21,605 | 13 | 46,035 | **1** slow read (a) |
| `a5320ecb` | 10 | `imports` `--feed` `--restores 3` | 18,574 | 19 | 31,507 | 0 |
| `865bbb04` | 11 | `mixed` `--feed`, all staged | 18,770 | 12 | 38,434 | 1 false alarm (b) |
| `244c5604` | 12 | `batches` `--feed` `--restores 3` `--max-fan-out 2` | 34,557 | 13 | 77,895 | 0 |
| `10d0f134` | 20 | `mixed` `--feed` `--restores 4` `--max-fan-out 2` | 32,286 | 16 | 67,906 | 0 |
| `c9f64d68` | 21 | `mixed` `--feed` `--restores 2`, all staged | 18,440 | 13 | 37,647 | 1 false alarm (c) |
| `25e925b6` | 22 | `mixed` `--upgrade-from` 0.3.0 | 25,666 | 11 | 55,435 | 0 |
| `25e925b6` | 23 | `locks` `--feed` `--max-fan-out 1` | 18,897 | 13 | 41,769 | 0 |
| `25e925b6` | 24 | `storm` `--max-fan-out 2` | 20,906 | 12 | 43,072 | 0 |

- (a) A read of four statements took 2.2 s without a fault, at a load average near 150. It was not traced.
- (b) A waiting `DELETE` skipped the rows that one transaction had deleted and inserted again, as PostgreSQL does. The model now allows that.
- (c) `ON CONFLICT` got the documented 40001 beside an unfinished index build. The checker now allows that.

## Separate scripts

The checker's tables are small, and its SQL is narrow. So separate scripts tested these on real processes, under faults and churn unless stated otherwise. They found nothing beyond the table above.
They ran on the code of their time, not on the final one.

| Subject | Method | Checked |
| --- | --- | --- |
| Partition policies, on 0.3.0 | Partitions of 4 s with prepared regions. No acknowledged row expires early, and segments equal rows. | 468 snapshots |
| Foreign keys, advisory locks, writes in `WITH`, enums, domains and `ADD PRIMARY KEY`, on 0.3.0 | No orphan, no ticket taken twice, no lost or repeated row | 1,249 snapshots |
| Subscriptions, on 0.3.0 | Each snapshot equals the publisher after a whole transaction, which also crashes. | 1,300 snapshots |
| Cached results, rounded bounds and top-N, two thirds on 0.3.0 | Each result equals the row store's in the same snapshot. The stores' counters of delta merges reached only 12. | 8,742 results |
| Loads as files | Sorted loads into new key ranges, with rollbacks, duplicates and competing loads, under crashes of stores | 102 committed loads |
| Large `UPDATE`, `DELETE` and upserts | Random transactions with savepoints, cursors and a second session, compared with PostgreSQL statement by statement | 7,586 statements |
| The same with loads, beside point writers and index builds | Each block of rows is whole, fresh and repeatable in the past. | Over 3,000 snapshots |
| Index builds | Writers swap unique values and stage large changes meanwhile. `tessel verify` follows each build. | 78 builds |
| A PostgreSQL subscriber | Each of its snapshots equals Tessel after a whole transaction. Without faults, 26 cases of types and schema changes. | 1,084 snapshots |
| Restores to a time | Beside large statements and expiry, half of them during the faults. Without faults, `pg_dump` of a new cluster after each of 9 steps of DDL. | 58 and 9 restores |
| A loss of writes | The feed and the continuous backup fail, and what the backup has covered stays restorable. | 1 run |
| The upgrade from 0.3.0 | A stop under load, with a named snapshot, a policy and a backup | 1 run |

## Not tested

Unsynced writes, TLS, full and damaged disks, S3, separate machines, the promised lag of the continuous backup, and `verify --repair` on real processes.
Damage to a continuous backup is barely tested: of 30 restores with one random file damaged, one was refused, and the others had the right rows.
An upsert of up to 9,000 rows whose arbiter is a unique index, and not the primary key, took 25 to 100 s on the overloaded machine. That was not traced, or compared with 0.3.0.
