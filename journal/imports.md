# Imports of any size: staged versions

## Problem

A gateway buffers a transaction, and each replica holds its locks in memory. So `COPY` failed at 512 MiB, and earlier on small nodes.

## Options

All but the last were rejected on paper.

| Option | Why not |
| --- | --- |
| Write under a new key prefix and publish it in the catalog, like a restore | Only for an empty table. Otherwise the old rows must be copied and kept current. |
| Lock the table, and let readers see it as of the start | Writers wait for the whole import. |
| Page lock groups out to Pebble | Unsorted keys make all groups overlap, so each check reads them all. Readers turn committed locks into patches in memory. |
| A hidden column with the import's ID, filtered by the planner | Every read path must filter. Two schema changes fail concurrent writers, and at `REPEATABLE READ` the importer cannot see its rows. |
| Versions at a timestamp in the future, rewritten at the commit | Writes each row twice, and leaves a tombstone for each. |
| Versions at the snapshot's timestamp, with a tag, and one entry in each region | Chosen. Splits, merges, moves and region sizes work unchanged, and the commit's cost follows the regions, not the rows. |

Only inserts are staged. So no live row lies below a staged version, and one that a reader may not see equals a deletion. That one rule serves the iterator, the conflict check and garbage collection.

- **Open, then sealed.** An entry that acted as a lock from the start would cost each read of its region an outcome look-up, for minutes.
- **An unlisted tag means committed.** The opposite is safer, but then a region keeps an entry for each import forever. The price: a rolled-back entry stays until its rows are deleted, and a view starts again if the list changes while it opens its iterator.
- **Index entries are checked even if they need not be unique.** A rolled-back entry above a live one would hide it.

## What the simulation found

A transaction missed some of its own staged rows, in 1 of 48 seeds. A replica had passed the barrier at the transaction's snapshot before the rows were written, and answered without another.
The first tests passed because they read at a new snapshot. Reads now pass the barrier at a timestamp from after the last row.

## Speed

With runs of 8 MiB, 3 GB in rows of 1,000 bytes with a scattered unique index and a second index took 39, 39 and 42 s on an idle machine of 32 cores.
A read and an update of the same table took a p99 of 30, 31 and 497 ms, against 7 to 10 ms before the import. In a store's profile, 26% was flushes and compactions, and 22% conflict checks.
Runs then grew to at most 64 MiB; that gain was not measured by itself. Two such clusters that shared an overloaded host did not finish 20 GB in 400 s, probably in part for the reason below.
Ascending keys all go to one region's log, which splitting ahead of the import would avoid. That was not built.

`CREATE TABLE AS` fell to about 2 MB/s after 3 GB, with idle stores. Each flush of ascending keys overlaps only the one before it, so level 0 had 21 sublevels but no depth.
Pebble compacts by depth, and did nothing. The stores throttled by the count of sublevels, and made each chunk wait its full second. They now ignore sublevels that Pebble leaves alone.

## On the code of 0.2.2

The figures above are from the first implementation. Two of its parts were not restored: the rebase of new tables after a concurrent schema change, and a parser in Go for the constants of a multi-row `INSERT`.
A transaction that has added a unique index stages nothing, because the stores cannot check an entry against that index's private copy.
