# Catalog cache

## Problem

The catalog is versioned data, read at the transaction's timestamp T. Read for every transaction, it puts 25,000 reads
a second on one region, adds a store round trip and a barrier to each statement, and stops all SQL while that region
has no leader. A cache has to be exact: a table created through one gateway must exist on another at once.

## Options

| Option | Cost per transaction | Cost per change | Outcome |
| --- | --- | --- | --- |
| Read one version key at T | One read with a barrier | None | Measured below. It remains as the slow path. |
| A change takes effect 100 ms of oracle time after its commit; gateways poll | None | 100 ms | Rejected on paper: rows of the same transaction would appear before its DDL. |
| Announce a window in which changes may commit; gateways poll | None | 100 ms | Rejected on paper: needs expiry and a conflict between closing and committing, and still stalls without the region. |
| A watermark that the oracle sends with each timestamp | One atomic load | One meta write | Chosen. |

The first sketch of the watermark was a counter raised between prewrite and commit. It cannot tell whether the change
that raised it has committed, so a cache loaded in between would be wrong for good. Using the change's start timestamp
as both watermark and version solves that, and needs no hook in the commit. The proof is in `internal/sql/catalog/doc.go`.

The watermark has since become a new timestamp, so that table locks can raise it too, and the repair of aborted changes is gone. See [schema-order.md](schema-order.md).

## Measurements

In-memory cluster on virtual time, 2 ms round trip between nodes, no disk latency. The slow path was forced by raising
the watermark without a change.

| | Version key read | Watermark |
| --- | --- | --- |
| Point read | 10 ms | 6 ms |
| Pipelined transfer (which checks again at its commit) | 20 ms | 12 ms |

## Details that were not obvious

- A change that raises the watermark and then aborts leaves every gateway on the slow path. After 10 to 20 s, a gateway
  commits an empty change.
- Table IDs and versions come from a counter with its own transactions. Stores cache by (ID, version) and see the
  definitions of uncommitted transactions in fragments, so a rolled-back ID must never mean another table.
- A writer checks its tables at its oracle commit timestamp. That check first returned a write conflict, which group
  commit would retry for 10 s with the same stale rows. It has its own error now.

## When the catalog's region has no majority

A chaos run killed two replicas of the catalog's region while one client kept changing the schema, and statements on all tables failed. The first
response paused the schema changes during that fault. That hid a defect: a change raised the watermark before its prewrite, so any `ALTER` or `GRANT`
that merely *began* during the outage invalidated every gateway's cache until the region returned. An idle gateway also never loaded the last change.

| Option | Outcome |
| --- | --- |
| Raise the watermark between the prewrite and the commit timestamp; idle gateways load each change within 2 s | Chosen. The proof only needs the raise to precede the commit timestamp. A change that loses a conflict no longer raises it either. |
| Send the names of the changed relations with the watermark, and serve the others from the old snapshot | Not built. It would close the remaining window, but every user of a snapshot (views, privileges, system tables, the plan cache) would need a third answer, "unknown", and a missed one is a wrong result. |

What remains is a majority that is lost between the raise and a gateway's load. The gateway then cannot know the schema, unless it can [copy another's cache](bugs/K149.md). The schema changes are back in the
fault, which accepts only a timely error with the catalog's key range, and only if meta confirms that this range has lost its majority.

The restored fault then failed once more, with a timeout that named no key range, and showed three further defects:

| Defect | Fix |
| --- | --- |
| Each system table got a region of its own, and balancing spread them, so the loss of almost any two stores took a part of the catalog | They stay in one region |
| A change that also inserted rows had its primary key in that table, so readers of the catalog needed that region too | The version key is the primary |
| A statement that waited for another's load of the catalog, or for the outcome of a lock, timed out without a key range | Any such timeout names a region without a majority, if there is one |

## What the port of `4dbd9b3` did not take

The watermark that is always a new timestamp. The watermark is the version of a change where it can be, so a gateway that has that version reads nothing; only a table lock or a failed change raises it to a new timestamp.
