# Ninety one-core machines, and the run on a thousand that did not happen

[Later runs](fleet-runs.md) follow the rebuilt write path.

## Set-up

90 one-core virtual machines with 3 stores each, in 3 zones; 3 meta nodes of 2 cores, 6 gateways of 4 cores and a client of 8. The round trip was 2 ms, through
software tunnels that use the machine's own core. 2 million transfers were cut into 15,000 regions of 28 KB, with `--region-size 80KiB` and TLS.
Every figure is a single run of 15 to 60 s. The hosts stole up to 30% of the CPU time, and processors differ by up to a factor of 2, so only large differences count.

## Roofline and profile

Such a machine saturates at about 1,700 packets a second each way, at about 275 µs a packet. Rows hardly matter. Without batching, a transfer needs five
prewrites and a commit, each with a request, a response, two appends and two acknowledgements. That is 60 packet ends on stores, or 16 ms of CPU time: at most 5,500
transfers a second on 90 machines, with nothing left for SQL. More needs batches, and a batch forms only where two writes meet on one pair of nodes.

In an overload the machines were 70 to 80% busy, plus 10 to 18% stolen, and the stores' processes had only 37 of the 90 cores. In their profile, system calls took 17%,
the replication workers 23%, and TLS handshakes 18%.

## Attempts, in order

| Change | Result |
| --- | --- |
| Start | 1,188 to 2,292 transfers/s, with 96 packets each. 1,000 transfers/s beside 67 queries/s collapsed. Scan p99 without writes: 1,197 ms. |
| The first changes of [fan-out](fan-out.md) and [write messages](write-messages.md) | 2,860 transfers/s. Scan p99 without writes: 375 ms. |
| Writes to sockets wait for a shared tick of 0, 8 or 32 ms | At 3,000 transfers/s: commit p50 2,355, 1,125 and 879 ms, with 33, 22 and 2 saturated machines |
| The tick adapts to the machine's idle time, and the rest of those changes | 5,330 transfers/s. Scan p99 612 ms at 500 transfers/s. |
| No TCP keep-alive between nodes, which was a quarter of an idle machine's 440 packets/s; fewer moves when regions are spread | Scan p50; p99 at 1,000 transfers/s went from 639; 1,474 to 269; 1,211 ms |

Scan p50 and p99 in ms at 1,000 transfers/s, before the last row:

| Variant | Scans | Decision |
| --- | --- | --- |
| Adaptive tick | 843; 2,239 | Kept: no fixed tick was clearly better, and it costs nothing on an idle machine |
| Fixed tick of 0, 4 and 12 ms | 1,248; 2,443, then 610; 2,181, then 1,122; 2,069 | |
| No outcome look-ups (wrong answers; an upper bound of any cheaper look-up) | 520; 1,482, and 422; 1,401 without a tick | Asking the committing gateway was not built: even free look-ups miss 1 s |
| Reads from leaders instead of one zone (another run, against 639; 1,474) | 1,364; 5,296 | One zone stays the default for small regions |

Traces of slow scans ended at a few machines without CPU time, different ones each minute.

## The collapse in an overload

Above about 4,500 offered transfers a second, the rate fell far below the capacity and stayed there. Commits took longer than a lock's 2.5 s, so every store with
a lock asked the primary's store. That needs a new TLS connection, since the two rarely share a copyset. A goroutine dump had 1,024 handshakes in progress. The primary's
machine then missed heartbeats and lost its leaderships, which made more groups fail.

| Version | 4,500 offered | 12,000 offered | Its worst 5 s |
| --- | --- | --- | --- |
| Before | 880 to 3,280/s in runs at 4,500 and above; a hot region unavailable for 15 s | | |
| The gateway of a slow commit tells the locked stores that it lives | 3,970/s, p99 4.4 s | 3,882; 1,685 | 968; 310 |
| A window on the store requests of running groups | | 4,356; no total | 272; 1,517 |
| A retry waits 1 s for the rollback of its own locks; resolutions are sent to a suspected store too | 4,426/s, p99 1.3 s | 7,568; 7,071 | 5,329; 5,153 |

The window alone did not help. It makes groups larger, and a large group that fails in one region is rolled back and retried. The retry met its own old locks on all
stores, and each looked up the outcome after 20 ms. The last row was not measured without the window, nor its two changes apart, and it ran on a freshly loaded cluster
while the row before it did not. The delay stalled small clusters, and [has been replaced](commit-stalls.md).

Stores still dial each other for outcomes. Sending those look-ups through a node that they are already connected to would remove the cause instead of its triggers.

## From 12 to 100 machines

Nine such machines with one gateway and 1,500 regions reached 2,702 transfers a second, 300 for each, before the changes above. Ninety reach 79 to 84 for each: 27%, against a
target of 80%. On nine machines every request carries many rows, and on ninety about one. The remedy is fewer, larger stores, or more transfers a second on each gateway.

## Faults

A healed partition stalled clients for up to 12 s, because TCP had backed off its retransmissions. Connections between nodes now fail after 3 s without an acknowledgement;
the longest scan around a zone's partition fell from 9.7 to 1.8 s. The first version also applied that to SQL clients, and so dropped one that paused reading a large result.

## 1,000 machines

The plan was 978 such machines, 3 meta nodes of 8 cores, 16 gateways and 150,000 regions, for 25 minutes. The machines started, but the run was interrupted before any
node did, and they stood idle until the budget of machine time was gone: 705 core-hours, with no measurement. The script existed, but began with a manual step. Next time
the start, the run and the release of the machines should need no step in between.
