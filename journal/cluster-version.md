# The cluster version

## Problem

A node could not tell whether the others understood a new message or record, so the wire version rose with each such change, and every upgrade
since 0.3.0 has stopped all nodes. A data directory was also marked at its first start, which left a backup as the only way back.

## Design

One number is the version of the wire, of a data directory and of the cluster. The rules are in `internal/clusterversion`.

| Choice | Chosen | Rejected, and why |
| --- | --- | --- |
| Who raises it | The meta leader, once every node has the binary. One old gateway keeps the way back open. | An operator's command: a cluster whose operator forgets it never migrates, and earlier upgrades needed none |
| A stopped store | Counts until it has no replicas and has left | Ignoring it after `--store-down-time`: a partitioned one would return running, and take Raft messages before meta refuses it |
| When a migration starts | After every node has reported the version | At once: a node that has not heard of it could write the old form behind the migration |
| Who runs a migration | Every gateway, so it must be idempotent | A lease: its holder can be paused, so the migration would have to be idempotent anyway |
| The handshake | One byte, the sender's newest version. The receiver accepts its own oldest up to its newest plus one. | A range in two bytes, for which 0.4.0 would log no version |

## What migrations cannot replace

The plan was to delete each "zero means an old release" case by rewriting the data once. That was a wrong guess for the catalog: backups and named
snapshots keep the old values for good, and the log entries of old releases are replayed before any gateway runs. So their decoders stay. The only migration so far deletes a
system table of 0.2.2. Nothing is gated yet, because 5 is the first version, and the upgrade from 0.4.0 still stops all nodes.

## Checks

- `TestRollingUpgradeFailsNoQuery` restarts eight processes under load, with a binary that claims one more version.
- Once, with two builds that differ in the constant `Newest`, and so in the handshake: 3 meta nodes, 3 stores and 2 gateways on six busy cores, with 100 transfers/s
  through one gateway. Each other node was killed and started with the new build; a store and a meta node went back to the old one and forward again. The version rose only after the last gateway.
  None of 10,012 transfers and 514 checked queries failed, and the longest gap was 1.1 s. The old build was then refused as a store and as a gateway.
- The first version of a test hung in one of five runs. It assumed that a restarted gateway replaces its earlier run at once, but that can stay registered for its lease of 30 s, probably by a heartbeat in flight.
