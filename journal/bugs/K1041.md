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
- **On separate machines** that was not enough: 42% of the transfers failed during the repair. [Five more causes](../faults-on-many-machines.md) are fixed. Repairs spend a budget of idle time, and those of regions that lack a replica go first.
  A triple gets one substitute, its leaders gather at once, and load moves while the zone is absent. At half of the capacity, no transfer then failed in a loss of 90 s or in a repair.
- **Cost:** 99% of the regions were rebuilt after 330 s under load, where 0.5.1 had 96% after 140 s. A substitute holds twice its share of the data.
- **Still open:** Scans take four to ten times as long for 10 to 20 s at the loss and the return. The target is three times. The full load of 200,000 transfers/s was not run again.
- **Test:** `zone_outage_test.go` and `TestLoadLeavesSlowMachinesWhileAZoneIsAbsent` in `internal/meta/placement`. `TestScansTakeAtMostThreeTimesAsLongAtTheLossOfAZone` in `internal/integration/recovery` is an expected failure for the moment of the loss of a zone with the meta leader. With only a store lost, that test met the target in most runs. The following seconds and the return have none, because virtual time has no cost of CPU.
