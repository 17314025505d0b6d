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
A piece lists no spans, unlike a manifest: 150,000 spans every 2 s would be larger than the changes of a quiet cluster. The gateway proves the coverage before it writes the piece.

## Two gateways at once

A paused gateway can write a piece after its successor has. Object stores offer no fencing that works everywhere, and none is needed: the changes between two
timestamps are the same whoever reads them. Each piece is named by both timestamps, each full backup is taken at the end of a piece, and a restore follows exact
matches backward. That also keeps two histories apart if all disks are rolled back.

The first version started a full backup as soon as its piece was written. If the gateway died before it had stored its progress, the successor resumed earlier,
and no later piece led to that full backup. An expiry would then have deleted the only one that they did lead to. The progress is now stored first.

## Replay

A restore writes the full backup, and then the log in windows of up to 1 GiB of memory, of which it writes only each key's last version.
Merging the whole log into the full backup first would write each key once, but needs temporary space for the log on the gateway.
