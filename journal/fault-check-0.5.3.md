# The fault check of 0.5.3

A model did this independent testing, and had written none of the code. **No acknowledged commit was lost. One wrong result was found, and is fixed ([K1494](bugs/K1494.md)).**

## Method

Each run of the [history checker](../scripts/history_checker/README.md) had 18 stores, 3 meta nodes, 3 gateways, region churn, the feed, restores from a continuous backup, and a new seed.
No limit was changed. The runs marked with * used loop devices, which drop unsynced writes. Other work shared the 32 cores, so the times prove little.

| Run | Commit | Seed | Load average | Load and faults |
| --- | --- | --- | --- | --- |
| B* | `df4a8bf5` | 204130 | 219 | Staged writes; power losses; old, empty, full and damaged disks |
| C | `50c6801d` | 357410 | 164 | Imports; overlapping faults, partitions, killed large writers |
| S* | `50c6801d` | 173050 | 153 | Imports; slow, stalled and exhausted disks; regions without a majority for up to 23 s |
| U* | `50c6801d` | 169830 | 92 | All requests; a rolling upgrade from 0.5.2 between kills, power losses, and slow or stalled disks |
| D | `50c6801d` | 128240 | 105 | Row locks, with TLS; pauses of all gateways or meta nodes, lost majorities |
| E | `6bd279e0` | 139610 | 97 | Parallel migrations; overlapping faults, pauses and kills of gateways |
| G* | `6bd279e0` | 278240 | 121 | Batches; dense overlaps, power loss, old and full disks |
| A | `6bd279e0` | 314850 | 103 | A light load; single kills, pauses and isolations, zones, meta's clock, rolling restarts |
| H* | `6bd279e0` | 136380 | 91 | All requests; kills, partitions, power losses, old and empty disks |
| E2 | `f4410105` | 527063 | 102 | As E, with the fix of K1494 |
| B2* | `6cb89f21` | 625369 | 88 | A shorter B, with a subscription, partitions and foreign keys |

S and U added faults to the checker's own, and U replaced its kill of all nodes with restarts of one node at a time. Since `6bd279e0`, commits, replication, storage and meta have had one change, which these runs lack: the choice of the region for outcomes beside a failed store ([K139](bugs/K139.md)).

## Results

The runs had 244 faults, 270,792 commits, 18,398 splits, 12,274 merges and 46,638 moves. The table omits 43 checks. Of those, only six that also compare results with the model had reports, all from the false alarms.

| Promise | Requests checked | Violations |
| --- | --- | --- |
| P1, P4: results equal the model | 1,132,451 | 168, false alarms |
| P2: fresh reads; bounded staleness; commit order | 316,997; 38,851; 270,792 | 0 |
| P3: acknowledged commits are stored; failed ones are absent | 270,750; 30,543 | 0 |
| P5: a dead writer's locks end within 5 s | 437 | 0 |
| P6: results around disk faults; old disks are detected | 337,312; 11 | 106, false alarms |
| No lost update; row locks exclude writers | 79,980; 16,264 | 0 |
| Writers see schema changes; migrations see all writes | 29,837; 246 | 1 ([K1494](bugs/K1494.md)) |
| Transactions that arrive whole get no 40001 | 95,875 | 0 |
| A constraint error has a cause | 17,395 | 2, of which 1 is a false alarm |
| Sequences; idempotency keys; `SKIP LOCKED`; advisory locks | 8,089; 2,504; 11,157; 9,008 | 0 |
| Partitions; foreign keys; a subscriber's snapshots | 7,676; 5,139; 9,608 | 0 |
| The feed's changes; no gap | 486,582; 506,903 | 10, false alarms |
| Restores succeed; restored tables | 19; 304 | 0 |
| No request reaches its client's timeout of 100 s | 536,635 | 0 |
| No request lasts 10 s beyond its faults | 555,438 | 3 ([K1510](bugs/K1510.md)) |
| Resumption within 1.5 s of a node's loss; 3 s of a zone's | 24; 7 | 0 |
| A rolling restart or upgrade fails no query | 43,371 | 0 |
| Recovery within 90 s; runs without a node's exit; `verify` | 255; 11; 11 | 3 |

## The violations

- **A backfill missed a committed row (E).** A migration at `REPEATABLE READ` lost its table lock in a pause of its gateway, and its rerun took the snapshot before the lock.
  That repeated in 3 of 3 attempts, one on 0.5.2, and without a fault for the victim of a deadlock. After the fix, both cases held, and so did 13 forms of the migration as a query string and as a pipeline. E2 had no wrong result.
- **Three imports of the same keys waited for 13 to 16 s without a fault (C).** They were in a deadlock that only a timeout of 10 s ends ([K1510](bugs/K1510.md), open).
  That repeated in 2 of 14 rounds, and in 2 of 18 on 0.5.2.
- **A correct 23514 arrived as the response of the preceding statement (D).** The client had sent a cancel, after which the gateway withdraws the tags that it has not verified. Nothing was committed. This was seen once, and explained from the code.
- **520 reports of wrong results come from three false alarms (C, U, H).** One commit deleted a row by its key and inserted it again, and a waiting range statement skipped it. PostgreSQL 15 did the same.
  The model allows that only after the deletion of a range, and then differs from all later reads. With both kinds of deletion allowed, the three histories replay without these reports. The checker still has this gap.
- **A store refused to start, so the cluster did not recover (G, 2 reports).** The checker does not sync its copy of an old disk, and cut the power 0.3 s after it began one.
  The store reported the damage and named the remedy. This ended that run's faults after eight.
- **A store exited with code 0 (E2).** Its log shows the graceful stop that follows a signal. The checker had only paused it, and the sender was not identified.

No client reached its timeout. In U, one writer took 28 s across four faults and five migrations of its table, and delayed two transfers. That is within the checker's bounds, and was not traced.

## Not covered

`node abandon`; clock steps of stores and gateways; faults longer than a gateway's lease of 30 s; S3; more than one machine; recovery times on idle cores.
No migration ran alone and without a fault, so `migration_commits` checked nothing. The checker does not send the schema changes behind this release's fixes of the feed and of subscriptions.
