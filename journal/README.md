# Journal

One file for each key decision, with its options, figures and failures.

| File | Decision |
| --- | --- |
| [admission](admission.md) | Keeping queries from delaying payments |
| [backup](backup.md) | Backup, restore and verification |
| [barrier-without-leader](barrier-without-leader.md) | Two shortcuts of the read barrier |
| [baseline](baseline.md) | The baseline |
| [batches](batches.md) | Batches whose members fail alone |
| [catalog-cache](catalog-cache.md) | Catalog cache |
| [column-segments](column-segments.md) | Column segments and their overlay |
| [commit-stalls](commit-stalls.md) | Two stalls of commits, and faults on the commit paths of large clusters |
| [contended-failover](contended-failover.md) | Contended rows and schema changes during a failover |
| [control-plane](control-plane.md) | A control plane for 3,000 stores: owners, copysets of three and presplit |
| [design-review](design-review.md) | The review of the structure before the first release |
| [duckdb-comparison](duckdb-comparison.md) | Measuring a query's CPU time beside writes |
| [dumps](dumps.md) | Schemas, user types, computed values and `pg_dump` |
| [exchange](exchange.md) | Exchanges: joins and aggregates between the stores |
| [expression-evaluation](expression-evaluation.md) | Expression evaluation |
| [failover](failover.md) | Failover within 1.5 s, every time |
| [fan-out](fan-out.md) | Scans of thousands of stores |
| [fault-testing](fault-testing.md) | Fault testing on real processes |
| [figures-of-0.1.0](figures-of-0.1.0.md) | Every measurement of the first release, with its method |
| [fleet-runs](fleet-runs.md) | The fleet profile on real machines |
| [Scans beside writes on one-core machines](one-core-priorities.md) | Thread priorities, lazy followers, and the run on 1,000 machines |
| [group-commit](group-commit.md) | Group commit, and what a transfer costs |
| [guards](guards.md) | Overdraft checks and idempotency keys without row locks |
| [increments](increments.md) | Increments are stored as complete rows |
| [imports](imports.md) | Imports of any size: staged versions |
| [joins](joins.md) | Joins that nobody tuned for |
| [large-aggregates](large-aggregates.md) | Aggregates with millions of groups |
| [library-contracts](library-contracts.md) | The contracts of etcd raft, Pebble and the PostgreSQL protocol |
| [load-placement](load-placement.md) | Placement by load |
| [lock-table](lock-table.md) | Locks in memory, and one conflict check instead of three |
| [memory](memory.md) | One memory pool for each node, and finishing work in an overload |
| [multi-raft](multi-raft.md) | Multi-Raft: what runs per node instead of per region |
| [mutations](mutations.md) | Showing that the tests can fail |
| [named-snapshots](named-snapshots.md) | Named snapshots that keep only their own versions |
| [old-disks](old-disks.md) | Old disks: proofs instead of a timeout |
| [one-machine-runs](one-machine-runs.md) | The new write path against release 0.1.0 on one machine, and claims of resolutions in a storm |
| [online-indexes](online-indexes.md) | Secondary indexes and online builds |
| [payment-speed](payment-speed.md) | Round trips of a payment's statements, and the look-ups of a lock storm |
| [placement](placement.md) | The routing table and placement |
| [postgresql-answers](postgresql-answers.md) | Finding silent differences from PostgreSQL, and the digits of floats |
| [protocol-model](protocol-model.md) | A model of the protocol as built |
| [query-planning](query-planning.md) | Query planning: one logical algebra, fixed passes, generic plans |
| [raft-log](raft-log.md) | The cost of a proposal |
| [range-retry](range-retry.md) | Retrying and ordering fragments by key range |
| [read-barrier-and-lock-resolution](read-barrier-and-lock-resolution.md) | How lock resolution, the read barrier and epoch checks fit together |
| [row-format](row-format.md) | Row format |
| [row-locks](row-locks.md) | Row locks and statement snapshots |
| [scan-cost-per-region](scan-cost-per-region.md) | The gateway's cost per region of a scan |
| [scans-after-restart](scans-after-restart.md) | Scans after a store restart |
| [schema-order](schema-order.md) | Ordering schema changes against writes |
| [security](security.md) | Credentials and privileges |
| [segment-file-size](segment-file-size.md) | The size of segments on disk |
| [segment-maintenance](segment-maintenance.md) | The cost of keeping small and busy segments current |
| [simd-operators](simd-operators.md) | SIMD in the operators |
| [simulation](simulation.md) | Simulating the whole cluster |
| [small-machines](small-machines.md) | Ninety one-core machines, and the run on a thousand that did not happen |
| [statistics](statistics.md) | Column statistics |
| [store-cpu](store-cpu.md) | A store's CPU time for a write |
| [stored-sql](stored-sql.md) | Definitions stored as SQL text, and failed schema changes |
| [text-semantics](text-semantics.md) | Zones, templates, regular expressions and `char(n)` as in PostgreSQL |
| [timestamp-oracle](timestamp-oracle.md) | The timestamp oracle and finding the meta leader |
| [transaction-reruns](transaction-reruns.md) | Pipelines and transaction reruns |
| [transport](transport.md) | The transport between nodes |
| [wide-profile](wide-profile.md) | 150,000 regions on one machine |
| [write-messages](write-messages.md) | The packets and fsyncs of a write on a large cluster |
| [zone-partition](zone-partition.md) | Scans during the partition of a zone |
