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
