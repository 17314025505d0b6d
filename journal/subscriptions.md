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

## Failures

- A writer held the row lock of its progress key while its commit waited for a client's row lock, so `DISABLE` failed with 40001. A replica's commit now fails instead of waiting, and is retried.
- Tables were matched against the cached catalog, which may be a second old on an idle gateway. A column that had just been added through another gateway then stopped the subscription, in 7 runs of its test under load.
- The first measurement loaded its schema with `pg_dump`, and applied almost nothing in three minutes. `ADD PRIMARY KEY` had left a hidden key, so each `UPDATE` was an index query that first verified the transaction's earlier row locks.

## Not built

- A copy that survives its gateway: the snapshot dies with the exporting connection. It would need a temporary slot and a start LSN for each range of pages, and a key range to filter the stream by.
- Protocol version 2, which streams a transaction before its commit. The source spills it to its own disk instead.
