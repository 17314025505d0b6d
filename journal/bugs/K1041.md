# K1041: The repair after the loss of a zone stops the cluster

Status: partly fixed

- **Found by:** independent testing of 0.4.0 on 90 machines. At a third of the capacity, commits fell by 90% once the repair began, and 61% of the transfers failed.
- **Cause:** Every triple sent its lost replicas to 12 others, so a store had dozens of peers, and its appends no longer shared packets. Nothing slowed the moves on a busy machine.
- **Fix:** The work on [K623](K623.md) and [K622](K622.md) delays that repair by 15 minutes, and gives a saturated store one move at a time. In addition, if most neighbors have lost a member too,
  a triple now sends to one other. All are busy then, so more receivers add only peers. A store has at most 5.
- **Method:** 216 stores on 24 cores of one idle machine, 11,520 regions, 4,000 transfers/s, 30 queries/s and 400 region changes a minute, with TLS. One zone is killed at second 10 and started at second 80.
  To reach the repair, `zoneRepairDelay` was set to 1 s, so it began at second 40. The versions alternated. No run had an error or a wrong answer.

| | Lowest rate of 10 s | Scan p99, ms | Commit p99, ms | Full redundancy after the repair's start |
| --- | --- | --- | --- | --- |
| 12 receivers, two runs | 3,396; 3,916 | 1,075; 731 | 2,146; 882 | Not within 40 s: 64% and 89% of the regions |
| One receiver, two runs | 3,953; 3,919 | 355; 416 | 567; 574 | Within 30 s |
| Default delay, so no repair; one run of each version | 3,939; 3,951 | 301; 176 | 548; 313 | At the zone's return |

  The host took time from the first run with 12 receivers. Testing of 0.4.0 had recorded 865 to 1,600 commits a second and over 139,000 errors in the same setup.
- **Still open:** The moves take the surviving cores from 50% to about 90%, where the worst second of a window has a scan p99 of 200 to 940 ms, against 50 to 120 before the loss. The target is three times.
  Regions at most risk do not go first, catch-up has no budget (K1045), and the repair has not run on separate machines. [At the full load](../where-the-time-goes.md#faults-and-overload), the loss and return of a zone left 12% of the transfers without a connection, without any repair.
- **Test:** `TestRepairOfALostZoneKeepsPeersBoundedAndStoresEven` in `internal/meta/placement`. The latency has no test.
