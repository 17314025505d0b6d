# The change feed

A payments team could not feed a warehouse from Tessel, or keep its old PostgreSQL current after a cutover. The targets were 100,000 rows/s for one slot, a lag p99 under 1 s,
the p99 of commits and scans within 10%, and no cost without a slot.

## Capture: a read, not a stream from the log

| Option | Judgment |
| --- | --- |
| Each leader pushes its applied entries, and a resolved timestamp below its oldest lock | Not built. It needs state for each region and consumer, a catch-up scan after each split, move and election anyway, and a second proof of exactness. The resolved timestamp would wait for the oldest lock: 400 ms for a lazy resolution, and seconds after a gateway's death. Late increments rewrite versions that it would already have sent. |
| A table of changes, written in each transaction | Not built. It doubles the writes, and has a cost without a consumer. |
| **A read of the versions in (T0, T1], behind the read barrier at T1** | The barrier pushes later commits above T1, and locks are looked up instead of awaited. Ranges are retried as for a scan. Stores keep nothing durable, and the commit protocol is unchanged. |

A change is defined as a difference between the reads at its commit timestamp and one before. That gives complete rows for increments, the previous row for filters, and nothing for `FOR UPDATE`.
The random test of `mvcc` compares it with exactly that definition, on replicas that have resolved different locks.

The block property of commit timestamps skips files, but a memtable of up to 256 MiB has no such filter, and five polls a second would each scan it. So a region that is being read keeps a log of its recently
written keys for 8 to 12 s. It is only a cache: after a split, a move or an overflow, one scan starts it again. Without a reader, the write path pays one atomic load for each applied batch.

## Slots: holds in the meta group

A slot must hold back garbage collection while no gateway runs, so a gateway's own hold would not do. With the slot in a table and the hold in meta, the two could disagree. So the slot is the hold, changed by compare-and-swap.
"Lost" is not stored: it is a position below the safe point. The limit is measured from the start of the retention window, which meta keeps on a monotonic clock, so a step of the wall clock loses no slot.

The price is that a slot holds the versions of all tables. A hold for key ranges would need a safe point for each region in the outcome records' protocol.

## Order

The LSN is the commit timestamp, so no log has to be kept, and every gateway computes the same stream. Members of a batch share a timestamp, and their increments of a row share one version, so they cannot be separated:
they are one transaction of the stream.

Stores return changes by key. The gateway sorts a window by timestamp, with temporary files, which also covers a transaction larger than memory. A stream that is behind doubles its windows up to 64 s, because
after compaction every block of a table with random updates passes the filter, and each window scans it again.

The order of a transaction's statements is gone. Deletes, then updates, then inserts satisfy a subscriber's unique indexes, except when one update takes a value from another. Sending every update of a
unique column as a delete and an insert would be simpler, but a warehouse would see a deleted customer for each new e-mail address. So only the update that releases a value which another takes is split.

## Costs

[Performance](figures-of-0.5.1.md#change-feed) has the rates. In CPU profiles on a busy machine, a store spends 5 µs on a change, nearly all in the seek that finds its versions, and 2 µs on a region
for each poll, half of it in the barrier. So 100,000 rows/s take half a core over all stores, and 150,000 regions 1.5 cores. A longer interval for large clusters was therefore not built.

An insert has no previous row, and so needs no seek in principle. So the key log also keeps small inserted rows, and the read builds no patches, which it never used. At 3,000 transfers/s that
lowered a store's time for a change from 6.7 µs to 3.7 and 3.4 µs, and the feed's share of the stores' CPU from 8% to 5%. The patches were a sixth of the time in an earlier profile. The latencies in the manual precede this.
The gateway takes about 1 µs for a change.

## What the tests found

- A rewrite was first sent as `TRUNCATE` and inserts ([K592](bugs/K592.md)), and a dropped partition's last changes were omitted ([K593](bugs/K593.md)).
- LSNs were first `text`, as for subscriptions. `confirmed_flush_lsn >= '.../A000'` then compares characters, so they got PostgreSQL's type.
- The deletes for a truncated partition were first decoded with the new definition, whose codec refuses the old key prefix.
- `pg_dump` omitted the tables of a publication without an error. It finds the publication by the fixed OID of `pg_publication`, and indexes `prattrs` from 0.
