# The baseline

Commit `d420d84`, tagged `baseline`, is the first on which the main job runs from start to finish. It scans the row store, with operators
that work on column batches, in parallel across regions. It already has increments, group commit and the SIMD operator loops, so the
comparison below is mostly, but not only, the gain of column segments.

## Against `ba96fd0`

The dense profile of `scripts/run-profile`: 20 million transfers, 6 stores, 10,000 transfers/s, 67 queries/s, 20 forced region changes a
minute, 2 minutes. One idle 32-vCPU AMD EPYC guest with AVX2. Each commit loaded its data once (58.5 s and 62.5 s), and the runs alternated,
each after a restart of its cluster and with a new seed. `ba96fd0` had 30 s of light scans first to build segments; the baseline waited 10 s.

| Run | Transfers/s | Failed transfers | Answered; failed queries | Lookup p50; p99 | Range | Scan | Heavy | Commit | Store cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 1,913 | 924,513 | 2,588; 5,429 | 10,011; 10,191 | 10,043; 37,061 | 38,896; 65,438 | 41,091; 67,109 | 10,207; 10,551 | 29.6 |
| New 1 | 10,002 | 0 | 8,036; 0 | 3.2; 30 | 5.9; 47 | 14; 84 | 224; 795 | 14; 131 | 17.2 |
| Baseline 2 | 2,007 | 899,399 | 3,105; 4,907 | 9,994; 10,199 | 10,035; 33,473 | 35,750; 63,406 | 45,384; 65,864 | 10,191; 10,428 | 29.4 |
| New 2 | 9,991 | 0 | 8,041; 0 | 3.6; 22 | 6.8; 45 | 17; 87 | 260; 688 | 17; 132 | 16.5 |
| Baseline 3 | 2,241 | 885,727 | 2,699; 5,323 | 10,002; 10,134 | 10,019; 30,540 | 38,109; 68,354 | 57,836; 67,764 | 10,183; 10,412 | 30.0 |
| New 3 | 9,990 | 0 | 8,048; 0 | 3.3; 24 | 6.5; 45 | 15; 98 | 263; 549 | 15; 499 | 16.9 |

Latencies are in ms. No run had a wrong answer. The most frequent failures, the only ones inspected, were arrivals that got no connection within 10 s.

The baseline is overloaded. The mix scans about 220 million rows a second, which at 3 million rows/s per core needs over 70 cores. Its
latencies are therefore queueing, bounded by the timeout, and the factor of 700 in scan p99 is not a ratio of service times. No run of the
baseline at a rate that it sustains was made.

Of the targets, scan p99 (100 ms) and range p99 (50 ms) were met in all three runs, narrowly. Lookup p99 (10 ms) and commit p99 (25 ms)
were missed; the cause of the 499 ms in the third run was not investigated.

PostgreSQL 15.18, unreplicated on a machine of the same kind, is overloaded by the same traffic: 1,081 transfers/s, 87% of transfers and 36% of
queries failed, scan p50 11.7 s and p99 28 s, in one run.

## Against `be60d86`

The same profile on an idle 32-vCPU guest with AVX2, with each commit's own `scripts/run-profile` and new data for every run. The baseline waited 10 s instead of its warm-up scans.
The release differs from `be60d86` in how a starting node reserves its heap.

| Run | Load, s | Transfers/s | Failed transfers | Answered; failed queries | Lookup p50; p99 | Range | Scan | Heavy | Commit | Commit without queries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 65 | 1,683 | 946,230 | 3,028; 5,041 | 9,994; 10,199 | 10,035; 30,212 | 40,600; 66,552 | 36,340; 67,437 | 10,224; 10,600 | |
| New 1 | 71 | 9,996 | 0 | 8,122; 0 | 4.5; 22 | 8.5; 49 | 27; 116 | 220; 667 | 22; 72 | 16; 39 |
| Baseline 2 | 53 | 1,942 | 920,326 | 3,070; 5,034 | 10,002; 10,158 | 10,035; 34,996 | 35,226; 59,277 | 39,289; 63,013 | 10,207; 10,502 | |
| New 2 | 70 | 10,007 | 0 | 8,217; 0 | 3.5; 15 | 6.3; 37 | 17; 54 | 110; 264 | 15; 48 | 14; 35 |
| Baseline 3 | 50 | 1,941 | 918,517 | 3,057; 4,871 | 10,002; 10,142 | 10,035; 27,558 | 34,374; 59,277 | 53,510; 69,141 | 10,207; 10,428 | |
| New 3 | 72 | 10,001 | 0 | 8,135; 0 | 4.2; 21 | 7.7; 43 | 21; 76 | 156; 459 | 19; 65 | 13; 27 |

The new runs rank as the time that their vCPUs waited for the host does: 240, 34 and 97 s in about 525 s, which include the other loads of [the record of 0.1.0](figures-of-0.1.0.md#other-loads-and-the-targets).
That may be why the first missed the scan target. **The load is slower than the baseline's** in all three pairs; the cause was not looked for.

At 5,000 transfers/s, the stores still used 13.6 to 14.3 cores, against 16.4 to 17.1 at 10,000. Most of their cost is not proportional to the transfers.
