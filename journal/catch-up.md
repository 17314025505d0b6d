# Catch-up from the log

## Problem

Raft bounds the appends in flight for each region, to 8 MiB. A store that returned got the missed entries of all regions at once, acknowledged them
after the sync, and so got more before it had applied any ([K1045](bugs/K1045.md)). On 90 machines, each survivor sent about 12 MB/s when a zone returned, and commits fell to a quarter for 15 s.

## Options

| Option | Outcome |
| --- | --- |
| Count each append to a peer until its acknowledgement | Not built. It adds a list to each member and work to each commit, and every lost message, new term and removed replica must return its part. |
| The follower withholds its answers until it has a slot | Not built. It needs no leader's help, but a follower does not know how many bytes it lacks, and a slot for each of 1,000 small regions costs two round trips. |
| Send the missed entries as calls on the bulk connection | Not built. The empty appends on the Raft connection overtake them, and each causes a rejection and a repetition. |
| Raft reads applied entries only with a credit (chosen) | An entry that the leader has applied is by definition one that no commit needs. The credit is one goroutine's window, so nothing can leak it. No message changes. |

The library has no call that pauses a follower. But a `Storage` may return no entries, and Raft then sends an empty append, which still finds the end of the follower's log.
A gap of up to 64 KiB in memory is read as before, so elections and short delays take the old path.

A fixed window would be too large for 79 peers on one core, and too small for a long link. It follows the time until the acknowledgement instead, which includes every queue on both machines.

A follower that is connected but slow gets each append when it is proposed, so no window applies. Only its own node knows the sum over all leaders. It drops appends above a limit, which moves those regions to the windows.
Removing only the entries from such an append was rejected on paper: the follower would acknowledge its old index, and the leader would repeat them at once.

The first version dropped every large append above the limit, also those that the quorum needed: 153 on one store, for 48 rows of 8 MB. A repetition that is still uncommitted is now accepted up to three times the limit.

## Results

Three stores of 650 MiB on a machine with a load average above 130. One missed 360 to 450 MB in 200 regions. Each figure is one run.

| | 0.5.1 | With the windows |
| --- | --- | --- |
| Peak of the store after a restart, MiB | 1,901 and 1,475 | 580 and 574 |
| After a pause | Not measured | 615 |
| Time until it was ready, s | 28 | 20 |
| Slowest payment meanwhile, s | 2.4 | 1.1 |
| p99 of the payments, ms | 129 | 689 |

The latencies are within the noise of that machine, where the slowest payment before the return took 0.1 to 0.3 s.

On 90 one-core machines at 20,000 transfers/s, in one run each, a survivor sent about 2.5 MB/s after the return instead of 12. Commits still fell to 10,000 to 15,000 a second for 25 s, as they had at times without the zone.
The returning machines were saturated for 12 s. Reading the logs and the snapshots took the survivors about 1.5 s of CPU time each, in equal parts.

## Not built

- **Pauses between the smallest windows.** Six of them saturate a machine with three stores. But the jitter of a disk alone would then slow a catch-up to about 128 KB/s, and no quiet machine was at hand to tune that.
- **Snapshots that follow the delay.** They keep their fixed rate. Most are one chunk, whose answer includes the installation, so the fastest one is no measure for the others.
