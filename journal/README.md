# Journal

One file for each key decision, with its options, figures and failures. An entry describes the code of its day; [the manual](../README.md#documentation) describes today's. The [bugs](bugs/README.md) have an index of their own.

## Reads and scans

- [Keeping queries from delaying payments](admission.md)
- [Shortcuts of the read barrier](barrier-without-leader.md)
- [Exchanges: joins and aggregates between the stores](exchange.md)
- [Scans of thousands of stores](fan-out.md)
- [Aggregates with millions of groups](large-aggregates.md)
- [One memory pool for each node, and finishing work in an overload](memory.md)
- [Scans beside writes on one-core machines](one-core-priorities.md)
- [Retrying and ordering fragments by key range](range-retry.md)
- [How lock resolution, the read barrier and epoch checks fit together](read-barrier-and-lock-resolution.md)
- [The gateway's cost per region of a scan](scan-cost-per-region.md)
- [SIMD in the operators](simd-operators.md)
- [Reads that pass a stalled node](stalls.md)
- [Scans beside saturated machines](hedges.md)
- [Rows that wait for outcomes](deferred-rows.md)
- [Small regions share a segment](shared-segments.md)
- [Scans during the partition of a zone](zone-partition.md)
- [What the slowest scans wait for](scan-tail.md)

## Commits and locks

- [Advisory locks](advisory-locks.md)
- [Batches whose members fail alone](batches.md)
- [Two stalls of commits, and faults on the commit paths of large clusters](commit-stalls.md)
- [Admission by credits](credits.md)
- [Several decisions for each batch](decisions.md)
- [Group commit, and what a transfer costs](group-commit.md)
- [Overdraft checks and idempotency keys without row locks](guards.md)
- [Imports of any size: staged versions](imports.md)
- [Loads, index builds and restores write files](file-ingestion.md)
- [The files of bulk writes bypass the Raft journal](entry-files.md)
- [Commits beside index builds, repairs and compactions](background-work.md)
- [Increments are stored as complete rows](increments.md)
- [Locks in memory, and one conflict check instead of three](lock-table.md)
- [Round trips of a payment, and the look-ups of a lock storm](payment-speed.md)
- [Row locks and statement snapshots](row-locks.md)
- [Ordering schema changes against writes](schema-order.md)
- [Sequences in order](sequences.md)
- [A store's CPU time for a write](store-cpu.md)
- [Table locks from the statement to the commit](table-locks.md)
- [Pipelines and transaction reruns](transaction-reruns.md)
- [The packets and fsyncs of a write on a large cluster](write-messages.md)
- [The fixed costs of a write: threads, bytes and memory](write-cpu.md)
- [The CPU time of gateways, load generators and ticks](gateway-cpu.md)
- [Shared calls for row locks and point reads](shared-calls.md)
- [Ticks in phase](aligned-ticks.md)
- [Credits by the store's latency](credits-by-store-latency.md)
- [Credits for every prewrite](credit-lanes.md)
- [A slow quorum is no outage](slow-quorums.md)
- [Reactions to slowness that add load](reactions-to-slowness.md)
- [One wait-for graph for all locks](deadlock-search.md)
- [Several schema changes at a time](concurrent-schema-changes.md)
- [Queues and collections of a gateway](gateway-queues.md)
- [The stalls of commits on one machine](one-machine-stalls.md)
- [Prefetching the reads and locks of pipelined writes](prefetched-writes.md)

## Storage

- [Backup, restore and verification](backup.md)
- [Point-in-time recovery](point-in-time-recovery.md)
- [Column segments and their overlay](column-segments.md)
- [Named snapshots](named-snapshots.md)
- [Updates and deletes of any size](large-changes.md)
- [The cost of collecting a deleted row](garbage-collection.md)
- [Partitions as one scan over several key prefixes](partitions.md)
- [Row format](row-format.md)
- [Scans after a store restart](scans-after-restart.md)
- [Scans of a ledger that exceeds memory](scans-beyond-memory.md)
- [Scans from the disk, and cheaper refreshes](scans-from-disk.md)
- [The size of segments on disk](segment-file-size.md)
- [The cost of keeping small and busy segments current](segment-maintenance.md)
- [Following a live PostgreSQL](subscriptions.md)
- [Proving that a subscription lacks no change](subscription-continuity.md)
- [Foreign keys of subscribed tables](subscription-foreign-keys.md)
- [The change feed](change-feed.md)
- [The migration features with real clients](migration-check.md)

## Replication and the control plane

- [Only an operator takes a voter out of a region](abandonment.md)
- [Contended rows and schema changes during a failover](contended-failover.md)
- [Saturated machines in a fleet](saturated-machines.md)
- [What multiplies at a saturated triple](saturated-triples.md)
- [A control plane for 3,000 stores](control-plane.md)
- [The load of the meta leader in a fleet](meta-leader-load.md)
- [Failover within 1.5 s, every time](failover.md), and [what remains of its tail](failover-tail.md)
- [Placement by load](load-placement.md)
- [Placement by measured CPU time](shedding.md)
- [Catch-up from the log](catch-up.md)
- [Deletions and writes on a full disk](full-disks.md)
- [Multi-Raft: what runs per node instead of per region](multi-raft.md)
- [Old disks: proofs instead of a timeout](old-disks.md)
- [One clock](one-clock.md)
- [The routing table and placement](placement.md)
- [Replacing a lost store](store-replacement.md)
- [The cost of a proposal](raft-log.md)
- [The packages of replication](replication-layout.md)
- [The timestamp oracle and finding the meta leader](timestamp-oracle.md)
- [The transport between nodes](transport.md)

## SQL

- [Catalog cache](catalog-cache.md)
- [Enums, domains, date orders and changes of type](column-types.md)
- [Dumps and computed values](dumps.md)
- [Expression evaluation](expression-evaluation.md)
- [Foreign keys that do not serialize on a parent row](foreign-keys.md)
- [Joins that nobody tuned for](joins.md)
- [Secondary indexes and online builds](online-indexes.md)
- [Finding silent differences from PostgreSQL](postgresql-answers.md)
- [Query planning: one logical algebra, fixed passes, generic plans](query-planning.md)
- [Schemas, owners and temporary tables](schemas.md)
- [Credentials and privileges](security.md)
- [The order of side effects](side-effect-order.md)
- [Speculative plans: lookups that no statistic can justify](speculative-plans.md)
- [A fallback for subqueries that fail on unneeded rows](subquery-fallback.md)
- [Column statistics](statistics.md)
- [Definitions stored as SQL text, and failed schema changes](stored-sql.md)
- [Zones, templates, regular expressions and char(n)](text-semantics.md)

## Measurements

- [The baseline](baseline.md)
- [Measuring a query's CPU time beside writes](duckdb-comparison.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [What the fixes of 0.2.2 cost](figures-of-0.2.2.md)
- [The figures of release 0.4.0](figures-of-0.4.0.md)
- [The figures of release 0.5.0](figures-of-0.5.0.md)
- [The figures of release 0.5.1](figures-of-0.5.1.md)
- [The fleet profile on real machines](fleet-runs.md)
- [Where the time goes on many machines](where-the-time-goes.md)
- [Faults and overload on separate machines](faults-on-many-machines.md)
- [The full load after the changes of flow control](full-load-after-flow-control.md)
- [The new write path on one machine](one-machine-runs.md)
- [Ninety one-core machines, and the run on a thousand that did not happen](small-machines.md)
- [150,000 regions on one machine](wide-profile.md)

## Tests and structure

- [The review of the structure before the first release](design-review.md)
- [The fault check of 0.2.0](fault-check-0.2.0.md)
- [The fault check of 0.2.1](fault-check-0.2.1.md)
- [The fault check of 0.2.2](fault-check-0.2.2.md)
- [The fault check of 0.3.0](fault-check-0.3.0.md)
- [The fault check of 0.4.0](fault-check-0.4.0.md)
- [The fault check of 0.5.0](fault-check-0.5.0.md)
- [The fixes of lost data in 0.5.0: checks, cost and leads](fixes-of-0.5.0.md)
- [The fault check of 0.5.1, and of its fixes](fault-check-0.5.1.md)
- [The fault check of 0.5.3](fault-check-0.5.3.md)
- [Fault testing on real processes](fault-testing.md)
- [The history checker's flags on 0.2.2](history-checker-flags.md)
- [The contracts of etcd raft, Pebble and the PostgreSQL protocol](library-contracts.md)
- [Showing that the tests can fail](mutations.md)
- [Mutations that survived on 0.5.2](surviving-mutations.md)
- [Do the random tests find the bugs of 0.4.0?](generators-for-lost-data.md)
- [Generators of statements with several parts, and schema tests in each layout](statement-generators.md)
- [What the generators of subscriptions and the change feed find](stream-generators.md)
- [The tests of `4dbd9b3` that the product lacks](port.md)
- [A model of the protocol as built](protocol-model.md)
- [Simulating the whole cluster](simulation.md)
- [Owners of state, and the mechanical moves](structure.md)
- [The cluster version](cluster-version.md)
