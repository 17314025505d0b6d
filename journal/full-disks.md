# Deletions and writes on a full disk

## Problem

The remedy for a full disk is to delete rows, but a deletion writes a version, and its collection two tombstones. One statement could take the whole reserve,
and a write without space ended the store ([K1046](bugs/K1046.md), [K294](bugs/K294.md)).

## Limits

| Option | Outcome |
| --- | --- |
| A second flag in meta's directory | Not built. It arrives after a second or more, in which a bulk write passes a reserve of 100 MiB. |
| The free space in the heartbeats between stores, and a rate in proportion to what is left (chosen) | With a reserve of 100 MiB, a statement of 250 MB stopped at 43 to 46 MiB free, for a limit of 50. |
| One limit for all deletions | Not built. The first refused statement would leave no space for a smaller one, nor for the collection of its own rows. |

The first version refused every later statement of 100,000 rows for the 150 s of the run. Pebble keeps up to seven old logs for reuse, and each had grown to the size of a memtable.
A full disk now replaces them, and preallocates 2 MiB instead of 16. With a retention of 20 s, statements of 50,000 to 100,000 rows then succeeded, with pauses of 10 s after each refusal,
and the stores took inserts again within two minutes. Compactions briefly took the disk down to 3 MiB.

A disk of 8 MiB, as in one test, goes from above its minimum to below a quarter of it with one flush. So the limits allow for 1 MiB.

## Waiting instead of exiting

This was once rejected on paper, because a failed sync cannot be repeated, and a stalled majority serves nothing either. Both hold. But a write that finds no space can be repeated, and
the replicas of a region fill up together: after their exit, each needs space to start, and something that starts it. A store that waits keeps serving until its log needs a new block, and continues by itself.

Compactions and snapshots fail instead, since the removal of their files is what frees the space. Pebble starts a failed compaction again at once, so the next one waits 5 s.

The first version stalled within 5 s on a disk with 0 bytes: the periodic flush of a full disk started a new log, which found no block. That flush now needs space for one.

That condition left a store below 4 MiB without any flush, and so with all its recycled logs ([K1272](bugs/K1272.md)). They now count as space.

## One exhausted disk

The refusals kept all writes from a store with 0 bytes, so it never stalled, and its regions refused rows without end ([K1273](bugs/K1273.md)).

| Option | Outcome |
| --- | --- |
| Flush without space again | Not built. The new log can preallocate the blocks of the one that it replaces, and then no write stalls. |
| Ignore a disk below an eighth of its reserve | Not built. Compactions take a store that its own rows have filled that low, and the writes would then stall it. |
| Ignore a disk below 1 MiB, if a majority of the voters have twice their reserve (chosen) | In 40 s at 0 bytes, 16 of 922 inserts and no deletion failed. Before, all inserts and 99% of the deletions did. |
| Also ignore a disk that has refused every deletion for 30 s (`fbf87e8e`, removed: see [K1274](bugs/K1274.md)) | With its logs freed, one store still stayed at 2 MiB beside peers with 97 and 124, because its compactions did not fit. The timeout gave up that replica for the region's writes. |

The first version asked only for the whole reserve. On disks that their own rows had filled, one store then stayed at 0 bytes in 2 of 2 runs, while its peers were about to follow.
The case of those disks has not been repeated with the factor of 2.

An exhausted disk also counts as a slow one, so that it leads no region whose other disks work ([K1450](bugs/K1450.md)).

## Below the limits

Another program can take a disk below a quarter of its reserve with hundreds of MiB left, and then no row could be deleted ([K1451](bugs/K1451.md)).

| Option | Outcome |
| --- | --- |
| A lower limit for small deletions | Not built. A series of them would reach it too, and leave no space for compactions. |
| An allowance that a timer renews | Not built. While the retention keeps the rows, repeated deletions would take all space. |
| An allowance for prewrites below 16 KiB only | Built first. It refused 200 rows with 200 MiB free. |
| An allowance of 1/64 of the free space, of which one write takes at most a quarter of the rest (chosen) | A refused statement leaves some for smaller ones. More free space renews it, or 10 minutes without an attempt. |

## Space for compactions

The case of [K1274](bugs/K1274.md) fills three disks of 300 MiB, and then deletes half of the rows, 5,000 at a time, with a retention of 2 s. A build that logged Pebble's events and files showed where the space was.
The steps are cumulative, and ran on a busy machine. Their gains were not measured apart.

| Step | Outcome |
| --- | --- |
| 0.5.2 | 96 of 149 deletions committed. One store then stayed at 2 MiB, with files of up to 8 MiB. |
| Memtables and files in proportion to a reserve below 2 GiB; segments removed below half of it; a manual compaction of the files whose tombstones free the most | Three runs of one table recovered, and the disks held more rows: up to 344 batches instead of 299. One store spent 30 s at 1 to 7 MiB behind deletion files of 4 MiB. |
| Deletion files in proportion too | One table recovered. With an index on random keys, a store stalled at 0 bytes ([K1452](bugs/K1452.md)) after 58 of 88 deletions. |
| Compactions leave the last 2 MiB; a failure delays them in proportion to the reserve; a search for tombstones each second (chosen) | All 174 deletions of one table committed within 140 s, and all 91 with the index within 150 s, after 198 refusals. No write waited for space in the latter. |

One compaction at a time on a full disk was written and dropped before a run: Pebble prefers its own choice to a manual one, so one that does not fit would keep the only slot.

The first version created the data directory in order to measure its file system. Pebble then did not sync that directory's parent, and a simulated power loss took a node's whole disk. The simulation found it before it was merged.
