# Secondary indexes and online builds

## Entries are rows

An index is described to the planner and the stores as a table whose key is the indexed columns and the row's key. Scans,
key ranges, pushdown and column segments then work unchanged; only the row decoder had to learn NULL in a key.

A unique index needs one key for equal values, so that two writers conflict, but any number of NULLs. A last key column
is empty unless an indexed value is NULL, and then holds the row's key. Leaving such rows out would be simpler, but an
index on (a, b) must find the rows with `a = 1` and a NULL b.

## Building without blocking writers

The usual design passes through delete-only and write-only states and waits for a schema lease at each. Here every commit
checks its tables' definitions after it has taken its locks. That leaves one kind of writer that misses the index: one
that passed the check and still holds its locks. So there is one intermediate state, and the wait is for those locks,
typically a few milliseconds. A test holds such a commit for 2 s.

The backfill needs no protocol of its own, because a writer deletes the old entry even if it is absent, and so conflicts
with a chunk that has read the old row. One case was found on paper: while a unique index builds, a row without an entry
may be deleted after a newer row has taken its value. A blind delete would remove the newer row's entry, so the writer
reads the entry first in that state.

Building inside the user's transaction was rejected: it cannot see rows that commit meanwhile, and its size is limited.
It was used only for a table that the same transaction had created, until [table locks](schema-order.md) removed both objections.

## Speed

One million rows in one region, 3 replicas, `GOMAXPROCS=6` for each node, on 32 cores with a load average of 70 to 80
from other work. One run each, so only the order of magnitude counts.

| | PostgreSQL 15 | One worker per region, unique entries read first | 8 workers, entries checked at commit |
| --- | --- | --- | --- |
| Index on an integer | 0.5 s | 5.5 s | 8.8 s |
| Unique index on text | 0.7 s | 13.3 s | 9.4 s |

The guess was that the serial gateway was the limit. It is not: a build costs the gateway 2.5 s of CPU and the stores
19 s, and all entries of a new index go to one region, whose log applies serially. Half of the apply time is the conflict
check of each key at prewrite. More workers help only once the index has split. The next guess was that closing the gap needs sorted entries that are
ingested as files. Sorting alone did most of it.

## Sorted runs

In a profile of one store, 26% of the CPU time was searching the memtable's skip list, 18% checking versions, and 30% compacting. All three
come from scattered keys: a chunk in table order covers the whole key range of the index. For adjacent keys, the version check is one range seek, and Pebble
reuses its position in the skip list.

So a pass now reads about 1.2 million rows, cuts their entries into runs by key, and commits each run. A run is written after the snapshot that it was read
from, and must still conflict with every writer since then. All transactions of a pass therefore begin before its snapshot. A run that conflicts, or finds an
entry, reads its rows again by key. Writing versions directly at the snapshot's timestamp would avoid locks altogether, but needs a new command that
segments and garbage collection must know, and a separate check of uniqueness.

Seconds for 1 million rows, three runs each, at a load average of 30 to 60 (the first row is one run):

| Step | Index on an integer | Unique index on text |
| --- | --- | --- |
| Before | 7.4 | 9.4 |
| 1. Sorted runs, in one region | 1.3, 1.6, 2.7 | 1.7, 2.0, 2.2 |
| 2. A region for every 8 runs | 1.2, 1.5, 1.6 | 1.3, 1.5, 1.6 |
| The same an hour later, with other changes to the write path | 0.87, 0.89, 0.99 | 0.87, 1.06, 1.13 |
| 3. A region for every 4 runs, and 16 workers instead of 8 | 0.61, 0.68, 0.92 | 0.72, 0.79, 0.89 |
| 4. Entries are assigned to runs in parallel | 0.53, 0.57, 0.76 | 0.67, 0.73, 0.91 |
| PostgreSQL 15, beside step 4 | 0.27, 0.28, 0.28 | 0.38, 0.38, 0.41 |

On an idle machine, directly after a load, steps 1 and 2 took the integer index from 3.56 to 3.87 s down to 1.10 to 1.93 s, and the unique one from 3.41 to 3.60 s down to
1.15 to 1.59 s (three alternating runs; the later commit also had TLS and unrelated changes). PostgreSQL took 0.40 to 0.61 s and 0.56 to 0.90 s there.

The integer index remains about 2.2x slower. Before steps 3 and 4, reading and encoding took 0.15 to 0.29 s on one goroutine, cutting 0.1 s, and the commits 0.52 to 0.75 s.
A run cannot start before the read ends, so the roofline of this design is the read plus one commit of a run, about 0.25 s with enough cores, which is PostgreSQL's whole
time. Each entry is also written twice, as a lock and as a version, on each of three replicas. The next step would be a parallel read, which needs another way
to resume a pass than the last key. An index of several passes has its later runs between existing keys, where the version check seeks again for each key:
2 million rows took 2.5 and 3.5 s at step 2.
