# The stalls of commits on one machine

## The problem and the trace

At 10,000 transfers/s beside dashboards on 32 cores, half of the runs had a commit p99 of 100 to 450 ms ([K1171](bugs/K1171.md)), against a target of 30. Four shared cores were too noisy to show it.

A patched build wrote one list of events for all processes: each transfer above 30 ms, each slow sync, apply and prewrite, each flush, region change and collection, and the stacks of a store whose write was 40 ms old.
A script printed the events beside the worst stalls. A p99 of 30 ms allows 1,000 slow transfers in a run.

| Event | Slow transfers each time | How often |
| --- | --- | --- |
| The installation of a snapshot, with a flush of 26 to 62 MB | 1,900 to 6,200, for up to 640 ms | 6 times in 8 runs |
| The collections of all processes at once | 100 to 770, up to 94 ms | Once to three times in a run |
| A new memtable, or the end of a flush | Up to 430, up to 60 ms | In one of three runs |
| A transfer of leadership, whose commits are sent again | 3 to 160, and 320 once | Several times in a run |

The suspects had been splits and transfers of hot regions, syncs, and builds of segments. The pacer had been ruled out, because the long stalls remained without it.

## Ingestion

Pebble queues an ingested file that overlaps a memtable, and goes on. With `MemTableStopWritesThreshold` elements in that queue it flushes instead, and later batches stay invisible until then, those of the Raft log too.
The limit is meant for full memtables. But they start at 256 KiB and double, and Pebble flushes none before they add up to half the full size. So a store with 256 MiB memtables has six from 8 MB of writes on, until 128 MB.
Each queued file also adds two elements. The overlap probably comes from the deletion of a replica that the store had held shortly before; the keys were not examined.

| Option | |
| --- | --- |
| A higher threshold | It also bounds the memory of a follower, whose writes nothing else delays |
| Flush whenever the queue is long | Queued files would still fill it during one long flush |
| Flush before each ingestion that finds a long queue | A file of an import overlaps nothing, and would hold a Raft worker for the flush |
| **Flush before an ingestion that overlaps a memtable and finds a long queue** | Chosen. Only that ingestion waits, as long as it did before. It costs a read of each file's first and last key. |

Only the last was built. Its first version passed overlapping ranges to Pebble if two files of a snapshot had versions of one row, which crashed the store.

## Collections

The [pacer](gateway-cpu.md#garbage-collection) had never been measured by itself. On one machine, 8 to 32 processes start their marking on all their processors at once, and stop the world for up to 15 ms with 6 stores, or 75 ms with 30.

These are alternating runs of the patched build, all with the change of ingestions; p99 in ms.

| | With the pacer | Without |
| --- | --- | --- |
| `small`: commit | 34, 20, 23, 19, 19 | 23, 19, 17, 17, 18 |
| `wide`: commit | 284, 186, 152 | 55, 53, 54 |
| `wide`: scan | 202, 214, 58 | 61, 55, 59 |
| `wide`: lookup | 157, 58, 98 | 20, 24, 20 |
| Resident memory of all nodes, GiB: `small`; `wide` | 12 to 13; 25 | 16 to 17; 32 to 34 |

Without the pacer a heap grows to its goal, so it takes more of the memory limit, and a run of `small` has hardly any collection. The runs of `wide` had 14 to 32, each of which stalled one node.
At first a local cluster turned the pacer off with a variable (`7b31f124`). The stores of all clusters then lost it for another reason, and the variable was removed.

## Result

Five alternating runs of `scripts/compare-releases small` on 32 idle cores. The commit p99 was 29, 18, 18, 18 and 19 ms, against 30, 17, 397, 21 and 20 for 0.5.0. The first run on a new virtual machine was the slowest in each series.
The last two rows of the first table remain. All of these are runs of 10 s, so they say little about a store with full memtables and regular collections.

Three runs of `wide` at `9b71a5c1` had a scan p99 of 58, 51 and 43 ms, and a commit p99 of 49, 49 and 46. 0.5.0 was not run beside them; its earlier scans had 188, 63 and 169.
