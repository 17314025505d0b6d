# Scans beside writes on one-core machines

At 278 transfers/s for each machine, the median machine was half idle, yet the scan p99 was 600 to 700 ms. Traces on 30 real machines tied slow fragments to the first touches of huge pages
(stalls of over 10 ms), to Go's time slices behind writes and compactions, and to about 1,900 replica moves in 100 s. All figures are single runs, in ms.

| Change | Effect on 30 machines |
| --- | --- |
| Followers apply once a second, and a leader's read skips unacknowledged entries | Fragment p99 199, then 136 |
| No huge pages and no packet pacer | Scan p99 596, then 612: no gain alone |
| More Go processors alone | Worse: fragment p99 120, then 184 |
| A log entry counts once for a request in a region's load | Scan p99 348, with the two rows above |
| No move for a small excess, with cheaper compactions and partly with priorities | Scan p99 160; 309 moves |
| Writes and compactions on threads of lower priority | Fragment p99 43, then 25 |
| 5% of a batch may be late, instead of 1% | No gain; not kept |

With 20,000 rows/s for one merchant, splits by load never ended, because late keys looked like a load that stays in place: 18,038 of 30,000 transfers/s committed. Without those splits, and after a ramp, 29,904 did.
On 90 machines at 25,000/s the scan p99 was 329, and 238 after that fix and calmer moves of hot regions.

## 1,000 machines

At 200,000 transfers/s, `4dbd9b3` had a p99 of 696 ms for scans and 673 ms for commits. The build had additional log lines for slow requests. The median one-core machine was 36% busy and the median gateway 54%, so CPU time is not the limit.
At 60,000 transfers/s the same cluster had a scan p99 of 112. The slow scans had two causes:

1. The collection of outcome hints reached its timeout of 100 ms, and then most stores looked outcomes up. That wait dominated 18,240 of the 18,335 fragments over 200 ms. Why a gateway answered late was not traced.
2. A single range was retried until 450 to 700 ms after the scan's start, although each attempt was short.
