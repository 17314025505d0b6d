# The fault check of 0.2.0

Independent testing recorded the requests of clients on real processes, on one machine, and checked them with its own model. The faults were kills, pauses, partitions, power losses, clock jumps, and old, empty and damaged disks, under region churn.

The last three of 19 runs were of commit `9245f43`: 49,704 transactions, 58 faults and 5,151 region changes, with three clusters on 6 cores. The fixes of K137 and K178 and the revert in K160 came later, and had no such check. 2,318 point writes that affected no row could not be compared. The model was adapted to one snapshot for each statement, and its self-test was not repeated.

| Promise | Requests checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals one snapshot | 99,058 | 0 |
| P2: a first statement is fresh; a later one | 33,774; 11,164 | 0 |
| P3, P5: an acknowledged commit is stored | 20,466 | 0 |
| P5: locks are resolved within 5 s | 788 | **1** (5.04 s, probably [K184](bugs/K184.md)) |
| P6: results during or just after a disk fault | 35,989 | 0 |
| Follower reads | 23,391 | 0 |
| A failed commit is absent | 6,883 | 0 |
| No lost update | 8,933 | 0 |
| Whole transactions are rerun | 4,930 | 0 |
| Increments do not conflict | 9,750 | 0 |
| Stale reads; reads of the past | 4,033; 11,105 | 0 |
| Writers beside schema changes | 2,645 | 0 |
| Index results; a unique index holds | 9,118; 39 | 0 |
| A read takes under 2 s without a fault | 3,523 | **1** (2.4 s, a client's first request) |
| Clients resume within 1.5 s | 10 | **1** (1.56 s, [K34](bugs/K34.md)) |
| Recovery; replicas are equal | 61; 3 | 0 |

## The second check

Eleven further runs had 436,780 transactions, 233 faults and 48,108 region changes. The last two were of commit `5f10d83`, after which only the planner changed (K244). The power losses kept the page cache.

| Promise | Checked | Violations | At `5f10d83`: checked | Violations |
| --- | --- | --- | --- | --- |
| P1: a result equals one snapshot | 833,132 | 0 | 187,550 | 0 |
| P2: a read is fresh | 323,475 | 0 | 70,917 | 0 |
| P3, P5: an acknowledged commit is stored | 185,191 | 0 | 45,569 | 0 |
| P6: results around disk faults | 253,994 | 0 | 74,594 | 0 |
| A failed commit is absent | 49,591 | 0 | 13,422 | 0 |
| The first committer wins | 80,860 | 0 | 22,011 | 0 |
| An index equals its table | 73,071 | 0 | 13,013 | 0 |
| Sequence values are unique | 20,030 | 0 | 3,525 | 0 |
| A time beyond the retention is refused | 2,128 | **185** ([K242](bugs/K242.md)) | 466 | **85** |
| A conflict is rerun | 76,855 | **1** (40001 beside an unavailable region) | 18,052 | **1** |
| Reads do not wait | 26,010 | **1** (2.4 s on shared cores) | 3,955 | **1** |
| Service resumes in 1.5 s | 25 | **1** (2.5 s, [K34](bugs/K34.md)) | 5 | 0 |

The checker flagged one more result, whose read timestamp a kill had lost. It matches the model at the start of its request.
Two clusters of 0.1.0 that were killed under load opened whole, and two of its backups equal the model.
