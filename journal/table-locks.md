# Table locks from the statement to the commit

## Problem

Release 0.2.2 locked a changed table only in the commit. A writer could therefore commit in the middle of a migration, and the commit searched for a serial order
that explained the result. Four rounds of fixes left lost writes (K332, K337), migrations that failed in every attempt (K336), and a table of conflicts from which no user could predict a result.
The commit also found the writers in flight by their locks in the table, so it needed all of its regions (K147), and missed a writer that had none there.

## The rule

A schema change locks its table from its statement to its commit. A writer commits only if every table that it has used is unlocked and unchanged.
The argument is in `internal/sql/tablelock/doc.go`. Only the chosen options were built; the others were rejected by a counterexample.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When has the last writer committed that missed the lock? | No region has a lock older than the watermark's raise, or 2 s have passed, which each commit's `max_commit_ts` makes a bound | All gateways report no commit in flight. A restarted gateway reports none while its predecessor's commit is still in a leader's queue, and meta's list omits a replaced gateway that still runs. |
| A commit that exceeds its bound | The region answers `PENDING`, and the gateway repeats its check | A rollback: 40001 for each commit that spans a failover |
| Open writers | An intent stops new ones, and the change waits 1 s for the others, by asking the gateways | No wait: each payment in flight is rerun or fails. No limit: one idle client stops all payments, and a cycle needs a detector. |
| Open readers | Not awaited. Their later write fails only if the data that they read has been replaced. | Awaiting them: a reader that starts a millisecond later is in the same position, because readers never wait |
| A payment holds `accounts` and waits for `entries`; the migration holds `entries` and alters `accounts` | The payment does not count for the drain, keeps its row locks, and is rerun afterwards | PostgreSQL's deadlock, which every busy payment would form. Releasing the row locks: the next payment changes the balance, so the rerun differs from what the client has seen. |
| The migration writes a row that a waiting payment has locked | A holder locks each table that it writes, and ignores row locks | A deadlock search across both kinds of lock |
| A copy before the lock | 40001 if the source was written in between | PostgreSQL's result, which loses that write |

The lock on the holder's key keeps migrations serial, as the catalog's version key already did.

## What went wrong

- With a fixed drain of 1 s, a statement that takes longer starved beside repeated changes. Each failure now doubles its time, which replaced the reservation of lock keys.
- Checking every table that was read before the lock failed `SELECT count(*) FROM busy; DROP TABLE idle` in each attempt. Checking only the replaced table
  lost the payment in "build new balances from the entries, then swap". The wider check now applies only if the migration fills the table that ends up with the name.
- Alembic's downgrades still failed 1 to 4 payments each, and a payment that starts with a plain `SELECT` failed in every migration of two tables. The rerun had compared too much:
  the columns that a statement does not name, and rows that no lock had kept current. It now ignores both.
- A change without tables, such as `setval`, queues behind a holder and becomes the next. Its rerun then waited for a row whose owner waited for it, which no detector saw.
  It now gives up its turn before it writes a shared table.
- An index that is built online takes the lock for both of its commits. Otherwise each fails the payments in flight.

## Measurements

Twenty psycopg2 clients paid into five accounts through two gateways, in five forms: one query string, and statement by statement with no query, `FOR UPDATE`, `RETURNING` or a plain `SELECT`.
One meta node, three stores and the clients shared 4 cores of a busy machine. One run; only the counts are reliable.

| Migration | Failed payments | Longest payment, s |
| --- | --- | --- |
| None | 0 | 0.16 |
| Alembic: add a column, backfill, index | 0 | 1.3 |
| Alembic: columns in both tables, backfill, `NOT NULL`, `UNIQUE`, `CHECK` | 0 | 2.4 |
| Alembic: new table, rename a column, concurrent index | 0 | 3.3 |
| Alembic: all three, and their downgrades | 0 | 1.4 to 3.6 |
| Knex: migrate and roll back | 0 | 1.5, 0.26 |
| Rotation by rename, and by copy and `TRUNCATE`, each in a block and as one string | 0 | 0.19 to 1.2 |

The balances equaled the entries. Most of each wait is drains that time out: a payment that the drain counts waits for the row of one that the intent has stopped.
In a second run with one account for each client, none failed either, and the longest payment took 0.11 to 0.51 s in each migration (0.06 s without one).
If payments write the two tables in both orders, such a one can outlast the drain with a row in the table that is rotated, and gets 40001: 2 for each rotation by rename, with 12 clients.

## Payments that write their tables in both orders

The last two sentences above describe a cycle ([K472](bugs/K472.md)): the drain waits for a writer of `entries`, which waits for a row of `accounts`, whose holder the intent has stopped.

| Option | Result |
| --- | --- |
| The migration gives up its intent at the timeout, and tries again | Rejected on paper. With hot accounts most attempts form the cycle, and each stops the payments for 1 s. |
| A stopped writer passes if a counted one waits for it | Rejected on paper. Each that passes is counted and may queue again, so the drain need not end. |
| The rerun may write to the table that now has the name | Rejected. It would hide a swap of two tables from a client that has written to one. |
| Stop the new writers of all tables | Rejected. One idle transaction would stop the whole database for 1 s. |
| **After 50 ms, spread the intent to the tables that the stopped writers have used** | Chosen. They then finish, later ones stop before their first row lock, and so the set to drain is finite and has no cycle. |

The timeout now counts from the last writer that has ended, because the queue of a hot row can take longer than 1 s. A payment between the two locks of one migration is still rerun, and failed if it
had returned a `serial` value. The rerun now repeats that value, unless the sequence has changed. The price: beside an idle writer, those other tables also stop for up to 1 s.

## Cost

The change deleted 1,131 lines and added 1,288, without tests. Deleted were the read checks (485), the catch-up rounds of builds, and the revalidation of pending constraints. The look-up of changed keys (155 more) lost its last caller.
The additions include `LOCK TABLE`, `lock_timeout` and the drain, so the gain is a rule that users can predict, not less code.

- Writers wait for a whole backfill, and for an index build that shares a transaction with anything else. Release 0.2.2 let them go on, with catch-up rounds.
- An idle transaction with DDL blocks the writers of its tables, and every other schema change.
- A lock takes two prewrites, a call to the gateways, a raise of the watermark, and a look-up of locks in every region. A payment sends no new message.
- A unique index inside a transaction block is built twice. It was refused before.
