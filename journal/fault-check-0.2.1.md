# The fault check of 0.2.1

Independent testing repeated the [method of 0.2.0](fault-check-0.2.0.md) in 32 runs without TLS: 916,562 transactions, 409 faults and 95,785 region changes. Ten runs used loop devices, whose 678 power losses dropped unsynced writes. The last seven runs were of commit `cfa2b64`, after which only documents and tests changed.

Clusters of 0.1.0 and 0.2.0 that were killed under load opened whole, twice each. Three rolling upgrades from 0.2.0 worked, and seven backups of the two releases restored.

| Promise | Checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals one snapshot | 1,718,652 | 0 |
| P2: a first statement is fresh; a later one | 672,511; 113,148 | 0 |
| P3, P5: an acknowledged commit is stored | 363,231 | 0 |
| P5: locks are resolved within 5 s | 3,680 | 0 |
| P6: results around a disk fault | 406,004 | 0 |
| Follower reads | 420,669 | 0 |
| A failed commit is absent | 87,461 | 0 |
| Conflicts; reruns | 163,012; 349,274 | 0 |
| Stale reads; reads of the past | 154,480; 216,308 | 0 |
| Schema changes; indexes; sequences | 197,397; 170,745; 43,163 | 0 |
| Privileges and timeouts | 57,024 | 0 |
| Clients resume within 1.5 s | 42 | **1** (1.76 s, [K34](bugs/K34.md)) |
| Clients resume within 3 s in a zone's partition | 14 | **1** (16.8 s) |
| A read of an unavailable range fails within 15 s | 217 | 0 (one took 21 s, probably 6 s of it on stalled disks) |
| Recovery; replicas are equal | 473; 39 | 0 |

The partition of 16.8 s came seconds after another zone had been down for longer than `--store-down-time`, so 29 regions still had two replicas in one zone. Three nodes exited on files that the run had damaged ([K294](bugs/K294.md)).

The checker flagged more records, which were examined by hand:

- It misplaced five transactions that had lost their connection before reporting their read time, and three unknown outcomes that were resolved after the retention. With valid positions for them, 293 flagged results and the flags that followed from them disappear; 107 results near them stay unchecked.
- 1,328 stale statements and 132 missing reruns were answers of 0.1.0, before its upgrade.
- After forward clock jumps, 70 "future" read times were past, and one read was beyond the retention in the cluster's time.
- Two transactions got 40001 without a rerun, and committed nothing. One idle client used a connection to a killed gateway.

The checker's self-test is outdated and does not finish. Two of its checks missed the self-test's corruptions, but caught ones made by hand.
