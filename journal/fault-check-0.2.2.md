# The fault check of 0.2.2

Independent testing repeated the [method of 0.2.0](fault-check-0.2.0.md) four times, with a checker whose self-test detects 51 of 51 corrupted records. The faults were kills, pauses, partitions, power losses, and old, empty and damaged disks, under region churn. Each series had TLS in some runs, and loop devices that drop unsynced writes in others.

| Commit | Runs | Transactions | Faults | Region changes | Results checked | Wrong or lost |
| --- | --- | --- | --- | --- | --- | --- |
| `6200905` (0.2.1) | 24 | 609,838 | 353 | 62,254 | 1,229,725 | 0 |
| `35b9b85` | 15 | 390,390 | 192 | 37,164 | 783,809 | 0 |
| `6d83b90` | 16 | 450,251 | 199, and 74 steps of the clock | 44,782 | 910,741 | 0 |
| `91db80e`, and one run of `fd1ef3e` | 8 | 235,964 | 117, and 22 steps of the clock | 23,769 | 460,036 | 0 |

In the first series, clients resumed after 1.50 and 1.66 s in 2 of 76 faults ([K34](bugs/K34.md)). Its author corrected the checker for six flagged records: two errors of its own search, three reads of four statements that took 2.1 s on saturated cores, and a 40001 after a pause beyond the retention. The other series flagged no record. This is the third, the last complete one:

| Promise | Checked | Violations |
| --- | --- | --- |
| P1, P4: a result equals one snapshot | 910,741 | 0 |
| P2: reads are fresh; commits are ordered | 474,049; 190,901 | 0 |
| P3, P5: an acknowledged commit is stored | 190,859 | 0 |
| P5: abandoned commits and their locks | 3,590 | 0 |
| P6: results around a disk fault; an old disk is detected | 189,472; 12 | 0 |
| Follower reads | 214,077 | 0 |
| A failed commit is absent | 40,370 | 0 |
| Conflicts; reruns; increments | 73,970; 134,692; 107,139 | 0 |
| Stale reads; reads of the past; those at a timestamptz across steps | 53,792; 45,260; 502 | 0 |
| Schema changes; index reads; sequences | 78,992; 86,484; 16,149 | 0 |
| Privileges; timeouts | 12,529; 9,895 | 0 |
| Clients resume after a node's loss; in a zone's partition | 48; 7 | 0 |
| A read of an unavailable range fails in time | 112 | 0 |
| Recovery; replicas are equal | 222; 16 | 0 |

Sixteen nodes exited on files that a run had damaged ([K294](bugs/K294.md)). Five 72000 errors followed a gateway's pause beyond its lease. The two runs with steps of the clock used a changed checker, without its self-test, which skipped 1,183 reads near a step or at times that the clock had not shown.

At `35b9b85`, `6d83b90` and `91db80e`, clusters of 0.1.0, 0.2.0 and 0.2.1 that were killed under load opened whole, their backups restored, and rolling upgrades from 0.2.0 and 0.2.1 lost nothing.

After the last series, only the `OFFSET` of a locking cursor ([K320](bugs/K320.md)) and the conversion of a timestamptz ([K342](bugs/K342.md)) changed.

The workload has no migrations of several statements, which is where [K314](bugs/K314.md) and its relatives were found. It had no full disks, slow meta disks or `tessel node abandon`.
