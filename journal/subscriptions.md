# Following a live PostgreSQL

## Problem

Nobody can stop a live ledger to copy it. Dashboards should move first, so every snapshot must be a state of the source, under any fault.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How do rows get in? | Encode keys and values in the subscriber; an internal SQL session | The session (`session.Replica`): `COPY` for inserts, and a pipeline of prepared point statements for the rest. Indexes, constraints, table locks, imports and partitions then have one implementation. |
| How is it made fast? | Apply source transactions in parallel; merge them | Merge. Parallel commits would show states that the source never had, unless they commit in order, which is serial again. A batch is what has arrived during the previous commit, up to 4 MiB. |
| Which changes merge? | The net effect of each row; keep the order | The net effect fails when two rows swap a unique value. Updates and deletes of stored rows keep their order, and inserts follow with their later changes merged in. Each intermediate table is then a subset of a state of the source. Only without a unique index do the updates of one row merge. |
| Who runs it? | A lease at meta; a record with an epoch | The record. Each transaction rewrites its writer's progress key after comparing the epoch, and a takeover rewrites all those keys. Safety needs no clock; the 5 s only decide when to try. |
| How do gateways notice one? | Poll its table; the catalog's version | Its statements count as catalog changes, so a cluster without a subscription reads the table once after each schema change, and otherwise sends nothing. |
| Which snapshot does the copy use? | The one that the slot's creation exports; a temporary slot's | The first dies with the statement's connection, and a retry would have to drop the slot. A temporary slot can be made again by any gateway. Each table records its snapshot's LSN and skips earlier transactions, which also gives `REFRESH PUBLICATION`. |
| A row is missing | Skip it, as PostgreSQL does; stop | Stop: the copy is known to differ. `SKIP` is refused for the same reason. |

A transaction that describes a table begins a new batch. Otherwise a renamed column would stop the batch that also holds the last rows under the old name, and no schema here would accept both.

A keepalive's LSN is how far the source has decoded, with the present time. Taken as "complete at that time", it would show no lag during a backlog. Its time counts only if the LSN stands still.
Beside writes of unpublished tables it never does, and the lag then grew without bound. So a second connection now samples the source's flush position with its time, which counts once a keepalive has passed it.

## Rates

`TRANSFERS=500000 SECONDS_PER_RUN=8 WRITE_RATE=25000 scripts/measure-subscription`, three runs on an idle 32-core machine, at `97722aa6`. The subscriber is
PostgreSQL 15 without replicas and with its default asynchronous commit; Tessel has six stores and three replicas.

| | Tessel | PostgreSQL |
| --- | --- | --- |
| Copy of 1.7 million rows, s | 8.7, 4.7, 5.1 | 5.6, 3.7, 3.6 |
| Backlog, transfers/s | 18,300, 19,200, 16,900 | 12,800, 12,900, 13,400 |
| Lag beside 19,000 to 22,000 transfers/s offered for 8 s: maximum, s | 0.2, 3.0, 3.0 | |

That is 1.3 to 1.5 times PostgreSQL's rate, against a target of 2. On a busy machine, a batch of 6,600 transfers took 50 ms to merge, 265 ms for its 8,700 updates, 120 ms for its
19,900 inserts and 170 ms to commit. An update takes only 6 µs of the gateway's CPU, so most of its 30 µs is a wait for the stores: one request locks and reads 4,096 rows of a table that is
one region, probably after the previous batch's locks there are resolved. The steps are serial, so the gateway's 20 µs of CPU for a transfer allow at most 50,000/s.

### The next batch begins during the commit

Two sessions now take turns. While one commits, the applier merges the next batch, and the other session writes its inserts, unless either batch changes stored rows of those tables. Updates and the commit still wait
for the previous commit, so the order is unchanged. By the times above, that hides at most 170 of 605 ms.

It was measured only with all servers on three cores of a busy machine, alternately, with `TRANSFERS=20000 SECONDS_PER_RUN=10 WRITE_RATE=8000`:

| Backlog, transfers/s | Tessel | PostgreSQL in the same run |
| --- | --- | --- |
| Before | 6,900, 9,300 | 14,200, 12,900 |
| After | 10,100, 12,400 | 10,400, 12,300 |

The highest lag was 3.7 and 1.5 s before, and 3.2 and 2.6 s after.

### Several batches at a time

On the idle machine, one run of that version applied 200,000 transfers in 9.8 s, against PostgreSQL's 15.8 s. Its 60 batches spent 2.8 s locking and reading the updated rows, 2.7 s in their statements,
2.1 s on inserts and 3.7 s in commits, of which 1.2 s resolved locks. Only inserts and commits overlapped.

Now four batches run at a time and commit in order. Each writes at once the rows that no uncommitted batch changes, and the others after its predecessor's commit.
A delete, a changed key or any update under a unique index may release a value that a later change takes, so such a table still waits as a whole.

- A batch holds row locks while it waits for its predecessor, where the search for deadlocks cannot see it. After 1 s it rolls back and writes everything in order. It does the same after any error, so only an error in the source's order stops a subscription.
- Reads without locks would need no such timeout, but a client that often locks a hot row would then fail every commit.
- A session dropped the rows that it had read ahead once they reached 1 MiB in a transaction, and then locked the rest of the pipeline one by one. A pipeline's length now follows the size of its rows.

### The publisher is the limit

That change alone gained nothing. The roofline should have come first: a client that discards the stream got 22,600 transfers/s on two busy cores, and the publisher's sender spent 59% of its time in the kernel.
It writes each change by itself, and each becomes a packet as long as the receive window is open. So a faster subscriber made the publisher slower.

| Discarding client; 60,000 transfers | Seconds |
| --- | --- |
| Reads at once | 2.6, 2.6 |
| Pauses for 1 or 5 ms, with the kernel's growing buffer | 2.7 to 3.1 |
| Pauses for 1 ms, with `binary` | 2.9, 3.2 |
| A buffer of 64 KiB, and pauses of 2 ms | 2.9 |
| A buffer of 64 KiB, and pauses of 20 ms | 1.1 |

Behind a closed window the sender's kernel only appends to its queue. The subscriber now pauses after four reads of less than a full packet, which a stream that is limited by its window does not cause.
A fixed buffer would limit a distant publisher, so above a round trip of 2 ms nothing changes. All of this was measured on loopback; between two machines the gain may be smaller.

| Idle machine, three runs each | Backlog, transfers/s | PostgreSQL in the same runs | Highest lag, s |
| --- | --- | --- | --- |
| Two sessions (one run, on a ledger of 200,000) | 20,300 | 12,700 | 2.5 |
| Four batches, `0c8e174b` | 18,800, 19,900, 18,500 | 12,700, 14,200, 12,900 | 2.9, 2.3, 3.1 |
| With the pauses, `cff1c48f` | 31,500, 30,800, 31,400 | 13,500, 12,300, 12,900 | 0.20, 0.12, 0.12 |

The pauses were not measured with two sessions, whose steps above add up to a limit of about 22,000/s.

## Transactions larger than memory

Only large statements were staged, and a subscription sends point statements. So its updates stopped it at 512 MiB, and each `COPY` of 4 MiB left its first megabyte in memory.
Joining the updates into one `UPDATE ... FROM` would lose their order, and would not stage a table to which a foreign key refers. Instead one [staging of changes](large-changes.md) now lasts for the whole transaction,
and is flushed between its statements. That also covers a batch of small messages that rewrite large rows, whose unchanged TOAST values the publisher omits.

## Failures

- A writer held the row lock of its progress key while its commit waited for a client's row lock, so `DISABLE` failed with 40001. A replica's commit now fails instead of waiting, and is retried.
- Tables were matched against the cached catalog, which may be a second old on an idle gateway. A column that had just been added through another gateway then stopped the subscription, in 7 runs of its test under load.
- The first measurement loaded its schema with `pg_dump`, and applied almost nothing in three minutes. `ADD PRIMARY KEY` had left a hidden key, so each `UPDATE` was an index query that first verified the transaction's earlier row locks.

## Not built

- A copy that survives its gateway: the snapshot dies with the exporting connection. It would need a temporary slot and a start LSN for each range of pages, and a key range to filter the stream by.
- Protocol version 2, which streams a transaction before its commit. The source spills it to its own disk instead.
