# What the generators of subscriptions and the change feed find

A generator that passes proves little unless it fails without the fixes. Each row removes the decisive line of one fix, as `internal/mutation/stream_rules_test.go` does, and lists the seeds that then failed in one run.

| Bug | Removed | Generator and its seeds | Failed |
| --- | --- | --- | --- |
| K1027 | The check of the slot's position | `TestGeneratedAdministration`, 1 to 3 | All |
| K1027 | The former publications of `SET PUBLICATION` | The same | 1, 2 |
| K1028 | The check of an attached partition | The same | 3 |
| K1029 | The comparison of the whole replica identity | The same | 2 |
| K1030 | The stop at an omitted large value | The same | 3 |
| K1031 | The resolution of domains | `TestGeneratedMigrations`, 1 to 12 | 9 of them |
| K1356 | The order of conversions in an archive | The same | 7 |
| K1390 | The mark of a pending rewrite | The same | 1, 2, 5, 7, 12 |
| K1391 | The stop after an accepted conversion | The same | 5, 6 |
| K1392 | The comparison of an archive's new file | The same, 1 to 3 | 2, 3 |
| K1393 | Extra rows after a new file | The same, 1 to 12 | 12 |
| K1394 | The widening of limits | The same | 4, 9, 10 |
| K1032 | Options without single quotes | `TestRandomChangesKeepASubscriberEqual`, 0 to 15 | All |
| K1033 | The publication of a missing name | The same | All but 7 |
| K1034 | The changes of a removed partition | The same | 10 of them |
| K1035 | The pinned literals of a filter | The same | 12 to 15 |
| K1351 | The mark of a stable default | The same | 13 to 15 |
| K1352 | The rows that cross a filter | The same | 12, 13, 15 |

`TestGeneratedMigrations` is new. The others had no change of the slot, unquoted option, date in a filter or stable default.
By default it runs only the seeds 1 to 3, so the mutations of K1356, K1391, K1393 and K1394 name other tests, which fail too.

No generator covers K1026 (a rewrite during the copy), the timelines of K1027, a table that appears before the copy (K1028), the generated columns of K1030, K1036 (the migration guide) or K1037 (resuming within a transaction).
Their entries name their tests. The feed's generator has a model as its subscriber, and no PostgreSQL.

## What failed

- Random unlogged periods did not find K1392 in 30 seeds: another comparison usually followed and hid the omission. Each seed now adds one after an archive has caught up.
- Seed 29 of the feed found a bug in the unreleased fix of K1351. A write between `ADD ... DEFAULT` and a conversion had the column's value, while the subscriber still had NULL. Such writes now have NULL too.
