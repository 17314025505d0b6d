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
