# The fault check of 0.5.1, and of its fixes

Models did the testing. No tester had written the code that it tested. The machine's load average was 100 to 270, so its times prove nothing.

## Release 0.5.1

Three testers took the core, the clients and the operator's tools, and found 23 bugs. Eleven were in logical replication, and none of those needed a fault. All are in the [index](bugs/README.md).
Five runs of the history checker on 18 stores had 85 faults and 41,554 commits. Three mixed nodes of 0.5.0 and 0.5.1.

| Promise | Requests checked | Violations |
| --- | --- | --- |
| P1, P4: results equal the model | 182,030 | 0. One run reported 87, after a `DELETE` had skipped a row that was inserted again, as PostgreSQL does. |
| P2: fresh reads; commit order | 47,355; 41,554 | 0 |
| P3: acknowledged commits are stored; failed ones are absent | 41,537; 6,114 | 0 |
| P3: a migration across an abandonment | 4 | 4 ([K1360](bugs/K1360.md)) |
| P5: locks end within 5 s | 133 | 0 |
| P6: results around disk faults | 38,575 | 0 |
| Row locks in prefetch windows | 6 runs | 6 ([K1300](bugs/K1300.md)) |
| The feed's changes; restored tables | 66,154; 144 | 0, apart from the same false alarm |
| Resumption within 1.5 s, under a heavy and a light load | 13; 13 | 5 ([K34](bugs/K34.md)); 0 |
| Point-in-time restores across 69 faults, on S3 with TLS | 118 | 0 |

Clock steps of stores and gateways were not tried.

## The fixes

Three more testers read the fixes and aimed at them. They found regressions in those of K1046, K1049, K1055, K1343 and L35, and variants that the fixes of K1049 and K1055 had missed. One gave wrong data: a default that took another schema's sequence.
The corrections of those have had no tester. Further history runs on the fixed code, also beside nodes of 0.5.1, had no violation.
They also read each changed test. The balance of stores after the repair of a zone is weaker by design, and now has a bound of twice the share. The new `TestSlowQuorumCausesNoRepeatedPrewrites`
allows its first window to be sent twice, because the exact count had failed once in five runs.
