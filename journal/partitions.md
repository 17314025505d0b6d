# Partitions as one scan over several key prefixes

## Problem

Deleting old ledger rows took 2,100 transfers a second, made scans time out and failed 7% of the payments. Collecting each deleted row then cost another 110 µs and 4 KB.
A day must instead leave by one change of the catalog, without slowing the payments, and 90 partitions must cost a query about as much as one table.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are a partition's rows? | Under a key prefix of its own, like any table's. Drops, backups, `verify`, segments and imports needed no change. | A partition number inside the parent's keys: `ATTACH` and `DETACH` would rewrite the rows |
| What does the planner see? | One table. The executor turns its spans into those of the partitions, and the stores run one scan for each. | A union of scans, as in PostgreSQL: a request for each partition, plans that grow with them, and pruning by parameters as a further operator |
| Who lists the partitions? | Each names its parent | The parent: every creation and drop would lock it, and so stop all payments |
| When is a writer admitted to a partition? | At its first row there | Before the statement: it would have to wait for all of them |
| Hidden keys, which a restore can repeat between tables | The planner's key ends with `tableoid` | Trusting the counter: an index lookup would probe each partition, and could join the wrong row |
| Another column order after `ATTACH` | A codec in the parent's order for writes, and a map of ordinals for scans | Refusing it: a table that has a hidden key and an added column already differs |
| `ORDER BY key LIMIT n` | A top-N whose scans end each partition after n rows | A merge of ordered scans: one round trip for each partition |
| Is the parent's index valid? | If it is in every partition. That is derived, so `ON ONLY` needs no state. | A stored flag |

A change of the parent is applied to the partitions as the difference between its two versions, so each `ALTER TABLE` action is written once.
The policy needs no leader: each gateway derives a change from the catalog of its own transaction, and catalog changes conflict.

## Failures

- An increment named its column by the parent's ID, which differs in an attached table: a debit was lost. The test of transfers beside concurrent DDL found it.
- A meta clock set a year ahead dropped every partition. A drop now needs the gateway's wall clock too. One host can have both clocks, so gaps between partitions do not count as age either.
  Creation still follows the database's clock alone, because `DEFAULT now()` does.
- The policy goes on after a drop that conflicts, so expired partitions can leave out of order. A ledger model that took the oldest partition for the start of all stored rows
  reported a wrong answer in 1 of 20 runs. With every eighth drop skipped it did so in 5 of 12, and in none when a skip also ended the round.
  A drop now checks in its own transaction that no older partition is due.

## Measurements

On a shared, overloaded machine, with all nodes on two cores: one run each, so only ratios count. The table has 90,000 rows, the key `(id, at)` and an index on `at`.

| Prepared query | Median in one table, ms | In 90 partitions, ms | Ratio |
| --- | --- | --- | --- |
| By the whole key | 1.5 | 1.6 | 1.1 |
| `ORDER BY at DESC LIMIT 20` | 4.0 | 4.5 | 1.1 |
| One `id`, its newest 5 rows (8 partitions) | 1.7 | 3.8 | 2.2 |
| One `id`, all 90 rows | 1.8 | 6.0 | 3.3 |
| One `id`, its newest 50 rows (two rounds) | 2.2 | 10.6 | 4.9 |

The target of 2 is missed when many partitions are read. The profile is flat: each is a region, with its own route, barrier, view and morsel.

A ledger with partitions of 30 s and a retention of 1 minute took 162,241 transfers in 9 minutes, with no error and no wrong answer. After the loaded days had expired, it had 23 to 26 regions,
and a store's directory had 375 to 416 MB, of which about 300 were logs. Dropping a day (60,000 rows in two tables) took 0.35 to 0.49 s.
The segment files of the loaded days were gone about 2 minutes after the last drop, with a history window of 1 minute.

## Later measurements

`scripts/measure-retention` has these cases.

- **Turnover, 30 minutes:** [the manual](figures-of-0.5.1.md#retention) has the figures. Four of its 15 intervals had a transfer p99 of 270 to 470 ms, six minutes apart, on a host with a load above 100.
  In a run of 13 minutes such stalls came at other distances, and in 6 minutes on a quieter host there was none after its neighbors had loaded their data. Their cause is not established.
- **Reads of 90 partitions** on that quieter host took 1.02, 1.15, 1.28, 2.39 and 1.90 times as long as in one table: the whole key, the newest 20 rows, and the newest 5, 50 and all 90 of one `id`.
  The 50 rows took two requests. With a first request for 54 partitions, the CPU time of the second is saved. The ratios were then 2.05 and, for the unchanged 90 rows, 2.50, on a busy host.

## Foreign keys

A partition has a copy of each foreign key, linked by its number. The removal of a referenced key ignores the copies, and searches the partitioned table once.
So a new, empty partition need not lock the referenced table, and the policy delays no payment. `DETACH` must: a waiting removal knows only the keys of its first catalog.
