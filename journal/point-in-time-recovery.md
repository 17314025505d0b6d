# Point-in-time recovery

A bad `UPDATE` could be undone only within the retention of 10 minutes, and the loss of a cluster lost everything since the last full backup.
The aim was a backup that is at most 10 s behind, on up to 3,000 stores, with no new rule in the commit protocol.

## What the log holds

| Option | Why not, or why |
| --- | --- |
| The Raft logs | Three copies, with locks instead of commits. A restore would have to replay splits, merges and outcomes. |
| The logical change feed | One stream in commit order through one gateway. A restore would need every schema change as a statement. |
| The versions of the tables that the catalog has at each piece | An index build, a rewrite or a restore writes its rows long before the catalog refers to them. The piece that first sees the index would have to export all of it, and miss the 10 s. |
| The versions of all user keys, and four tables of the catalog | Chosen. The restore knows no kind of schema change: it computes the catalog at its time, and takes the last version of each key under that catalog's IDs. |

Only the last was built. It needs full backups that also have the rows which nothing refers to yet, so they cover the whole key space except dropped and
temporary tables. For the same reason an image now has all counters: a sequence can have used its counter before the transaction that creates it commits.

The price is the index entries in the log. Deriving them at the restore would need the previous row of every change.
Tables with a `regclass` column do need their entries derived, because a restore changes those values. Their rows are replayed under a temporary ID, and copied at the end.
Replaying them in place, with a read of the old row, is wrong when a unique index was added after two rows had shared a value.

## The number of files

One file for each store and piece is 130 million files a day on 3,000 stores, of 70 KB each at the target load. Sending everything to the gateway
is 100 MB/s through one node. So at most 64 stores write, each for a group of stores, and hand the gateway what is below 256 KiB.
Groups by key range would give sorted files, which a restore of one table could skip, but every writer would then call nearly every store.
On virtual time, 138 stores with 1 MB of changes in each piece gave one data file a piece, also across the crash of a store. No larger cluster was run.
A piece lists no spans, unlike a manifest: 150,000 spans every 2 s would be larger than the changes of a quiet cluster. The gateway proves the coverage before it writes the piece.

## Two gateways at once

A paused gateway can write a piece after its successor has. Object stores offer no fencing that works everywhere, and none is needed: the changes between two
timestamps are the same whoever reads them. Each piece is named by both timestamps, each full backup is taken at the end of a piece, and a restore follows exact
matches backward. That also keeps two histories apart if all disks are rolled back.

The first version started a full backup as soon as its piece was written. If the gateway died before it had stored its progress, the successor resumed earlier,
and no later piece led to that full backup. An expiry would then have deleted the only one that they did lead to. The progress is now stored first.

## Replay

A restore writes the full backup, and then the log in windows of up to 4 GiB of memory, of which it writes only each key's last version.
Merging the whole log into the full backup first would write each key once, but needs temporary space for the log on the gateway.

The first version wrote each window with ordinary transactions. Most changes of a ledger are inserts, so the log now marks a key that had no row, and those
rows are ingested as files like a full backup's. The table compares that with transactions for both the full backup and the log; the two ingestions were not separated.

| | Transactions | Files |
| --- | --- | --- |
| 4.3 million rows and 1.4 million changes, quiet machine | 4.6 and 3.6 s, 85 and 60 s of CPU | 2.7 and 2.4 s, 36 and 34 s of CPU |
| 3.6 million rows and 0.6 million changes from 10,000 regions | 2.8 s, 60 s of CPU | 3.0 s, 72 s of CPU |
| Only a log, of 3.1 million inserts, on three busy cores, one run each | 12.9 s, 35 s of CPU | 4.8 s, 12 s of CPU |

The restore from small regions gains nothing, and was not profiled. A file has the scattered regions of one store, so it has no run of adjacent keys that is long enough
for an sstable, and the target splits its regions at 128 KiB meanwhile.

The log-only restore left each table in two regions, which on a large cluster would be two leaders for all appended rows. A window now splits the regions that it fills;
the third row includes that. The number of files in flight was 16 on any cluster, and now follows the stores. One machine cannot show the gain of either.

The gateway takes about 1 µs of CPU for each replayed insert. With 32 cores that would be far above the 1.4 million changes a second of the target load, but
a window's phases do not overlap, and no restore on many machines was measured. Spreading a restore over the gateways needs a fence against the late writes of a paused one, and was not built.

## Lag

On a quiet machine a piece takes about 0.2 s, so the lag stays below 2.3 s. The interval was 2 s from the start: a takeover adds up to 4 s, and the failover of a store on the same machine comes on top.
The worst case seen was a load of 140,000 rows/s with all five nodes on three busy cores: 8.7 s. The backup has no priority over writes, and does not slow them down to keep its 10 s.

## Checks

A chaos run of 4 minutes on real processes had 45 faults and 71 restores, each equal to the model. Following the migration guide showed two gaps: Tessel had no `pg_sequences`
for the way back, and a publication of all tables would send a restored side schema to a subscriber that lacks it, so the guide names its tables.
