# The cost of collecting a deleted row

## Problem

Collecting a deleted row took 110 µs and wrote 4 KB. The targets are 15 µs and 0.5 KB, on three replicas together.

## Roofline

Space returns only when the blocks of a row are rewritten. If a fraction g of the rows is deleted, evenly spread, that writes 3 × 45 × (1 − g) / g bytes for each: 2.1 KB at 6%, 400 B at a quarter.
So no method meets the target while garbage is sparse. A row also has two records, and their keys pass through the Raft log, the write-ahead log and a flush: about 0.5 KB more, unless they bypass the memtable.

## Measurements

`scripts/measure-retention --transfers 1000000 --memory-limit 2GiB collection` deletes a third of the rows. One run each, on a busy machine. The idle cluster's CPU is subtracted, and by estimate its writes.

| Build | µs | KB | Files afterwards, MiB |
| --- | --- | --- | --- |
| Tombstones through the memtable | 73 | 3.1 | 295 |
| The same, one region at a time instead of four | 72 | 3.2 | 288 |
| The same, without Pebble's compactions by tombstone density | 47 | 1.9 | 357 |
| Tombstones as ingested files | 25 | 1.2 | 286 |

The first three runs had a faster pacer than the product's. Two thirds of the CPU were compactions. Each flush took a sliver of tombstones to the last level: 173 MiB of them rewrote 1,746 MiB there.

## Decisions

- **A large region waits** until a quarter of its rows are garbage, or until that is old. That bounds the roofline, and ends the scan of a whole region in each round under steady deletes. Its gain was not measured.
- **Compactions by tombstone density stay on.** Without them the space does not return on an idle cluster.
- **Ingested files** are the best of these, and still miss both targets. The simulation and the random histories of `internal/mvcc` lower their threshold.
  Their first version uncovered a deleted row until the next compaction: a writer with the options of Pebble's last level marks each tombstone but the first as obsolete, and iterators skip those.
- Rewriting a region in place would reach the roofline. It was rejected on paper, because it must exclude the region's writes.

## The size of a file

These runs have [entry files](entry-files.md), and include the idle cluster's writes: about 0.4 KB a row in the small ones. The machine of those was far busier than that of the first table.

| Build | Deleted rows | µs | KB |
| --- | --- | --- | --- |
| A file for each 4 MiB of keys | 1 million | 50 | 1.8 |
| One growing file of up to 4 MiB, which is about four times as many keys | 1 million | 38 | 1.6 |
| The same, on 10 cores of their own | 6 million | 53 | 1.0 |

A file of the last level covers more rows than a small file of tombstones, so it was probably rewritten for each of them. The last run wrote 3.7 times the 1.6 GiB that remained. Why its CPU time is higher was not profiled.

## Dropped tables

The space of a dropped partition returned after 145 s, because its range deletion waited in the memtable. Pebble now flushes one within 10 s, and cuts the files at its ends without rewriting them.
The collector had also read every dropped row, only to subtract their size. A large region that is dropped whole now subtracts its own.
