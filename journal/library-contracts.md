# The contracts of etcd raft, Pebble and the PostgreSQL protocol

The fault tests find what goes wrong often. A misread contract can stay hidden behind them, so a model that had written none of
the code read it against the sources of etcd raft 3.7.0, Pebble 2.1.7 and pgproto3 5.13.0, and compared it with PostgreSQL 15.

## etcd raft: one mismatch

`Ready.SoftState` is set only if it differs from that of the previous `Ready`. The host cleared its copy of the leader when it
called `ForgetLeader`. If a message of the same leader arrived before the next `Ready`, Raft knew the leader again and reported
nothing. The follower then failed its barriers until its own campaign changed the state, and a learner never campaigns. This cost
time, not safety. Test: `TestFollowerRelearnsLeaderThatItForgotSinceLastReady`.

| Contract | Why it holds |
| --- | --- |
| Responses of `MsgStorageAppend` follow the sync of this and all earlier writes | One queue per node. A response skips it only if the replica has no write in flight. |
| With asynchronous writes, `MsgVote` leaves before the term is durable, and two other votes can elect | The host defers `MsgVote` like a response. |
| `Storage` may show entries that are not durable | Raft reads them from its unstable log until the response, and applies only stable ones. |
| `Applied` is at most the stored commit index, which is at most the last index | The commit index is the higher of the stored and the applied one. It is stored in the batch of its entries. |
| A restarted voter is at most one configuration behind | The commit index is stored with each membership change. |
| A membership change may become an empty entry, and must be applied or skipped on all replicas | The proposer gets a rejection. The skip depends only on the replicated epoch. |
| `ConfState` of a joint configuration | An outgoing voter is in `VotersOutgoing` and `LearnersNext`; `AutoLeave` is off. |
| `MsgTimeoutNow` is dropped while a membership change is unapplied | It is held until the replica has applied its commit index. |
| Forwarding a received `MsgTransferLeader` panics, because it has a term | A received one never reaches Raft. |
| `Storage.Snapshot`, `ReportSnapshot` | It always declines, so no follower enters `StateSnapshot`. The made-up acknowledgement names a committed, durable index. |
| `Term(FirstIndex() - 1)`; `Entries` returns at least one entry, in a slice that the caller may extend | Both hold. |
| A heartbeat whose commit index is beyond the log panics | It is checked before `Step`. |
| `ReadIndex`, leases, `CheckQuorum`, `TickQuiesced` | Not used. Only leaders are ticked, and a transfer keeps its leader awake until it times out. |

## Pebble: no mismatch

The tests of `mvcc`, `segment`, `replication`, `store`, `scan` and `simulation` also pass with `-tags invariants`, with which
Pebble checks iterator bounds and key order, and overwrites buffers that have expired.

| Contract | Why it holds |
| --- | --- |
| A crash keeps a prefix of the batches | The write-ahead log is on. Truncation, journal deletion and segment records rely on this order only. |
| An empty batch with `Sync` syncs nothing | An explicit sync adds `LogData`. |
| A `Sync` batch is visible before it is durable | No answer depends on such a read, except the meta group's first descriptor, which is the same if it is created again. |
| `SingleDelete` needs one `Set` since the last deletion | Both journals write each key once. The segment journal reuses a key only after its deletion. |
| Keys and values expire at the next move; deferred operations at the next write | Every consumer copies. |
| `Clone` sees its parent's state, and only reads the parent; `SetBounds` copies | Views share one iterator that is never positioned. |
| `NextPrefix` needs an upper bound without a suffix; `SeekPrefixGE` forbids `Prev` | Bounds are prefixes, and reverse scans use `SeekLT`. |
| `Ingest` bypasses the log's order, and removes its files without a directory sync | A synced batch precedes it. If its record survives a crash, no later write does, so a second ingestion is harmless. |
| `Logger.Fatalf` must not return; a missing or damaged file is reported as corruption | No commit runs under `recover`, and corruption ends the process from another goroutine. |

`Split` looks at a key's first byte, so it would not survive the removal of leading bytes. Pebble needs that only for the
synthetic prefixes of external files, which Tessel does not use. Neither does it use excision.

## The PostgreSQL protocol: twelve mismatches

The existing comparison counted `ReadyForQuery` messages, so it could not send a sequence in which the server omits one.
`TestProtocolSequencesMatchPostgres` sends about 40 sequences at once and compares whatever comes back.

| Sequence | Before the fix |
| --- | --- |
| `SELECT set_config('TimeZone', ...)`, then a `timestamptz` parameter, in one pipeline | **A wrong time was stored**: `Bind` ran before the queued `SELECT` |
| A failing `Execute`, a `Query`, more executions, `Sync` | **The later executions committed**, where PostgreSQL skips them |
| A failed or skipped `Parse` of the unnamed statement, then `Bind` | **Another statement ran** than in PostgreSQL |
| A portal that was bound after a savepoint, after `ROLLBACK TO` | **It returned rows that were rolled back** |
| A portal that had failed, after `ROLLBACK TO` | **It returned an empty result** |
| `Query`, then the unnamed statement or portal | They still existed |
| `DEALLOCATE ALL`, then the unnamed statement | It was gone |
| `Bind` in a failed transaction; a second `Execute` of a completed portal | Other responses |
| `DECLARE` in a query string without `BEGIN` | Refused |
| A startup message of version 3.1 or 3.9999 | Refused by pgproto3 instead of negotiated down |
| A cancel request over TLS, as libpq sends it from version 17 | It took effect, but the socket closed without `close_notify`, so psycopg raised `cancellation failed` |
| A write with a row limit of 1, as JDBC sends it | It ended the pipeline: 20 ms instead of 14 ms for three increments, at 1 ms a message |

Most of the first three come from the queue: a message takes effect before the statements that precede it have run. Running the queue at
each `Bind` would end the gain of [pipelines](transaction-reruns.md), so only a plan that calls `set_config` does that.

These agreed from the start: `COPY` in both protocols, with `CopyFail` after the end marker and data after the binary trailer;
type modifiers; binary parameters that outlive the receive buffer; invalid UTF-8 and NUL; parameter status after a rollback; statements without
columns; `COMMIT` and `BEGIN` inside a pipeline. psycopg with libpq 18 connects with channel binding,
and is negotiated down from version 3.2. SCRAM's downgrade check was only read.

These differences remain, and none changes data:

- An error in a constant expression comes from `Execute`, not from `Bind`. `Describe` succeeds in a failed transaction.
- The tag after a row limit on `INSERT ... RETURNING` counts all rows, not those of the last `Execute`.
- `RowDescription` has no table OID or column number.
- A `FETCH` that was prepared before its cursor existed fails with 0A000. `DISCARD ALL` is accepted inside a query string.
- `client_encoding` is reported as `UTF8` when the client asks for `SQL_ASCII`, which sends the same bytes.
- `idle_in_transaction_session_timeout` also ends a `COPY` whose client stalls inside `BEGIN`.
- Three SQLSTATEs differ: a binary value that is too short, `$70000`, and an invalid byte in an escape string.
