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
