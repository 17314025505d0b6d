# Proving that a subscription lacks no change

## Problem

pgoutput is silent about much that changes the published rows: attached, detached and truncated partitions, tables that leave a publication for a time, rewrites, and the values of new columns.
Independent testing of 0.4.0 showed each as a wrong answer in the state `streaming`. A subscription must equal its publisher or stop, and must not stop for ordinary maintenance.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How is such a change seen? | Event triggers on the publisher; row checksums; its catalog | The catalog. Triggers need a superuser there, and checksums read every row. |
| When? | A timer; before each batch | Before it applies a transaction that has arrived after the last check. A timer would let later transactions commit first. One query digests the `xmin` of the relevant rows, and only a new digest causes the full listing. |
| A change that was undone before the check | Compare values; compare row identities | Identities: the OID of each `pg_publication_rel` row, and the `xmin` of the rows of `pg_publication`, `pg_inherits` and `pg_depend`. A change of a publication's owner therefore stops it too. |
| The remedy | Copy again automatically; after the operator's `TRUNCATE` | The latter. The table here may have further columns, or partitions that the publisher has expired, and a routine `REFRESH` must not delete them. |
| The usual `ADD TABLE`, then `REFRESH` | | The check may come between the two, so `REFRESH` resumes a stopped subscription. |

The catalog has no LSNs, so a subscription that is behind stops before it reaches the change. The check therefore ignores what the stream reports by itself, such as a renamed column: the rows under the old name must be applied first.

## Telling harmless changes from the others

| Change | Evidence |
| --- | --- |
| `CREATE TABLE ... PARTITION OF`, against `ATTACH` | `ATTACH` updates every column's row of `pg_attribute`. Otherwise one still has the `xmin` and `cmin` of the system columns. Without that proof, a row from before the attachment stops it, and else the rows are compared ([K1192](bugs/K1192.md)). |
| `VACUUM FULL`, against `TRUNCATE` or `SET LOGGED` | It keeps a row from before the stored state. Without one, the rows are compared ([K1130](bugs/K1130.md)). |
| `TRUNCATE` of a root, against one of a partition | It replaces the file of every partition, and the rows are then compared. The table is unreadable until that comparison has succeeded. |
| A partition that was created and dropped between two checks | The stream describes a partition before its first change. |
| A conversion of a column | None, so the rows are compared. Taking the same new type here as proof missed pending changes and earlier conversions ([K1343](bugs/K1343.md)). |

A transaction is decoded when its commit is flushed, which precedes its visibility. So before a transaction with a Relation or Truncate message, the check waits until its lock on its ID is gone.

## Cost

`TRANSFERS=20000 ACCOUNTS=20000 SECONDS_PER_RUN=6 WRITE_RATE=6000 scripts/measure-subscription`, alternately, on shared cores with a load average of 200. The later binary also has other fixes.

| | Before | After |
| --- | --- | --- |
| Backlog of 36,000 transfers, per second | 16,700, 17,500, 17,500 | 14,900, 16,400, 14,800 |
| PostgreSQL's subscriber in the same runs | 10,600, 11,400, 11,600 | 12,800, 11,400, 12,000 |
| Median lag, s | 0.19, 0.15, 0.17 | 0.21, 0.26, 0.20 |
| Highest lag, s | 0.70, 0.28, 0.38 | 0.71, 2.05, 0.33 |
| Copy, s | 1.9, 1.4, 1.6 | 1.8, 1.7, 1.7 |

The backlog takes 0.14 to 0.37 s longer. Whether that is a fixed cost of the start or grows with the backlog was not measured, nor was a publisher with thousands of tables.

## What failed

- The first rule for files stopped after `UPDATE` of all rows and `CLUSTER` in one transaction. A table that a publication names cannot become unlogged, so it now needs no proof.
- A transaction that wrote to a table and dropped it could be invisible at the check, and stopped the subscription in 1 of 40 runs of `TestMaintenanceAndEqualMigrationsDoNotStop`. A missing table now repeats the check once the transaction is visible.
- Two replacements of one file between two checks leave the evidence of the second, and autovacuum overwrites `reltuples`: [K1130](bugs/K1130.md), [K1137](bugs/K1137.md).
