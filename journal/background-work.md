# Commits beside index builds, repairs and compactions

## Problem

On the large profile, release 0.4.0 raised the commit p99 from 22 to 100 ms during `CREATE INDEX`, and from 25 to 60 ms during a store's replacement. The target is twice.

The first guess was Pebble's ingestion, which holds back all later batches while it syncs the manifest. Traces did not bear that out: no such wait in an index build exceeded 12 ms.
Look-ups, which touch no disk, were three times as slow too. The transfers take 4 of the 10 cores, and the build took the rest.
During the replacement, the log's syncs took up to 59 ms, while a snapshot's file of 32 MiB was synced at once.

## Priorities

Flushes, compactions, segment builds, large snapshots, the encoding of staged files and the passes of garbage collection now run on threads with a higher nice value.
One run for each value builds an index on 12 million rows, beside 1,000 transfers/s on 10 cores. All have [entry files](entry-files.md).

| Increment on the stores; on the gateway | Seconds | Commit p50; p99 before, ms | During | Median of each second's p99 |
| --- | --- | --- | --- | --- |
| 0; 0 | 8.8 | 5.1; 12 | 14.8; 61 | 43 |
| 5; 0 | 9.6 | 4.6; 12 | 8.4; 36 | 31 |
| 5; 5, while the host took CPU time | 13.0 | 5.8; 19 | 10.8; 44 | 37 |
| 12; 12 | 10.1 | 5.8; 14 | 7.8; 53 | 33 |
| 19; 19 | 9.6 | 4.2; 14 | 7.4; 50 | 25 |

The stores keep 5. More gains little, and [delays Go's pauses](admission.md) on a saturated machine. The gateway's sort showed no gain, so it keeps its priority.
In so short a build the p99 is that of its first and last second, in which the statement holds the table's lock.

At full size the p99 went from 23 to 55 ms, and the build took 52 s instead of 40. That run had two other clusters on its machine's disk, and the earlier one none. So both targets are missed by about a sixth, and 0.4.0 met the one for the time.
The build costs about 200 s of CPU time. In 45 s that fills the cores to nearly 90%, so only a cheaper build meets both. A store parses each chunk about seven times.

The nodes of a local cluster are in sessions of their own, and Linux's automatic groups share the cores among sessions first. A nice value therefore counts for less there than on a machine with one store.

## Other changes

None of these was measured by itself.

- The files of snapshots and entries are written back in steps of 512 KiB.
- A sender reads the next chunk of a snapshot while the receiver stores the last.
- The reads ahead of scans reuse their threads. Each burst had created some, and ended them.

That last fault also made the scripts understate the nodes' CPU time, which they summed over the live threads. They now read the process's clock.
