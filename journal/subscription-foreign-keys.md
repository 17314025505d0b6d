# Foreign keys of subscribed tables

A subscription checked no foreign key, so a valid one could have orphans (X8 of [K1065](bugs/K1065.md)), and a dump then did not load. A subscription that streams must go on streaming.

| Option | Result |
| --- | --- |
| Check each key, and stop | Not built. It stops subscriptions that stream in PostgreSQL. |
| Check each key at the commit, and make it `NOT VALID` at a violation | Not built. Four batches write at once, so a check could wait for a later batch's lock, which ends only after 1 s. Each batch would take more round trips. |
| Make every key of a subscribed table `NOT VALID` | Not built. Each migration would end with a scan for each key, and PostgreSQL before 18 refuses such a key of a partitioned table. |
| Keep a key valid while the publisher enforces it on the same rows | Chosen. It reads no row. The ordinary case, the same schema with all its tables, changes nothing. |

The check follows each write of a batch, under the catalog that its commit verifies. A key that fails it ends the epoch, becomes `NOT VALID`, and the batch is applied again.

## What failed

- The first version distrusted each table that `copy_data = false` had accepted. That option accepts all tables, and is the usual way to add an empty partition, so all keys became `NOT VALID`. Now only a table with a gap, or a new one with rows, counts. Acceptances of earlier releases do not.
- It also visited every key and table of the catalog for each table of each batch. It now visits the written table's keys.

## What stays open

- The publisher deletes a parent to which a client has written a reference here, in a table that is subscribed too. Nothing marks such rows.
- The publisher has orphans itself, for example after `session_replication_role = replica`.
- `VALIDATE CONSTRAINT` beside a running subscription can miss a row that commits during its scan.
