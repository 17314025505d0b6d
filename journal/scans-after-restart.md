# Scans after a store restart

The first remedy was to share one build. It remains for tables without segments. [Stored segments](#stored-segments) removed the cause.

## Problem

On 6 four-core stores with 2 million transfers, scans of 47 ms took 3 to 6.7 s for about 10 s after a killed store returned.
Half of the queries set `tessel.replica_read` to `leader` and half to `follower`.

A restarted store has no segments. It may decline such ranges only under the default, `any`. In the other two modes every scan
read the row store, on three quarters of the cores, while one background worker built the segments. A scan also keeps reading
the row store to its end, because a segment serves only views that were taken after it was built.

## Options

| Option | Outcome |
| --- | --- |
| Decline in every mode | Not built: `leader` has no other replica to use |
| Persist table definitions, and build before leaders return | Not built: a new disk format, and follower reads return at once anyway |
| A: before its read barrier, a request builds its regions if another one is scanning the row store | No clear gain. Presumably requests that wait together at the barrier of a recovering store all see no such scan |
| B (chosen): the same decision after the barrier. The request then takes new views | Below |

In B, the first request still reads the row store, so a single query on a new table is no slower. Requests that overlap it build
the regions that they read completely, one request at a time, and skip what is already built. Ordered scans, scans with a `LIMIT`
and ranges within one region never wait.

## Measurements

Six stores with `GOMAXPROCS=3`, 1 million transfers in about 730 regions, 500 transfers/s. One store is restarted 4 s into a 20 s run,
and only that store changes its binary. Each figure is the slowest scan of one run, in seconds. At 130 queries/s without a restart it is under 0.1.

| `replica_read` | Queries/s | Before | A | B |
| --- | --- | --- | --- | --- |
| `any` | 130 | 1.2 | 1.3 | |
| `any` | 260 | 1.9 | | 1.7 |
| `leader` and `follower` | 130 | 3.8, 1.1, 8.6, 1.1, 4.8 | 1.9, 3.4, 4.2 | 1.3, 1.3, 2.0 |
| `leader` and `follower` | 260 | 14.5, 17.4, 21.2 | | 14.9, 13.2, 18.3 |
| Failed scans in those runs | 260 | 0, 68, 202 | | 3, 0, 105 |

No answer was wrong. The default mode does not have the problem: commits also stall for about 1 s in the failover.

**These runs do not establish a gain.** The 32-core machine had a load average of 67 to 141, and B's runs at 130 queries/s had the lower
loads. At 260 queries/s, B collapses as before. In a profile of its last run, the restarted store received 0.9 cores, so additional workers could not help. There,
124 requests waited for the shared build, which took 34% of the CPU, against 18% for row store scans.

B was then compared on 14 otherwise idle 8-core machines, 7 for each version, one run each: 4 stores, 1.5 million transfers, 300 transfers/s,
67 queries/s on `leader` and `follower`, one restart in 35 s. The machines' processors differ by up to a factor of 2.

| p99, ms | Before | B |
| --- | --- | --- |
| Scans | 422, 547, 1,318, 1,717, 3,031, 6,500, 7,676 | 437, 666, 957, 1,007, 1,051, 1,145, 1,596 |
| Commits | 197, 269, 273, 274, 378, 428, 477 | 143, 257, 288, 499, 581, 612, 1,477 |

B removes the collapse on the slower machines, so it stays. It may cost commits some latency while the build runs.

## Cost

A build takes about three times the CPU of a row store scan. If only two scans overlap on a table without segments, the second
is slower than before, once. That case was not measured.

## Stored segments

A shared build still takes about 1 µs of CPU per row: 4 minutes of one core for a store of 30 GB. Storing a base is easy. The hard part is its overlay, which
must hold exactly the versions that Pebble has after a crash, although Pebble applies them without a sync.

| Option | Outcome |
| --- | --- |
| Find the versions above S in Pebble, with a block filter on `commit_ts` | Not built. With 3% of the rows changed at random, four blocks in five match. A late version may also lie below S |
| Log versions to a file per segment | Not built. The file and Pebble lose different suffixes, and each invalidation needs a sync before the snapshot that causes it |
| One Pebble record per version, keyed by segment | Not built. It doubles the random inserts of the write path |
| A sequential journal in the apply batch, moved to one record per segment each second (chosen) | One sequential insert and one deletion per command. No sync, and no ordering between two files |

Everything except the columns is then in Pebble, which recovers a prefix of its batches. An old disk is just an older prefix. Garbage collection does not
matter, because the journal holds values. The removal of a replica is a journal record too, committed before the rows change, so it needs no lock against a running checkpoint.

Three orderings had to be right.

- A checkpoint deletes only journal records whose batches have been *observed*, which it determines before it reads the logs. Records may then be both in a log
  and in the journal. Replaying them is harmless, because what remains of the journal is a suffix of each key's history.
- Tables without segments are not journaled. A batch that was prepared before a table's first scan can commit after its segments are built, so
  nothing of that table is stored until all earlier batches have been observed.
- The records of an idle table are deleted before its journaling stops.

The seeded comparison with the row store now restarts on crashed and old disks, copied also between the commit and the publication of a batch.
It passed 400 seeds, and catches three of the four mutations by itself.

A store with 104 million rows was started with its files evicted from the page cache. Its first scan took 0.6 s, and later ones 0.06 s. Building the segments of its first 92 million rows had taken 65 s of one core.

## After a move

A new replica has no segments for about a second per 96 MiB. The receiver now delays its answer to the last chunk of a learner's snapshot until they are built, for at most 3 s.

That alone gained nothing: in three alternating runs the slowest scans took 65 to 287 ms without it and 12 to 444 ms with it. The learner had caught up through the log and
was promoted while the call was still waiting. The leader now also waits for the call to end.

| Six moves of a 95 MB region, each followed at once by a leader transfer to the new replica and a scan | Move | Scan |
| --- | --- | --- |
| Without the wait | 2.0 s | 327 to 503 ms |
| With it | 2.7 to 3.3 s | 2 to 39 ms |

The repair of a lost replica is slower by the same second. A store that has never served a scan of the table does not know its columns, and builds only after the first one.
