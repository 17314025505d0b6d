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
It is used only for a table that the same transaction has created.

## Speed

One million rows in one region, 3 replicas, `GOMAXPROCS=6` for each node, on 32 cores with a load average of 70 to 80
from other work. One run each, so only the order of magnitude counts.

| | PostgreSQL 15 | One worker per region, unique entries read first | 8 workers, entries checked at commit |
| --- | --- | --- | --- |
| Index on an integer | 0.5 s | 5.5 s | 8.8 s |
| Unique index on text | 0.7 s | 13.3 s | 9.4 s |

The guess was that the serial gateway was the limit. It is not: a build costs the gateway 2.5 s of CPU and the stores
19 s, and all entries of a new index go to one region, whose log applies serially. Half of the apply time is the conflict
check of each key at prewrite. More workers help only once the index has split. Closing the gap needs sorted entries that are
ingested as files.
