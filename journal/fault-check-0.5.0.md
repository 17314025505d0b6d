# The fault check of 0.5.0

A model that wrote none of the product ran [`scripts/history_checker`](../scripts/history_checker/README.md) on real processes while the release was being built, on 4 cores of a machine with a load average of 100 to 250.
No run lost an acknowledged write or returned a wrong result. The one bug, [K710](bugs/K710.md), was an error message.

## What the checker has gained

| Gap of [the previous check](fault-check-0.4.0.md#not-tested) | Now |
| --- | --- |
| Unsynced writes | Each node, and the backup, runs on its own ext4 image, which is shut down without a flush. A build without the `fsync` of the Raft log failed the first such fault, with 73 wrong results. |
| Damaged and full disks | A bit flip, a zeroed block, a truncation or a deletion in a log, a manifest, an sstable, a marker or all segments, also while the only other current replica is paused. File systems that really fill. |
| Partitions, foreign keys, advisory locks, subscriptions | Clients with checks of their own, beside a PostgreSQL that crashes |
| The lag of the continuous backup; a statement that hangs, as in K595 | A check each |
| Owners were reached only with `--max-fan-out` | Runs with 18 and 66 stores |
| Upgrades from before 0.3.0 | `upgrade.py` |

## The promises

The six runs on `bc82a19c` have the final product code, and four of them have 18 stores. They had 124,186 transactions, 81 faults and 16,076 region changes. A check with a count of 0 was not reached.

| Promise | Checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals the model at the statement's snapshot | 265,999 | 0 |
| The same at a follower | 57,144 | 0 |
| The same through an index | 11,399 | 0 |
| The same at a given timestamp | 10,407 | 0 |
| The same with max_staleness | 6,899 | 0 |
| The same for a cursor | 552 | 0 |
| The same around ROLLBACK TO | 3,569 | 0 |
| The same on the table of transactions above 512 KiB | 8,957 | 0 |
| The same for the catalog | 733 | 0 |
| The same on a table that is truncated, dropped and replaced | 12,060 | 0 |
| The same on the tables of backfills and rebuilds | 19,089 | 0 |
| The same on balances that may not become negative | 12,738 | 0 |
| P6: the same around a disk fault | 75,185 | 0 |
| The same for a transaction whose late snapshot suggests a rerun | 2,226 | 0 |
| P3: the same for all rows at the end | 576 | 0 |
| No commit overwrites a version that it has not seen | 20,272 | 0 |
| No commit changes a row that FOR UPDATE or FOR SHARE holds | 2,554 | 0 |
| A statement sees the commit that wrote a row that its transaction holds | 275 | 0 |
| No schema change of a table lies between a write of it and the commit | 5,751 | 0 |
| The same for a writer that only reads the table, or matches no row of it | 4,053 | 1 false alarm (d) |
| A migration reads every commit that has used a table that it changes | 45 | 0 |
| A valid unique index has no duplicate | 0 | 0 |
| A data or constraint error has a cause in the model | 3,386 | 0 |
| A transaction of the feed has exactly the changes of its commit timestamp | 66,048 | 0 |
| The feed omits no commit, also before a keepalive's position and after a reconnection | 69,421 | 0 |
| The snapshot of a new slot has the commits before its position, and no others | 429 | 0 |
| A restore has the rows of its time | 96 | 0 |
| P3, P5: an acknowledged commit is stored | 70,727 | 0 |
| A failed commit is absent | 7,866 | 0 |
| P2: a first statement is fresh | 44,443 | 0 |
| P2: so is each later one at READ COMMITTED | 14,851 | 0 |
| The snapshots of a transaction are equal, or at READ COMMITTED do not decrease | 35,089 | 0 |
| P2: commit timestamps follow real time | 70,752 | 0 |
| P2: max_staleness holds | 5,840 | 0 |
| A read uses the given timestamp | 3,616 | 0 |
| A future or expired timestamp is refused | 278 | 0 |
| A write at a given timestamp is refused | 128 | 0 |
| A write at SERIALIZABLE is refused | 139 | 0 |
| No 72000 within the retention | 124,186 | 0 |
| No rerun after the client has rows | 18,085 | 0 |
| No 40001 for a transaction that arrives whole | 27,786 | 0 |
| No 40001 for increments | 38,586 | 0 |
| With row locks, no 40001 at READ COMMITTED unless a gateway or meta has a fault | 20,969 | 0 |
| 23505 names a unique index | 1,578 | 0 |
| An abandoned commit has the documented outcome | 578 | 0 |
| P5: a dead writer's locks end within 5 s | 213 | 0 |
| Sequence values are unique | 860 | 0 |
| A sequence value exceeds those that any gateway has returned before its request | 860 | 0 |
| ON CONFLICT DO NOTHING returns a key to one transaction | 977 | 0 |
| A worker that commits has deleted the row that SKIP LOCKED returned | 2,136 | 0 |
| A read at a reported time or a named snapshot has the commits before that request, and none after it | 1,409 | 0 |
| A migration that locks its tables first commits, if no fault or other migration overlaps it | 2 | 0 |
| Without a fault, a migration fails no writer that can be rerun | 498 | 0 |
| GRANT and REVOKE apply at once | 1,161 | 0 |
| A partitioned table has each commit at or before the snapshot once, unless it may have expired, and no other | 2,027 | 0 |
| No snapshot has a row whose foreign key lacks its key | 1,239 | 0 |
| No two holders of an advisory lock commit the same value of its counter | 1,090 | 0 |
| A snapshot of a subscriber equals its PostgreSQL after a whole transaction, and no earlier one than before | 2,361 | 0 |
| The subscriber reaches the last transaction | 2 | 0 |
| Each error of those clients has an expected SQLSTATE | 14,256 | 0 |
| No request lasts until its client's timeout of 100 s | 124,186 | 1 false alarm (e) |
| statement_timeout holds | 3,429 | 0 |
| Each error has an expected SQLSTATE | 124,186 | 0 |
| No outage or unknown outcome without a fault | 24,218 | 0 |
| A read takes under 2 s without a fault | 4,111 | 0 |
| Clients resume within 1.5 s after the loss of a node | 17 | 0 |
| Clients resume within 3 s in the partition of a zone | 2 | 0 |
| A statement on an unavailable range fails in time | 1 | 0 |
| The commit timestamps of a stream ascend, and lie above its start and its keepalives | 69,421 | 0 |
| The feed reaches the last commit | 3 | 0 |
| The continuous backup can be restored to each commit | 6 | 0 |
| The continuous backup is under 10 s behind, also after the loss of one node | 58 | 0 |
| A node that exits on a damaged disk names the remedy | 4 | 0 |
| The cluster recovers from each fault | 87 | 0 |
| No node exits | 6 | 0 |
| P6: a node with an old or empty disk gets a new ID | 2 | 0 |
| tessel verify succeeds | 6 | 0 |

## The runs

| Commit | Seed | Profile and flags | Transactions | Faults | Results checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `c6750bfe` | 1 | `mixed` `--stores 18 --feed --restores 2` | 23,652 | 16 | 49,670 | 0 |
| `c6750bfe` | 2 | `light` `--features --loop-disks --restores 1`, some faults | 14,037 | 14 | 29,779 | **1** (K710); the harness failed before the last scan |
| `c6750bfe` | 3 | `mixed` `--feed --features --restores 2`, some faults | 21,537 | 12 | 46,545 | 0 |
| `c6750bfe` | 4 | `batches` `--stores 18 --loop-disks --features --feed` | 30,968 | 17 | 69,991 | 2 false alarms (a) |
| `f4f0c1d4` | 5 | `mixed` `--max-fan-out 2 --feed --features --restores 2 --loop-disks` | 21,233 | 20 | 44,201 | **1** (K710) |
| `f4f0c1d4` | 6 | `imports` `--feed --restores 6 --loop-disks`, some faults | 10,987 | 14 | 17,794 | 0 |
| `a4f45e23` | 8 | `mixed` `--set tessel.staging_threshold=1 --max-fan-out 2 --features --feed --restores 2 --loop-disks` | 14,152 | 13 | 27,726 | 11 false alarms (b) |
| `a4f45e23` | 9 | `locks` `--stores 18` | 16,945 | 23 | 37,850 | 0 |
| `a4f45e23` | 10 | `light` `--stores 66 --loop-disks --feed --restores 2 --region-size 64KiB` | 10,702 | 18 | 22,717 | **1** (K710), **1** slow (c) |
| `92f503f2` | 12 | `items` `--max-fan-out 2` | 16,552 | 15 | 31,856 | **1** slow (c) |
| `92f503f2` | 13 | `storm` `--max-fan-out 2` | 15,996 | 13 | 34,458 | **1** (K710) |
| `d1fce0dc` | 15 | `imports` `--region-size 16MiB --upgrade-from 0.4.0 --feed --features --restores 3 --loop-disks`, some faults | 7,071 | 10 | 11,680 | **1** slow (c) |
| `deae5122` | 16 | `batches` `--stores 18 --feed --loop-disks` | 16,144 | 10 | 36,584 | **6** slow (c) |
| `deae5122` | 17 | `locks` `--max-fan-out 2` | 10,824 | 17 | 23,843 | 0 |
| `bc82a19c` | 21 | `mixed` `--stores 18 --features --feed --restores 3 --loop-disks` | 26,881 | 20 | 56,257 | 2 false alarms (d, e) |
| `bc82a19c` | 22 | `batches` `--stores 18 --feed --loop-disks` | 40,008 | 15 | 91,293 | 0 |
| `bc82a19c` | 23 | `migrations` `--max-fan-out 2` | 20,687 | 13 | 43,117 | 0 |
| `bc82a19c` | 24 | `imports` `--region-size 16MiB --upgrade-from 0.4.0 --feed --restores 2 --loop-disks` | 10,617 | 10 | 18,173 | 0 |
| `bc82a19c` | 25 | `light` `--stores 18 --features --restores 1`, some faults | 12,361 | 15 | 26,234 | 0 |
| `bc82a19c` | 26 | `locks` `--stores 18` | 13,632 | 8 | 30,925 | 0 |

- (a) Reads of a subscriber during its initial copy, which have no promise. The clients now start after it.
- (b) Ten statements got 53100 because the machine's own disk was full. A `DROP COLUMN` failed with 58000 after 35 s, over two outages; it had probably waited for a table lock during the first.
- (c) Three recoveries from the loss of a node exceeded 1.5 s, and six transactions of reads exceeded 2 s, on cores that other tests saturated (K34).
- (d) A writer with a cursor had only read a table, another transaction added a column to it, and the writer committed. The manual allows that, and the checker is stricter. It repeats without a fault, also on 0.4.0; after `TRUNCATE` or a locked `UPDATE`, the writer gets 40001. The check is unchanged.
- (e) A statement waited 100 s for a row whose holder, a client of the checker, stayed open for 111 s. The check is unchanged.

## Other checks

| Subject | Method | Commit | Result |
| --- | --- | --- | --- |
| Upgrades | `upgrade.py`: 0.1.0 (`50e1114`), 0.2.2 (`a6c79c1`) and 0.4.0 (`c6750bfe`) are killed under load, opened, loaded and killed again, and their backups are restored | `bc82a19c` | Every acknowledged transfer, and no failed one |
| Chaos under the race detector | 5 and 4 minutes with `--max-fan-out 2` and a continuous backup | `9f327099`, `bc82a19c` | 27 and 18 faults, 8,048 and 5,236 results, no race, no violation. The second run skipped 530 results. |
| The 99 regression cases of earlier releases | Each on a cluster of its own | `c6750bfe`, `bc82a19c` | 98 hold. One inserts a key in two sessions from one thread, so it now waits for its own row lock, as in PostgreSQL. It holds with a second thread. |
| [Mutations](mutations.md#the-full-run-of-050) | All, and 6 new ones | Several | 5 survived and 3 did not compile. Each is now caught; the control of one was cut off by a timeout. |
| Installation | `.ci/test-install`, and the README's demo from a clone | `bc82a19c` | The archive, the package and the clone run the demo |
| Row locks against PostgreSQL | Generated interleavings of three sessions at `READ COMMITTED` with one waiter at a time, on real processes, with 364 region changes and 12 kills of stores between the steps | `c6750bfe` | 2,508 steps, 522 with a waiter, no difference |
| `NOT EXISTS` of 120,000 rows in 1.5 million, with a budget of 75 MiB ([K380](bugs/K380.md)) | `psql`, three runs each: without statistics, with them, and without the index | `f4f0c1d4` | The right 4,616 rows in 0.44 to 1.5 s, 0.37 to 0.51 s and 0.68 to 0.74 s |
| The console | Chromium, driven by Playwright | `f4f0c1d4` | One row for a transaction, with its holder. Tab leaves the heat map. The focus, a held click and a selection outlast refreshes. The holder's name was cut off, and now wraps. |
| Pruned broadcasts | 11 kinds of join on the first key column, for pairs of 21 types, against PostgreSQL | `f4f0c1d4` | 1,914 results, no difference |
| Deferred rows | Generated queries against PostgreSQL, beside paused and abandoned commits | `78bde082` | 779 equal, 1 timeout |
| Large statements, files of log entries and of tombstones, merged segments | Four writers of 30,000 rows each, with savepoints, on shared segments, under power loss and damage | `d1fce0dc`, `8960f4e3` | 214 large commits; 7,816 blocks equal their models |
| Concurrent batches of a subscription | Changes of keys and unique values, `TRUNCATE` and transactions of 18 MB, under faults | `2914fbdd` | 16,073 transactions; 1,851 snapshots, in 144 states, equal PostgreSQL's |
| Copies of the catalog (K149) | Schema changes race with the loss of its majority, while gateways restart, pause or lose meta | `8960f4e3` | 21 outages with 2,219 answers, none stale; no lost write |
| A damaged continuous backup | Each of 22 files is deleted, cut or changed, and two times are restored | `f4f0c1d4` | 92 refused, 142 right, none wrong |

## Changes of tests in 0.4.0

| Change | Judgment |
| --- | --- |
| `c1d1997f`: the checker accepts a 40001 with the message of an unfinished index build | Weaker than needed: it accepted that message for any transaction at any time, and it broke `self_test.py`. It now needs an `ON CONFLICT` on that table, beside a build of its unique index or after a failed one. |
| `17114f73`: a waiting statement may skip a row that one commit has deleted and inserted again | As strict as PostgreSQL allows. It needs a commit in the wait that has deleted that key's range. |
| `980db522`: the streams of a store's replacement must exceed 60% of their limit, instead of lying within 15% | Weaker: it also dropped two cluster sizes, and never asserted the senders or the receivers. The old bound did fail by chance: 25 runs gave 81% to 99%. The sizes are back, the counts are asserted, and the bound is 70%, or 97% for one sender. |
| `4a1594c0`: the test of joining empty segments became a unit test and a test without merges | As strict for the joining. Neither merges regions any more, but small regions share a segment before they merge, so the old test's precondition cannot hold. |

## Wrong guesses and leads

- Most inserts into a table with partitions of 4 s failed with 23514. A table lock took 2 to 3 s beside abandoned commits, and its waiters poll, so back-to-back migrations starved the policy for a minute, without a log line. The manual warns only of long migrations. Not pursued.
- With statements of 12,000 rows, the checker's replay of 4 minutes had not ended after 15, so that run is unchecked. A script with a model for each block of rows replaced it.
- The console once counted 4 locks for 3 locked rows and a waiter, 5 s after a presplit. Not traced.

## Not tested

Separate machines, TLS under faults, S3, `verify --repair` on real processes, steps of the gateways' and stores' clocks, and a rolling upgrade, for which no second binary exists yet. The load was a few hundred transactions a second.
