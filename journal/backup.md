# Backup, restore and verification

The aim was a backup at one timestamp that the stores write in parallel under load and churn, a restore into any cluster, and
a check of the replicas, all without a new protocol. None of it is on the critical path.

## What a backup holds

| Option | Why not, or why |
| --- | --- |
| Pebble checkpoints of each store | Three copies, no common timestamp, and tied to the stores and regions of the source |
| A SQL dump through one gateway | Not parallel, and every value is formatted and parsed |
| The rows of a snapshot read, written by the stores | Chosen. The read barrier and the look-up of locks make it consistent as they do for a query, and committed increments that are still locks arrive as rows. Each response names its keys, so the manifest proves exact coverage. |

Only the third was built. A restore uses ordinary transactions under new table IDs, and publishes the catalog last. Old IDs
could collide with those of dropped tables whose spans are still to be deleted.

## Many small regions

The first version wrote one file for each region. With 6.2 million rows in 20,000 regions, that was the worst gap: a backup
took 14 times as long as with 75 regions. Each file cost a read barrier, a new Zstandard encoder, two syncs (or three S3 requests
until its restore), and a transaction at the restore. Now one request covers up to 512 regions of a store, and a file ends at
4 MiB. Verification went from 2 regions of each leader at a time to about 32 MiB of them, at most 32.

Old and new alternately, three runs each, on a shared 32-core machine, with `REGIONS=20000 REGION_SIZE=128KiB scripts/measure-backup`:

| | Old | New | CPU, old | CPU, new |
| --- | --- | --- | --- | --- |
| Files | 20,004 | 97 or 98 | | |
| Backup | 7.8, 8.5, 8.7 s | 0.68, 0.82, 0.83 s | 71 to 73 s | 9 to 10 s |
| Restore | 15.9, 20.2, 17.7 s | 5.7, 6.7, 6.6 s | 144 to 160 s | 66 to 73 s |
| Verification | 6.0, 7.2, 6.3 s | 2.2, 2.2, 2.3 s | 66 to 72 s | 41 to 43 s |

The shared files account for the first three rows, and the concurrency for the last. At a load average of 220, the old
verification of this ledger on 4 stores took 108 s while a store used a tenth of a core: it waited for round trips.

## What is left

A restore takes ten times as long as a backup. In a store's profile, 35% is Pebble's compactions, 22% its flushes and 19% applying
entries, on each of three replicas. Ingesting sorted files would remove most of that, but needs a Raft command that carries
files, and its interplay with splits and segments. It was not tried: the restore is as fast as the parallel load.

## Verification

Checksums at a common log index would need a command in each region's log, and would differ legitimately, because replicas delete
dropped tables at different times. So each replica hashes the rows of one timestamp instead. That misses old versions and outcome
records, but covers what a fresh query can return. A bad replica is removed before its successor is added, or it could be the
source of the snapshot.

## Found by following the guide

The guide was run in four network namespaces, from the Debian package, with TLS, under the ledger workload.

- `/ready` succeeded as soon as a store had joined. After a restart its replicas count in no quorum until their peers have
  reported, and after the loss of a disk it has none, so a script that went on at once took a region's majority away. In one
  run, stores were restarted while at least 269 regions still lacked their third replica. `/ready` now
  waits for the recovery, for a read barrier on every replica, and for the rebuild of a lost disk.
- On a disk with no space at all, Pebble logged 11,295 failed flushes in 5.4 s. The log now has one a second.

Reading the code showed that the refusal of rows protected nothing against segments, backups and 64 GiB of temporary files. They
now stop at half of the minimum free space.
