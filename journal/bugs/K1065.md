# K1065: The manual contradicts itself or the product

Status: partly fixed

- **Found by:** a review of the manual of 0.4.0, which listed 26 pairs of statements, and independent testing.
- **Symptom:** See the table. The command of "After a loss of writes" also failed outside `public`.
- **Cause:** Pages were not rewritten when a feature arrived, and summaries omitted the limits of their pages. That command quoted a name that `tessel.data_loss` has already quoted.
- **Fix:** The pages that were wrong are corrected. "Run" means that the behavior was observed on real processes; the other rows come from reading the pages and the code.
- **Still open:** X11 is a broken promise, and so is a part of X8. X10, X12, X13 and X25 wait for other bugs.
- **Test:** `TestListedNamesAcceptTheLossOfPartitionsAndOfTablesOutsidePublic` in `internal/integration/recovery`. X8 has `TestForeignKeyStaysValidOnlyWhileThePublisherEnforcesIt` and the expected failure `TestForeignKeyCoversRowsThatClientsWriteIntoSubscribedTables` in `internal/integration/subscription`. `TestBusyClientMeetsNoErrorAtGatewayStopWithDefaultDelay` in `internal/integration/operations` is an expected failure for X11.
- **Tried for X11:** On paper only. A default delay of 30 s covers only pools with a shorter connection lifetime, and pgxpool's default is an hour. It would also delay every stop that has an idle client.
  The protocol has no message that asks a client to reconnect, so a full fix must pass the open connections and their sessions to the next process.

| | Subject | State |
| --- | --- | --- |
| X1 | Every answer includes every acknowledged write | Page corrected: the README's summary names the snapshot, which `REPEATABLE READ` keeps |
| X2 | `pg_advisory_unlock_all()` does nothing | Page corrected: it releases the locks (run) |
| X3 | S3 keys are not stored | Page corrected: a continuous backup stores them |
| X4 | No command forces a group without a majority | Page corrected: `tessel node abandon` |
| X5 | Any other error has committed nothing | P3 names lost connections, and now sequences and procedures |
| X6 | Only a gateway's own fault shares a locked row | Page corrected: any lost lock, such as after an outage of meta. The promise about commits agrees. |
| X7 | A schema change loses no write, but a backfill misses rows | No contradiction: that backfill is the user's `UPDATE` in an older snapshot, as in PostgreSQL |
| X8 | Valid foreign keys agree with the rows | Mostly fixed: a key that the publisher does not enforce [becomes `NOT VALID`](../subscription-foreign-keys.md). **Broken** for rows that clients write into subscribed tables. |
| X9 | Each snapshot equals the publisher | Agrees now: a table cannot be read while it is copied or ahead |
| X10 | Any number of rows | Mostly fixed; the rest is [L35](L35.md) |
| X11 | A rolling restart fails no query | **Broken with the default settings:** without `--shutdown-delay`, a client's next statement can meet a closed connection. A statement of over 30 s can fail too. |
| X12 | Excess commits do not fail | The page names the two errors. 58000 under an overload is [K622](K622.md). |
| X13 | An unavailable region affects only its writers | The page names the outcome record, which is [K139](K139.md) |
| X14 | The error for an uncovered time | Page corrected: a gap is XX001 |
| X15 | `ANALYZE` needs a superuser | Page corrected: the owner can (run) |
| X16 | Only `public`; no day-first dates | Page corrected: `COPY` obeys `DateStyle = DMY` (run) |
| X17 | Sequence values are unique and ordered | The promise names `CACHE` and a backward `setval` (run), as in PostgreSQL |
| X18 | Only superusers read a dropped table | Page corrected: that is about named snapshots |
| X19 | Large inserts take no locks | Both pages corrected: keys are locked until the staging begins |
| X20 | A reader waits for no writer | Page corrected: it does if the outcome is unavailable |
| X21 | Space is free after the retention | No contradiction: that row is about a full disk, which ends the delay. The metric is about the safe point. |
| X22 | A stream has no gap | The sentence is about splits, moves and failovers, and attached rows are as in PostgreSQL. Skipped changes after a rewrite were [K1142](K1142.md), which is fixed. |
| X23 | `REPLICATION` reads without `SELECT` | The promise now says so, as in PostgreSQL |
| X24 | The migration takes any ledger | Agrees now: a source transaction may have any size |
| X25 | 512 MiB suffice | The page names the exception, which is [K283](K283.md) |
| X26 | Errors name key ranges | Page corrected: the values are redacted for other roles |

`docs/sessions.md` and `docs/row-locks.md` agree on pipelined writes: a window's snapshot is from after its statements arrived, so it has each write that was acknowledged before that.
