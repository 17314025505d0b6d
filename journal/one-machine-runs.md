# The new write path on one machine

These runs measured `4dbd9b3` and its ancestors, before that code was ported to the product.

Batches and owners were built for many machines. On six stores of one idle 32-core machine they gain nothing. These are three alternating runs of each build on 4 million transfers;
[Performance](../docs/performance.md) has the later runs at full size.

```sh
SETTLE_SECONDS=0 scripts/measure-writes dashboards@1000:10 dashboards@10000:20 25000:12 storm@10000:12
```

| ms | `919c045` | Release 0.1.0 |
| --- | --- | --- |
| p99 of scans; lookups; commits at 10,000 transfers/s | 23 to 33; 8.8 to 11; 25 to 29 | 23 to 30; 8.9 to 9.5; 25 to 34 |
| CPU for each transfer in those runs | 1.88 to 1.94 | 1.62 to 1.66 |
| CPU for each transfer at 25,000/s without queries | 0.80 to 0.86 | 0.84 to 0.86 |
| Storm: p99 of locked lookups; locked ranges; commits | 95 to 237; 72 to 266; 150 to 236 | 47 to 62; 53 to 77; 94 to 108 |

**The 2.5 additional cores beside the dashboards** have no single cause. In one pair of 6 s profiles, compactions took 1.3 cores more and system calls 0.7 more. This is not fixed.

**The storm** spent 2.2 cores in `ClaimResolutions`. Each prewrite and each pass of the resolver looked up every lock holder of the region in the outcome cache, under the region's read lock.
A region with 128 holders or more now checks only the outcomes that have arrived since its last claim. It checks all holders once a second, and after a failed resolution.
The gain of this change alone was not measured: the next runs had a larger ledger. In them the storm was still slower than in release 0.1.0.

At full size, a time limit ended the first run of release 0.1.0 during its storm, and left out the third run of the new build.
