# Loads, index builds and restores write files

## Problem

A load of the ledger took 19 µs of CPU for each row and wrote 6 to 8 bytes for each byte that it stored. In a store's profile, flushes and compactions were half,
and each row passed the log, a lock record and the memtable on each of three replicas. `CREATE INDEX` on 45 million rows did not end in 200 s.

The floor of a sorted load is one encoding of each row into an sstable (0.45 µs), and two writes of the compressed bytes on each replica: the log and the file.

## The command

| Option | Outcome |
| --- | --- |
| The gateway sends a file to each replica, and a command names it | Not built. A replica that lacks the file cannot apply its log, so it needs a second protocol for catching up. |
| The gateway builds the file | Not built. Each split would need a new file, one `COPY` would encode on one machine, and the leader needs the keys for its row locks anyway. |
| The log has rows, and each replica builds its own file | Not built. It changes no format, but encodes three times and logs twice the bytes. |
| The leader builds the file from a [staged](imports.md) prewrite, and the log carries it | Chosen. |

The file is only another encoding of a prewrite. So splits, merges, moves, snapshots, rollbacks, garbage collection and the change capture needed no change.

**Crashes.** Pebble makes an ingestion durable in its manifest, apart from the write-ahead log that has the applied index. A record of pending ingestions, as for Raft snapshots, would
block the region's readers for three syncs. Instead the command is idempotent, has its own log entry, and follows a sync of everything before it and of the staging's entry.
Without that entry, a reader would take the rows for committed.

**Checks.** The first version decoded the file on each replica, which was 10% of a store's CPU. Now a replica looks up the few versions and locks of the span in the file, and decodes it only after a hit.

**Only gaps.** Keys between existing rows still go through the memtable, in commands of 512 KiB. A large command would stall the region for one seek a key, and compactions would rewrite its file at once.

## Loads

12.2 million rows on 4 stores, on 4 cores of a machine with a load average of 100 to 200. Single runs, so trust the CPU times and the bytes.

| Step | CPU of the client; gateway; stores, s | GB written, for about 1.85 GB stored |
| --- | --- | --- |
| Release 0.3.0 | 16; 32; 197 | 13.7 |
| Statements of a million rows, staged as files | 15; 27; 93 | 6.7 |
| No decoding on replicas. A fast path for ISO timestamps, and no search of the write buffer for ascending keys. Includes all segments, where the rows above have 60% of them. | 15; 16; 67 | 6.2 |
| The generator computes only the fields of an entry, without `fmt` (9.1 million rows, scaled) | 5; 13; 62 | 6.7 |

Of the 3.35 bytes for each stored one, 1 is the file, 1 the write-ahead log and 0.3 the segments. Most of the rest is Pebble's flush of the log's records, which outlive a memtable.
Keeping large entries in files of their own would remove that, and linking those files the second copy too. [That came later](entry-files.md).

With 27 million rows, a row took 9.4 µs instead of 6.6, and about 4.3 bytes were written for each stored one. That run was not profiled. Regions split and move in it, and each move writes its rows again.

Stores of 144 and 216 MiB fell to 30,000 to 60,000 rows/s, and two such loads failed with 58000. One of 144 MiB had up to 21 sublevels, waited for compactions, and reached twice its limit.
Its memtable is about as large as one log entry with a file, so the size of a file should probably follow the memtable. That was not built.

What failed: 32 concurrent statements of a million rows waited for their admission longer than the pool's stall timeout, all started, and one failed with 53200.
Sizing each by the free memory still failed, because they all looked before any had charged it. A staging now shrinks its runs until its charge succeeds.

## Segments

A segment's file has codes of its store's dictionaries, so the leader cannot ship one. Building during the load would repeat work, because each commit discards the segments of its regions,
and the load is bound by CPU anyway. So the commit of a load's last statement waits for the builds. They take about 1 µs for each replica of a row, which is half of a store's work in a load.

## Index builds

Passes of 1.2 million entries each covered the whole index, so only the first filled a gap. A build now sorts all entries of one snapshot in a temporary file, and stages them in chunks of 4 MiB.

| Option | Outcome |
| --- | --- |
| Blind versions at the snapshot's timestamp | Not built. They never conflict, but appear in the past, so the change capture and continuous backups would miss them. |
| One staging for the whole index | Not built. Writers of any entry would fail until its commit. |
| A short staging for each chunk, which skips the keys that have a version or a lock | Chosen. The rows of those keys are read again by an ordinary transaction, as after a conflict before. |

The merge is one goroutine, which bounds a build to about 3 million entries a second in any cluster (estimated). A restore writes its files in the same way.
At first it staged the smallest ones too. In the simulation, with 10 ms for a round trip, 17 files of a few rows then took 3 to 4 s, and restores timed out.
