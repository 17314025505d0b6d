# The migration features with real clients

The integration tests run most of [subscriptions](subscriptions.md), [the change feed](change-feed.md) and [point-in-time recovery](point-in-time-recovery.md) inside one process.
This check used separate processes at `5af5d226` and shortly before: four stores, two gateways of 512 MiB, regions of 4 MiB and 200 region changes a minute, on two busy cores.
The clients were `psql`, `pgbench` with foreign keys, `pg_dump`, `pg_recvlogical` and two servers of PostgreSQL 15. The bucket was a moto server.

| Subject | What was done | Result |
| --- | --- | --- |
| Subscription under 300 payments/s | `kill -9` of its gateway, a store and a meta node; `SIGSTOP` of its gateway until the takeover; an immediate stop of the publisher | 114 snapshots were balanced, and the tables equal. It caught up 6 s after the loss of its gateway. |
| Its changes | Unchanged TOAST values, changed keys, `TRUNCATE` | Equal |
| Its large transactions | An insert and an update of 600 MB each | Equal, after 62 and 54 s. The gateway's peak was 371 MiB. |
| Its stops | A duplicate key; a new column | The error named the table and the remedy, and `ENABLE` resumed |
| Its lag and password | `pg_stat_subscription`, the metrics; a search of the logs, a backup's files and an ordinary role's views | Shown; not found |
| Feed under 60 payments/s | PostgreSQL copied and followed across `kill -9` of both gateways, two stores and a meta node, and a paused gateway | 69 of its snapshots were balanced, and the tables equal |
| Exported snapshot and row filter | The snapshot read on another gateway, then `pg_recvlogical` after those faults | 7,111 rows and 897 inserts, of 8,008 |
| A slot beyond its limit | `pg_recvlogical` | Refused, with the remedy |
| Continuous backup to the bucket | The same faults; then three tables restored into another schema, as of a second before a bad `UPDATE` | The lag was at most 2.6 s after each restart. The restored tables were balanced, and had the row count of a read at that time. |
| A changed file, a missing file and a missing piece | A restore from a directory | XX001 each, and no table |
| Schema | The statements that 0.2.2 refused; `NOT VALID`, `VALIDATE`, data-modifying `WITH`, advisory locks; two open transactions that refer to one parent | The output of PostgreSQL, but for the words of one warning; no wait. Functions and triggers are refused. |
| [The guide](../docs/migration.md) | `TestMigrationGuide`, which runs its commands on processes | Passed |

Not checked with a real client: the console's row, and the rates of several slots that share a table.

The check found one fault. The dump of a tuned PostgreSQL has `SET STORAGE`, `SET STATISTICS` and autovacuum parameters, which stopped the guide's first step. They are accepted now.
`REPLICA IDENTITY USING INDEX` is still refused, so that line must be removed from a dump.
