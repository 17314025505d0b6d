# Updates and deletes of any size

## Problem

A `DELETE` by time failed with 53200 at 675,000 rows: the gateway buffered its writes and row locks, and each replica held its commit locks in memory.
[Staged imports](imports.md) did not help. They rest on the rule that a hidden version equals a deletion, which is false above a live row.

## Options

All but the chosen one were rejected on paper.

| Option | Why not |
| --- | --- |
| Commit in batches | Not atomic |
| A range tombstone with a predicate | Keys do not begin with time, and change feeds and backups would miss the rows |
| Locks in Pebble, resolved after the commit | Writes each row twice. Until then every scan holds all unresolved rows as patches. |
| A staged version that also has the old row | No reader would have to skip, but it doubles the bytes, and a rollback must rewrite it |
| A staged version that readers skip | Chosen. Each reader of stored versions needs one more condition. |

- **The statement flushes its write buffer.** Indexes, upserts and the recheck of `READ COMMITTED` therefore needed no second implementation. New keys of moved rows wait in a temporary file.
- **Each flush has its own timestamp.** The statement's snapshot would do for inserts, but a rechecked row has a newer version than that.
- **Waiters wait for one lock of the whole statement**, as in PostgreSQL. Waiting at the row would hide the wait from the search for deadlocks, and would block the statement's own transaction there.

## Measurements

Three stores on 8 cores of a machine that ran three other clusters, 6 million transfers, 1,000 transfers and 20 queries a second. One run each.

| First version | Rows/s | Transfer p99 before; during, ms | Scan p99 before; during; after the commit, ms |
| --- | --- | --- | --- |
| Delete 3 million rows in a transaction | 13,600 | 23; 169 | 51; 277; 29,884 |
| Update 1 million rows | 54,000 | 23; 3,113 | 67; 116; 45,089 |

That showed three faults:

1. The commit discarded the segments of every region. The stores now build their successors first, and the commit swaps them in.
2. To spare smaller statements that, each region reported up to 65,000 changes to its segments while it applied the commit, which stalled all of them for 4 s. It is now 2,000.
3. A store kept each released row lock until the transaction ended. This was found by reading; its effect was not measured by itself.

With these changes, on 3 shared and saturated cores with 1 million transfers, 150 transfers and 5 queries a second, one run deleted 800,000 rows in 37 s, and its commit took 5.3 s:

| p99, ms | Before | During | After |
| --- | --- | --- | --- |
| Transfer | 30 | 106 | 32 |
| Scan | 24 | 71 | 21 |

The target of twice the p99 is missed during the statement. Its slowest transfers fell into the build of the successors, which has the priority of requests.
On an idle cluster a row costs the stores 33 µs: 41% in flushes and compactions, 18% for its row lock, 10% for the leader's check and 9% for its application. It costs the gateway 8 µs.
Not built: pacing by the latency of other requests, and a lower priority for that build.

## Checks

The comparison of generated interleavings with PostgreSQL passed in a build that staged every change. That build also found that a locking portal looks for later writes in the buffer, so nothing is staged beside one.
The [protocol model](protocol-model.md) has one staged change, and finds a violation without each of 12 rules. The random histories of `internal/mvcc` and the simulation have the rest.

## Successors by a merge

A deletion of 1% of the rows, spread over all regions, built every segment again on every replica. With 27 million rows the commit took 43 s. At full size that would exceed the commit's wait of 2 minutes, and scans would then read the row store.

A successor is now a rebuild of the current segment, with the staged versions at the end of its overlay. That mostly writes a small delta, and the same commit took 3 s (one run each, on 5 busy cores).
Passing the versions to the overlays at the commit was rejected on paper: a million of them exceed the overlays' memory.

A cached result identified the deleted rows of a base by their count, because each rebuild only added to them. A successor forks that history, so two sets could have one count. The key now also has the fork's timestamp. This was found by reading, and has no test of its own.

The statement itself stays slow for scattered rows, about 30,000 a second on an idle cluster: each lock and each check reads another block, one batch after the other.
After an earlier statement of 89,000 buffered rows it fell to 4,000, and each flush copied that buffer. A flush now waits for half as many bytes as it must copy.
