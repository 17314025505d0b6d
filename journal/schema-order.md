# Ordering schema changes against writes

## Problem

A writer compared its tables' definitions at its oracle timestamp. The region of its primary key could then raise the commit above a `TRUNCATE`, so
one half of the transaction appeared and the other did not. And snapshot isolation let a migration copy a table and drop it while a write committed in between.
The history checker saw neither: its only table with schema changes was compared with its own indexes.

## Options

| Option | Outcome |
| --- | --- |
| The primary's region refuses a commit above the checked timestamp | Rejected on paper. Every dashboard query raises `max_read_ts`, so ordinary commits would repeat their last step. It also leaves the migrations unsolved. |
| The same with a margin, and a change commits that much later | Rejected on paper: a new timeout, and a delay of every change. |
| A shared lock on each written table | Rejected on paper: one more key in each transfer, in one region. |
| A lock as committed catalog data | Rejected on paper. The lock's own commit conflicts with the change on the version key, and it needs a lease of its own. |
| The change waits for writers after its prewrite, with the lock on the definition as the only lock | Rejected on paper: a writer that waits for a row of the change holds other rows, so both wait for 10 s. |
| A table lock that is the prewrite of a transaction which never commits, announced by the watermark | Chosen. Heartbeats, expiry, replication and `tessel.locks` exist already, and a writer sends no message while the watermark stays. |

The argument is in `internal/sql/catalog/doc.go`. `TestSchemaChangeModel` visits its 243 states, and finds a violation without each of seven rules.
Two of them were not in the first sketch: the writer must read the definition after it has listed the locks, not at its commit timestamp, and it must list the
table lock before the lock on the definition.

The watermark used to be the version itself, which a lock does not have. It is now a new timestamp, and a gateway lists the catalog's locks once for each value.
That also removed the empty change that repaired the watermark 10 to 20 s after an aborted one, and made the reads during a change one series per gateway instead of one per statement.

## When to lock

Locking at the commit and validating the reads is enough for safety, but a migration whose client has seen `INSERT 0 n` then fails whenever its table is busy. Locking at the DDL
statement, as PostgreSQL does, would hold back writers for changes that read nothing. So the lock is taken at the first read of a changed table, and that statement takes its snapshot afterwards.
For "copy, then drop" no lock comes early enough. PostgreSQL loses the concurrent write there. Here the commit asks the stores for a newer version in the table, and the rerun keeps the lock. `LOCK` avoids the conflict.

## Row locks

A statement that waits for a row reads its newest version afterwards, above its snapshot. If the holder was a migration, that version belongs to another schema. A guarded debit then found
its old column NULL, or its row moved, and answered `UPDATE 0`. It had written nothing, so no commit checked it. The definitions are now compared whenever a lock moves the read timestamp, from the cache.

## Index builds in a transaction

An index in a transaction with other statements was built after the commit, so its failure could not undo them. With the lock, the build comes first. Its entries are
committed in runs under a key prefix that nothing refers to yet, like the rows of a restore, because the transaction's buffer is limited to 512 MiB. An index of 6 million rows was built that way.
The price is that writers wait. A statement by itself still builds online, except `ADD COLUMN` with a constraint: writers could use the column during the build, and a failure dropped their values.

## Measurements

Eight pgbench clients insert one ID into two tables in one pipeline. Another rotates the second table without a pause, in turn by "rename, create, copy, drop" statement by statement and by "copy, truncate" in one query.
A ninth writes a third table. One meta node, three stores and two gateways shared 3 cores with the clients, on a machine busy with other work, for 20 s. Only the counts are meaningful.

| | Acknowledged | Rows in the rotated tables | Pairs of rotations | Failed transactions | Longest write of the rotated table; of the third |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 5,692 | 50 | 175 | 0 | 95 ms; 55 ms |
| Table locks | 4,334 | 4,334 | 55 | 0 | 276 ms; 101 ms |
| Table locks, with commits in batches | 5,188 | 5,188 | 49 | 0 | 290 ms; 56 ms |

A rotation takes over three times as long. It now copies the rows that it used to lose, and the lock adds about a dozen round trips; the two shares were not measured apart.

In a second run of 25 s, eight clients added to 50 balances while four kinds of interactive migration ran up to four times a second. A third of the transactions read with `FOR UPDATE` and so cannot be rerun.
The balances equaled the ledger in both runs, and no migration and no other transaction failed.

| | Migrations | Commits | 40001 among the `FOR UPDATE` transactions |
| --- | --- | --- | --- |
| A writer waits for a table lock only in its commit | 93 | 5,996 | 281 |
| Its first write waits too | 78 | 9,981 | 173 |

The rest were in flight when the lock came. PostgreSQL makes the migration wait for those; here that would need a record of every open writer of a table.

## What the port of `4dbd9b3` did not take

The lock of this entry is still in use, and its figures are of that commit. "When to lock" was not taken: a change now locks its table at its statement, as in PostgreSQL.
[Table locks](table-locks.md) has the present rule for when it is taken and who waits. `TestSchemaChangeModel` modeled the earlier rule, and was not taken either.
