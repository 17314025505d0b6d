# The files of bulk writes bypass the Raft journal

## Problem

The first load of the whole large profile, with release 0.4.0, wrote 4.9 bytes for each stored one, and took a store to 1.25 times its memory limit. Under a hard limit it would have been killed.
Much smaller stores collapsed ([K540](bugs/K540.md)).

A heap profile at the peak of a smaller load had one cause for all three. Of 503 MB, 216 were Pebble's batches, and about 150 were buffers of flushes and compactions.
An [ingested file](file-ingestion.md) of 4 MB travelled in a log entry, so it was a value in the journal. It passed the write-ahead log, a memtable or a large batch, a flush and often a compaction, each time as one block.

## Options

| Option | Outcome |
| --- | --- |
| Size the files by the memtable, or cut a journal record into small values | Not built. It bounds the blocks, but keeps every write. |
| The log writer syncs a second file before each group commit | Not built. All regions would wait for two syncs in sequence. |
| Write the file before Raft gets the entry, and store only a reference | Chosen. No other region waits, and the ingestion links the same file. |

The leader writes the file before it proposes. A follower holds the region's messages from the first that has a file, so that they stay in order.
The file is optional: an entry whose file is not durable at the append is stored whole. So a failed write or a late append costs only time, and nothing has to reserve a file.

A file is needed while a journal record or a spilled entry refers to it. Counting the references would have touched every path that truncates, overwrites or destroys a log.
Instead each checkpoint looks the spilled keys up in the engine, syncs, and removes the other files. Spills must keep the reference: a load reaches a checkpoint several times a second, and so spills many of its entries.

## Result

One run each on 10 cores. The later one had a second load beside it, on other cores and the same disk. It also has the [lower priorities](background-work.md) and Pebble's split of a file around an ingested one, whose gains for a load were not measured apart.

| 137 million rows | 0.4.0 | With entry files |
| --- | --- | --- |
| Bytes written for each byte stored | 4.93 | 1.55 |
| Peak resident size over the limit | 1.25 | 1.02 |
| Rows a second | 851,000 | 1,008,000 |
| CPU time for a row, on all nodes | 10.1 µs | 7.7 µs |

With this change alone, a load of 27 million rows wrote 1.48 bytes for each, where 0.4.0 had written about 4.3.

The floor of the writes is 1.3: the file and its segments. The target of 1.2 million rows a second needs the 10 cores at 92%, without the client, which takes 0.4 µs a row.
The nodes used 77%: the client first generates its index of the transfers, and each table ends with a wait for its segments. Their builds are about half of a store's time, and a quarter of that is Pebble's block reads.
