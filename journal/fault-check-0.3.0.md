# The fault check of 0.3.0

Independent testing ran [`scripts/history_checker`](../scripts/history_checker/README.md) on real processes while the release was being built, on 4 cores of an overloaded machine. The faults were kills, pauses, partitions, old and empty disks, slow meta disks and steps of the meta nodes' clocks, under region churn. [Its model was rewritten](history-checker-flags.md) for statement snapshots and row locks. The workload gained migrations of several statements, overdraft guards, `FOR SHARE`, `SKIP LOCKED`, idempotency keys, reads at reported times, imports and named snapshots.

## Finds

All four came with the row locks, no release had them, and each is fixed.

| | Find | Cause | Fixed by |
| --- | --- | --- | --- |
| 1 | A `REPEATABLE READ` transaction that arrived whole got 40001: 97 of 4,462 whole transactions on hot rows. | Its reruns did not keep their row locks. | `22b115f` |
| 2 | A `REPEATABLE READ` pipeline inserted a key that its snapshot had, once another transaction had deleted it. | The commit checked only the newest version. | `95f12b8` |
| 3 | Each migration with an increment failed with 72000, once garbage collection had run. | It read the row at timestamp 0. Only a short retention shows that in a test. | `17d5797` |
| 4 | A waiting `DELETE` removed a part of the rows that a later transaction had inserted. | It took a new row under the key of a deleted one for that row. | `086877b` |

## The promises, after those fixes

The last 11 runs below had 243,207 transactions, 125 faults and 22,897 region changes. 0 results were skipped near a commit whose timestamp was lost.

| Promise | Checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals the model at the statement's snapshot | 500,012 | 0 |
| The same at a follower | 119,201 | 0 |
| The same through an index | 34,993 | 0 |
| The same at a given timestamp | 36,254 | 0 |
| The same with max_staleness | 24,589 | 0 |
| The same for a cursor | 2,564 | 0 |
| The same around ROLLBACK TO | 7,074 | 0 |
| The same on the table of transactions above 512 KiB | 24,088 | 0 |
| The same for the catalog | 2,346 | 0 |
| The same on a table that is truncated, dropped and replaced | 29,641 | 0 |
| The same on the tables of backfills and rebuilds | 25,576 | 0 |
| The same on balances that may not become negative | 10,907 | 0 |
| P6: the same around a disk fault | 116,361 | 0 |
| The same for a transaction whose late snapshot suggests a rerun | 5,661 | 0 |
| P3: the same for all rows at the end | 1,056 | 0 |
| No commit overwrites a version that it has not seen | 42,384 | 0 |
| No commit changes a row that FOR UPDATE or FOR SHARE holds | 6,428 | 0 |
| A statement sees the commit that wrote a row that its transaction holds | 790 | 0 |
| No schema change of a table lies between a write of it and the commit | 17,983 | 0 |
| The same for a writer that only reads the table, or matches no row of it | 9,047 | 0 |
| A migration reads every commit that has used a table that it changes | 103 | 0 |
| A valid unique index has no duplicate | 59 | 0 |
| A data or constraint error has a cause in the model | 7,376 | 0 |
| P3, P5: an acknowledged commit is stored | 112,545 | 0 |
| A failed commit is absent | 13,877 | 0 |
| P2: a first statement is fresh | 104,468 | 0 |
| P2: so is each later one at READ COMMITTED | 36,208 | 0 |
| The snapshots of a transaction are equal, or at READ COMMITTED do not decrease | 85,361 | 0 |
| P2: commit timestamps follow real time | 112,562 | 0 |
| P2: max_staleness holds | 20,903 | 0 |
| A read uses the given timestamp | 14,001 | 0 |
| A future or expired timestamp is refused | 597 | 0 |
| A write at a given timestamp is refused | 314 | 0 |
| A write at SERIALIZABLE is refused | 310 | 0 |
| No 72000 within the retention | 243,207 | 0 |
| No rerun after the client has rows | 44,334 | 0 |
| No 40001 for a transaction that arrives whole | 43,004 | **1** |
| No 40001 for increments | 51,040 | 0 |
| With row locks, no 40001 at READ COMMITTED without a fault | 18,941 | 0 |
| 23505 names a unique index | 5,828 | 0 |
| An abandoned commit has the documented outcome | 1,190 | 0 |
| P5: a dead writer's locks end within 5 s | 447 | 0 |
| Sequence values are unique | 8,247 | 0 |
| A sequence value exceeds those that any gateway has returned before its request | 8,247 | 0 |
| ON CONFLICT DO NOTHING returns a key to one transaction | 1,789 | 0 |
| A worker that commits has deleted the row that SKIP LOCKED returned | 3,973 | 0 |
| A read at a reported time or a named snapshot has the commits before that request, and none after it | 3,668 | 0 |
| A migration that locks its tables first commits, if no fault or other migration overlaps it | 7 | 0 |
| Without a fault, a migration fails no writer that can be rerun | 1,285 | 0 |
| GRANT and REVOKE apply at once | 4,977 | 0 |
| statement_timeout holds | 4,757 | 0 |
| Each error has an expected SQLSTATE | 243,207 | 0 |
| No outage or unknown outcome without a fault | 67,689 | 0 |
| A read takes under 2 s without a fault | 20,029 | 0 |
| Clients resume within 1.5 s after the loss of a node | 13 | 0 |
| Clients resume within 3 s in the partition of a zone | 3 | 0 |
| A statement on an unavailable range fails in time | 38 | 0 |
| The cluster recovers from each fault | 136 | 0 |
| No node exits | 11 | 0 |
| P6: a node with an old or empty disk gets a new ID | 10 | 0 |
| tessel verify succeeds | 11 | 0 |

## The runs

| Commit | Seed | Profile | Transactions | Faults | Results checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `22b115f` | 41 | `locks` | 23,398 | 12 | 53,612 | 1 false alarm (a) |
| `22b115f` | 42 | `items` `--max-fan-out 1` | 23,223 | 10 | 44,851 | **1** (find 2), 1 false alarm (b) |
| `22b115f` | 43 | `clock`, some kinds of fault | 27,717 | 15 | 45,542 | 0 |
| `22b115f` | 44 | `parallel_migrations` | 21,319 | 12 | 44,214 | 0 |
| `22b115f` | 45 | `locks`, some kinds of fault | 26,189 | 21 | 58,661 | **1** late resumption |
| `22b115f` | 46 | `storm` `--max-fan-out 1` | 23,823 | 13 | 49,715 | 0 |
| `22b115f` | 47 | `bulk` | 18,253 | 8 | 40,024 | 0 |
| `22b115f` | 48 | `schema` | 21,823 | 12 | 38,205 | **1** (find 2) |
| `664f3fc` | 51 | `mixed` | 19,418 | 16 | 39,238 | **1** late resumption |
| `664f3fc` | 52 | `mixed` `--max-fan-out 2` | 31,422 | 20 | 64,624 | 0 |
| `664f3fc` | 53 | `locks` `--max-fan-out 1` `--hold-seconds 35` `--retention-seconds 8`, some kinds of fault | 30,863 | 5 | 72,830 | 0 |
| `1ea5ebe` | 54 | `mixed` | 89,286 | 43 | 185,092 | **21** (find 3), **6** late resumptions, 1 false alarm (c) |
| `1ea5ebe` | 55 | `light` `--hold-seconds 4`, some kinds of fault | 24,079 | 14 | 51,201 | 0 |
| `e038f81` | 56 | `mixed` `--hold-seconds 4`, some kinds of fault | 37,969 | 15 | 80,650 | 0 |
| `36d910a` | 57 | `imports` `--retention-seconds 12` | 14,672 | 12 | 26,298 | **3** (find 4) |
| `f1c790e` | 58 | `parallel_migrations` `--retention-seconds 8` | 13,413 | 10 | 27,764 | 0 |
| `f1c790e` | 59 | `items` `--retention-seconds 8` | 18,755 | 10 | 36,049 | **156**, from 2 statements (find 4) |
| `f1c790e` | 60 | `storm` `--stores 18`, some kinds of fault | 21,159 | 13 | 44,386 | 0 |
| `f1c790e` | 62 | `clock` `--retention-seconds 12` `--max-fan-out 1` | 37,047 | 14 | 53,108 | 0 |
| `086877b` | 63 | `items` `--retention-seconds 8` | 23,242 | 12 | 44,728 | 0 |
| `086877b` | 64 | `imports` `--retention-seconds 12` | 14,871 | 9 | 26,533 | 0 |
| `c81d03d` | 65 | `mixed` | 70,186 | 23 | 151,224 | 0 |
| `c81d03d` | 66 | `migrations` `--retention-seconds 10` | 13,409 | 11 | 28,154 | 0 |
| `c81d03d` | 67 | `locks` `--max-fan-out 2` | 11,364 | 11 | 25,317 | 0 |
| `5b83dd8` | 68 | `schema` `--retention-seconds 10` | 23,220 | 6 | 43,576 | **1** (d) |
| `5b83dd8` | 69 | `bulk` `--retention-seconds 10` | 11,093 | 8 | 24,527 | 0 |
| `8a0da9e` | 70 | `mixed` | 45,876 | 22 | 97,593 | 0 |
| `8a0da9e` | 71 | `clock`, some kinds of fault | 15,299 | 10 | 27,061 | 0 |
| `8a0da9e` | 72 | `storm` | 8,222 | 7 | 17,958 | 0 |
| `8a0da9e` | 73 | `parallel_migrations` | 6,425 | 6 | 13,341 | 0 |

A late resumption took 1.5 to 3.3 s after the loss of a node, on saturated cores ([K34](bugs/K34.md)). Until seed 54, the migrations also locked the table that the probes write. With the profile `light`, 14 such faults took at most 0.87 s, and 0.97 s in 0.2.2.

The checker was corrected after each false alarm:

- (a) A guarded debit in a pipeline is an increment, so it may share a commit timestamp with another.
- (b) A `DELETE` had found no row, and the next statement met one that was inserted in between.
- (c) A read at a given timestamp had lost its connection before it reported its snapshot.

(d) is a documented error, which the check does not exempt: a whole `TRUNCATE` got 40001 and no rerun, because the catalog's region was unavailable while it reserved an ID. It committed nothing.

Three clusters of 0.2.2 were killed under load and restarted with `1dbeddc`, while the clients went on. No result was wrong, and no commit was lost.

## The new checks fail on 0.2.2

One `mixed` run of `a6c79c1`, with 35 faults:

| Check | Checked | Violations |
| --- | --- | --- |
| A migration reads every commit that has used its table | 68 | 10 |
| No schema change lies between a writer's read and its commit | 4,039 | 7 |
| Results on migrated tables, such as a rebuild that lacked a payment ([K332](bugs/K332.md)) | 4,836 | 72 |
| A sequence value exceeds the earlier ones of any gateway | 3,543 | 2,128 |
| An idempotency key has one winner | 1,130 | 143 |
| A read at a reported time | 354 | 99 |

The self-test corrupts one record for each check, and detected 71 of 71 corruptions.

## Variations

| Subject | Method | Result |
| --- | --- | --- |
| Migrations (K332, K336, K337) | 1,814 random interleavings of one of 52 migrations (4 of them unsupported) and one of 29 writers, at both levels, whole and statement by statement, also with writers that outlast the wait of 1 s. The final tables must equal a serial order. | All did but one, which equals PostgreSQL's result: at `REPEATABLE READ`, a backfill after a later lock missed a row, as documented. 191 had a 40001 that PostgreSQL does not give; those that were read are documented conflicts. On 0.2.2, 3 of 150 were not serial, one of them unlike in PostgreSQL, and 28 had such a 40001. |
| A table without a majority (K147) | `TRUNCATE`, `DROP` and `RENAME`, beside a paused commit | Each committed in 3 to 7 s, and the writer's rows arrived in the new table. |
| One clock | 21 ways to obtain a time, 12 times each, after steps of the clock | Each read showed the commit before, and not the one after. |
| Sequences | 9 forms of statement on 3 gateways; `setval`, `RESTART` and `RESTART IDENTITY` | Ordered |
| `tessel node abandon` | 16 losses of one or two stores under load, with lagging, old and empty disks | Each table gave an error or all acknowledged rows. After `accept_data_loss`, the indexes equaled their tables. No abandoned node rejoined. |

## The release's code

Commits with several decisions, reads from any two replicas, the recovery of row locks, layered segments, partitions and foreign keys came after the runs above. The checker was [made stricter](history-checker-flags.md#a-review-of-the-checker) first, and got the fault `short_stalls` and the profile `batches`. It ran on 4 cores of an overloaded machine.

| | Find | State |
| --- | --- | --- |
| 5 | Two transactions won one idempotency key after faults of stores only, and one failed at its commit. | Fixed: [K441](bugs/K441.md) |
| 6 | An outage of the catalog during the reservation of an ID gave 40001, as in (d) above. | Fixed: it is 58000 |
| 7 | A commit that spanned the loss of a majority got 40001 without a conflict. | Open: [K442](bugs/K442.md) |

No run had a wrong committed result or a lost write. The 9 runs of the frozen code, `618ceff1`, had 96,894 transactions, 57 faults and 9,966 region changes. 0 results were skipped near a commit whose timestamp was lost.

| Promise | Requests checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals the model at the statement's snapshot | 194,552 | 0 |
| The same at a follower | 48,405 | 0 |
| The same through an index | 14,739 | 0 |
| The same at a given timestamp | 18,473 | 0 |
| The same with max_staleness | 8,776 | 0 |
| The same for a cursor | 1,038 | 0 |
| The same around ROLLBACK TO | 2,694 | 0 |
| The same on the table of transactions above 512 KiB | 9,763 | 0 |
| The same for the catalog | 969 | 0 |
| The same on a table that is truncated, dropped and replaced | 10,539 | 0 |
| The same on the tables of backfills and rebuilds | 7,796 | 0 |
| The same on balances that may not become negative | 6,430 | 0 |
| P6: the same around a disk fault | 43,387 | 0 |
| The same for a transaction whose late snapshot suggests a rerun | 1,913 | 0 |
| P3: the same for all rows at the end | 864 | 0 |
| No commit overwrites a version that it has not seen | 13,055 | 0 |
| No commit changes a row that FOR UPDATE or FOR SHARE holds | 1,462 | 0 |
| A statement sees the commit that wrote a row that its transaction holds | 193 | 0 |
| No schema change of a table lies between a write of it and the commit | 4,324 | 0 |
| The same for a writer that only reads the table, or matches no row of it | 2,080 | 0 |
| A migration reads every commit that has used a table that it changes | 23 | 0 |
| A valid unique index has no duplicate | 7 | 0 |
| A data or constraint error has a cause in the model | 2,472 | 0 |
| P3, P5: an acknowledged commit is stored | 43,173 | 0 |
| A failed commit is absent | 5,288 | 0 |
| P2: a first statement is fresh | 36,413 | 0 |
| P2: so is each later one at READ COMMITTED | 14,813 | 0 |
| The snapshots of a transaction are equal, or at READ COMMITTED do not decrease | 30,731 | 0 |
| P2: commit timestamps follow real time | 43,177 | 0 |
| P2: max_staleness holds | 7,386 | 0 |
| A read uses the given timestamp | 7,303 | 0 |
| A future or expired timestamp is refused | 130 | 0 |
| A write at a given timestamp is refused | 74 | 0 |
| A write at SERIALIZABLE is refused | 64 | 0 |
| No 72000 within the retention | 96,894 | 0 |
| No rerun after the client has rows | 15,682 | 0 |
| No 40001 for a transaction that arrives whole | 16,431 | 0 |
| No 40001 for increments | 23,135 | 0 |
| With row locks, no 40001 at READ COMMITTED unless a gateway or meta has a fault | 15,804 | 0 |
| 23505 names a unique index | 1,710 | 0 |
| An abandoned commit has the documented outcome | 628 | 0 |
| P5: a dead writer's locks end within 5 s | 246 | 0 |
| Sequence values are unique | 4,632 | 0 |
| A sequence value exceeds those that any gateway has returned before its request | 4,632 | 0 |
| ON CONFLICT DO NOTHING returns a key to one transaction | 530 | 0 |
| A worker that commits has deleted the row that SKIP LOCKED returned | 1,149 | 0 |
| A read at a reported time or a named snapshot has the commits before that request, and none after it | 1,600 | 0 |
| A migration that locks its tables first commits, if no fault or other migration overlaps it | 0 | 0 |
| Without a fault, a migration fails no writer that can be rerun | 217 | 0 |
| GRANT and REVOKE apply at once | 2,156 | 0 |
| statement_timeout holds | 1,610 | 0 |
| Each error has an expected SQLSTATE | 96,894 | 0 |
| No outage or unknown outcome without a fault | 22,829 | 0 |
| A read takes under 2 s without a fault | 6,428 | 0 |
| Clients resume within 1.5 s after the loss of a node | 11 | 0 |
| Clients resume within 3 s in the partition of a zone | 2 | 0 |
| A statement on an unavailable range fails in time | 4 | 0 |
| The cluster recovers from each fault | 66 | 0 |
| No node exits | 9 | 0 |
| P6: a node with an old or empty disk gets a new ID | 6 | 0 |
| tessel verify succeeds | 9 | 0 |

| Commit | Seed | Profile | Transactions | Faults | Results checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `1790f92f` | 440003 | `items` `--max-fan-out 2` | 15,155 | 10 | 29,431 | 0 |
| `1790f92f` | 440004 | `locks` | 7,080 | 9 | 15,947 | 0 |
| `56c6c413` | 440005 | `parallel_migrations` | 4,613 | 7 | 9,550 | **1** (find 6) |
| `56c6c413` | 440006 | `storm` `--max-fan-out 2` | 9,476 | 8 | 20,363 | 0 |
| `56c6c413` | 440007 | `schema` `--max-fan-out 2` | 12,972 | 10 | 23,103 | 0 |
| `bb4c7121` | 440008 | `imports` `--retention-seconds 10` | 6,097 | 7 | 10,687 | 0 |
| `715d9463` | 440010 | `storm` `--max-fan-out 2`, some kinds of fault | 11,219 | 7 | 23,921 | 0 |
| `bb4c7121` | 440011 | `locks`, some kinds of fault | 14,419 | 7 | 32,696 | 0 |
| `bb4c7121` | 440014 | `locks`, some kinds of fault | 10,130 | 11 | 22,785 | **1** lost lock (probably find 5) |
| `715d9463` | 440012 | `mixed` `--max-fan-out 2` `--retention-seconds 10`, some kinds of fault | 10,431 | 4 | 21,872 | 0 |
| `715d9463` | 440013 | `locks`, some kinds of fault | 11,048 | 7 | 24,430 | 0 |
| `715d9463` | 440015 | `items` `--max-fan-out 2`, some kinds of fault | 19,017 | 8 | 36,734 | 0 |
| `9e63a83e` | 440020 | `storm` `--max-fan-out 2` `--retention-seconds 8`, some kinds of fault | 17,203 | 8 | 36,665 | 0 |
| `9e63a83e` | 440030 | `batches` `--max-fan-out 2`, some kinds of fault | 20,454 | 9 | 46,724 | 0 |
| `9e63a83e` | 440031 | `batches` `--retention-seconds 8` | 22,538 | 8 | 51,747 | 0 |
| `9e63a83e` | 440021 | `storm` `--retention-seconds 8` `--hold-seconds 35`, some kinds of fault | 16,755 | 3 | 35,364 | 0 |
| `99b53e3d` | 440022 | `locks` `--max-fan-out 2` | 14,168 | 8 | 31,958 | 0 |
| `99b53e3d` | 440023 | `items` | 8,074 | 8 | 15,659 | 0 |
| `99b53e3d` | 440024 | `migrations` `--max-fan-out 2`, some kinds of fault | 10,922 | 8 | 22,880 | 0 |
| `d0bc7834` | 440040 | `batches` `--max-fan-out 2`, some kinds of fault | 19,704 | 4 | 45,163 | 0 |
| `d0bc7834` | 440041 | `storm`, some kinds of fault | 13,772 | 6 | 29,052 | 0 |
| `d0bc7834` | 440042 | `mixed` `--max-fan-out 2` `--retention-seconds 10` | 19,011 | 9 | 40,827 | 1 false alarm |
| `d0bc7834` | 440043 | `locks`, some kinds of fault | 6,890 | 9 | 15,458 | **2** lost locks (find 5) |
| a merge with the fix of find 5 | 440044 | `locks` `--hold-seconds 0.5`, some kinds of fault | 7,083 | 9 | 15,818 | 0 |
| a merge with the fix of find 5 | 440045 | `locks` `--hold-seconds 0.5`, some kinds of fault | 9,498 | 13 | 21,384 | 0 |
| a merge with the fix of find 5 | 440046 | `locks` `--hold-seconds 0.5`, some kinds of fault | 12,373 | 14 | 28,099 | 0 |
| `d0bc7834` | 440047 | `locks` `--hold-seconds 0.5`, some kinds of fault | 9,100 | 13 | 20,229 | 0 |
| a merge with the fix of find 5 | 440048 | `locks`, some kinds of fault | 11,112 | 10 | 24,582 | 0 |
| a merge with the fix of find 5 | 440049 | `bulk` `--region-size 1MiB` `--max-fan-out 2` | 10,219 | 8 | 22,717 | 0 |
| `e631b54b` | 440050 | `storm` `--stores 18`, some kinds of fault | 8,295 | 6 | 17,498 | 0 |
| `e631b54b` | 440051 | `parallel_migrations` `--retention-seconds 10` | 11,206 | 8 | 23,174 | 0 |
| `e631b54b` | 440052 | `imports` `--retention-seconds 10` `--max-fan-out 2` | 4,972 | 4 | 8,637 | 0 |
| `3d7b3dd6` | 440060 | `mixed` `--max-fan-out 2` `--retention-seconds 12` | 26,967 | 13 | 56,862 | 0 |
| `3d7b3dd6` | 440061 | `locks`, some kinds of fault | 12,997 | 11 | 28,837 | **1** (find 7), 1 false alarm |
| `3d7b3dd6` | 440062 | `batches` `--max-fan-out 2`, some kinds of fault | 20,498 | 6 | 46,885 | 0 |
| `3d7b3dd6` | 440063 | `items`, some kinds of fault | 12,945 | 8 | 25,127 | 0 |
| `618ceff1` | 440070 | `mixed` `--max-fan-out 2` `--retention-seconds 12` | 21,935 | 12 | 47,323 | 0 |
| `618ceff1` | 440071 | `batches`, some kinds of fault | 15,455 | 6 | 35,376 | 0 |
| `618ceff1` | 440072 | `locks` `--max-fan-out 2`, some kinds of fault | 6,066 | 8 | 13,463 | 0 |
| `618ceff1` | 440073 | `parallel_migrations` `--retention-seconds 10` | 4,938 | 4 | 9,977 | 0 |
| `618ceff1` | 440074 | `storm` `--stores 18`, some kinds of fault | 6,003 | 4 | 13,166 | 0 |
| `618ceff1` | 440075 | `clock`, some kinds of fault | 12,232 | 6 | 20,880 | 0 |
| `618ceff1` | 440076 | `items`, some kinds of fault | 11,263 | 7 | 21,901 | 0 |
| `618ceff1` | 440077 | `schema` `--max-fan-out 2` | 12,977 | 5 | 21,858 | 0 |
| `618ceff1` | 440078 | `imports` `--retention-seconds 10` | 6,025 | 5 | 10,608 | 0 |

The checker's workload lacks the newer SQL, so separate scripts tested it on real processes, each soon after it was written. None found a violation.

| Subject | Method | Checked |
| --- | --- | --- |
| Partitions and table rewrites | Transfers, inserts and updates of the partition key beside `ATTACH`, `DETACH`, new column types and primary keys, in one run with kills. Totals, acknowledged rows, pruning and indexes must agree. | 5,123 snapshots, 140 schema changes |
| Foreign keys | Random writes of parents and children with cascades, deferral and savepoints, with pauses, kills and schema changes. No snapshot may have an orphan. | 3,446 snapshots |
| Writes in `WITH` | Concurrent transfers and queue moves conserve their totals. | 1,338 snapshots |
| Cached results | Aggregates beside writes, also in the past and with own writes, equal those of the row store. Only one delta was merged. | 3,833 queries |
| Advisory locks | A gateway is paused past the lease; its sessions then commit nothing. | 15 forms of transaction |
| Subscriptions | Random source transactions with key changes, TOAST, savepoints and `TRUNCATE`, under 12 faults. Each snapshot equals the publisher after a whole transaction. | 693 snapshots of 1,291 transactions |

## Not tested

Unsynced writes, TLS, full and damaged disks, backups, steps of the stores' and gateways' clocks, an abandoned meta node, and separate machines. Nor the partitions' policies, or segments that exceed memory.
