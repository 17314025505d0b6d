# Several schema changes at a time

## Problem

One transaction at a time held table locks, and all other changes waited for it ([L18](bugs/L18.md)), because each commit of a change failed all open ones.
Only a transaction that had merely added tables could move past another change.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How an open change survives another's commit | A rebase, if the footprints of both differences of the catalog are compatible | A rerun: a migration with `COPY` has none, and one temporary table a second starves a long one. A version key for each table: the cache and its watermark rely on one version. |
| Where a footprint comes from | The difference of two snapshots, so it also covers changes without a statement | Recording what each statement reads: many list all relations |
| Who waits | Row locks on the keys of the footprint, which bring queues, `lock_timeout` and the search for deadlocks. They are not needed for safety. | Nobody: a `CREATE VIEW` would fail an hour's migration. Prewrites: a Raft entry for each statement, and no shared mode. |
| Who keeps those locks | A holder of table locks, and any change during its commit | Every open change: `BEGIN; CREATE TABLE` would gain the power to block others |
| Grants, which are stored in their role | One key for each role and object, and a merge of the two roles | One key for the role: an owner could block a `REVOKE` by granting to the same role |
| Two commits at the same moment | They take turns under one more row lock, and rebase in their turn | The conflict on the version key, which failed 3 of 158 temporary tables, and now and then a statement of `pg_restore --jobs=4` |
| Gateways of 0.5.1, whose changes do not check table locks | The drain asks all gateways. Unless all answer that they check, the holder excludes all changes and never rebases. A later one sees its intent as the old holder key. | A cluster version, which would end the rollback of this upgrade |

A change that had written rows relied on being the only holder. Its commit now checks the locks of those tables, as a writer's does.

## Checks

A throwaway test ran all pairs of 38 statements on tables with foreign keys, partitions, views, types, sequences and roles. The first stayed open as a holder that cannot be rerun.
It required that the second waits or fails by itself, or that both commit with the catalog of a serial order.
It found that `ALTER TABLE` stores the views of its table again, unchanged. The first footprint compared encodings and omitted them, so `DROP VIEW` failed the holder.
