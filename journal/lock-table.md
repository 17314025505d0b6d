# Locks in memory, and one conflict check instead of three

## The problem

The budget is 1 ms of CPU per five-row transfer over all processes, and 1 µs of wall time per bulk-loaded row. Percolator on an LSM
tree spends, per row and replica, a lock read, a version read, a lock write, a lock read, a version write and a lock deletion. At
5 to 20 µs a Pebble read and 4 to 7 µs a write, that is about 0.6 ms per transfer before Raft, RPCs and SQL. The lock
deletions also leave tombstones that every later scan must step over.

## What was built

**A lock group per prewrite.** The mutations of one prewrite in one region stay in the encoding in which the gateway sent them, in
memory and as one Pebble record. Resolving them is one deletion, and the command names only the transaction. Pebble's lock records
are read only at a restart or after a Raft snapshot. A split rewrites the records that it cuts.

Groups of up to 128 keys are indexed in a per-region B-tree ([now up to 8](store-cpu.md#the-hottest-region)). Larger ones stay in a list and are binary-searched, so a reader
pays for a million-row transaction per 512 KiB chunk, not per lock, and Go's garbage collector sees two pointers per chunk.

Options not taken:

- *One store-wide copy-on-write tree.* Splits would be free, but all apply workers would share one mutex, and each reader's copy
  makes the next writer clone a path. A view now copies the matching entries under a per-region read lock, and a region without
  locks has no tree at all.
- *An interval tree of groups only.* Groups of small transactions have wide bounds (two random accounts), so they overlap everything.

**The leader reads; the replicas verify without reading.** Results at apply must be the same on all replicas, which suggests running
the conflict check on each. Instead the leader checks before it proposes and puts its applied index into the command. Each replica
keeps the hashes of the keys that it wrote in the last few log entries, and repeats the check only for a key written after that index.
A replica that has no such list, after a restart or a split, repeats everything. Both paths compute the same function of the log,
so the list need not be replicated and a deposed leader's check is harmless.

- *Latches on the leader* (no check at apply at all) would save the list, but are correct only if each latch is held until its
  proposal's fate is known, across timeouts and term changes. A bug there loses updates silently.
- *A store-wide table of the last commit timestamp per key hash* needs no leader check for write conflicts, but cannot answer "must not exist".

**Gap skipping for bulk inserts.** For a large prewrite, one range seek rules out every key up to the next stored one. The finder
switches to bloom-filtered prefix seeks once range seeks rule out fewer than 8 keys each, as with random keys in a full table.

`TestRandomHistoriesMatchCommitOrder` runs one replica that trusts the checks and one that keeps restarting, delays and repeats
prewrites between check and apply, and requires equal results.

## A large transaction stalled its readers

Readers never wait for a lock, but a barrier waits for the entries that the region is applying. Chunks were cut at 512 KiB, which is 17,000 narrow rows,
and one command resolved two of them. Each row now counts 64 bytes more, and a command resolves one chunk. Three alternating runs on a shared machine, with 500 reads a second
beside an update of a million rows:

| | Read p99, ms | Update, s | Bulk load, million rows/s |
| --- | --- | --- | --- |
| By bytes | 462; 379; 511 | 2.1; 2.0; 1.9 | 1.11; 1.07; 1.08 |
| By bytes and rows | 50; 15; 11 | 2.4; 2.5; 2.6 | 1.01; 0.88; 0.99 |

The load pays about 10%, for more round trips in sequence. Letting a barrier skip resolutions would cost nothing, but changes the protocol, and was not built.

## Progress under contention

Wait-die alone does not help a read-modify-write under snapshot isolation: the waiter has already read, so it fails when the
holder commits, and so do all other waiters. They rerun together and one random one wins. So a rerun first queues at the contended
key's leader, by the priority of its first attempt, and takes its snapshot only when it is its turn and the key is unlocked; younger
prewrites fail meanwhile. The queue is advisory, in memory, and a turn lasts at most 100 ms.

Measured with 64 clients that all read and write one row: 41 commits/s at 2.0 attempts each and a latency between 1.6 s (median) and 1.8 s (maximum),
against 46/s for a single client on the same overloaded machine. So contention costs little throughput, and nobody starves.

## Sweeping

93,334 locks of 20,000 orphaned transactions, a third of them committed, were gone 1.8 to 2.7 s after their expiry, on a machine with a load
average of 80 to 140. A profile showed each store proposing its own rollback for the same transactions, each applied with a Pebble read on three
replicas. The leader now answers from an existing outcome record without a log entry; the gain was within that machine's noise.

The first sweeper listed all regions four times a second, which was a third of an idle store's CPU at 15,000 replicas. It now keeps the set of regions that have locks.

## Do the tests notice a missing rule?

Twelve rules were removed one at a time, among them the recheck of written keys, the push above `max_read_ts` and the barrier of an outcome look-up.
Three removals went unnoticed: a checked duplicate of a hot increment, the cached version of a dropped row, and GC's rejection of a region with an old
lock. Each has its own test now. [The protocol model](protocol-model.md) covers increments and groups.

## Retries by the client

The queue above served only the gateway's own reruns. An application that reads, computes and writes sees 40001, and its retry came back as
a new, young transaction: 64 `pgbench` clients on one row took 30.5 attempts per commit, the slowest 4.7 s, and 6 clients committed nothing
in 5 s. The session now remembers the conflict, and a transaction that starts with the same statement and parameters inherits its priority
and queues. That gave 2.0 attempts, a slowest of 1.6 s at a median of 1.3 s, and 47 commits/s instead of 30 (one run each, load average above 100).

Queueing *every* transaction that follows a conflict would be simpler. But a client that goes on to another row would hold a turn that it never
uses, for 100 ms.

## The storm

Killing real gateways cannot keep 10,000 locks in place: a commit holds its locks for 10 ms, and a group commit makes few transactions of many
transfers. So a session can pause or abandon its commits, each as a transaction of its own. An abandoned commit sends exactly what a dead gateway
would have sent. A privilege was considered as the guard, but the setting is useless in production, so it needs a flag of the gateway.

The storm needed one change. The secondary locks of a live transaction expire, since only the primary is extended, and each store's sweeper then
proposed a conditional rollback four times a second: by calculation 20,000 log entries a second for 1,700 live transactions. The primary's leader
now answers from its lock table while the lock has not expired.

## The queue of one row slowed its whole store

On a quiet machine one client made 214 read-modify-writes a second on a row, and 64 clients only 73. The queue should cost about one round trip a turn.
A rerun waits for its turn inside a call, for a second with 64 clients. The transport spaces its writes to a server whose last response was slow,
so it held every request of that gateway to that store for up to 32 ms. The call now uses the control connection, which is never spaced.
On virtual time, the slowest read of an unrelated row fell from 31 to 33 ms to under 4 ms. With real processes, 64 clients went from 73 commits/s (one run) to 151 to 179 on one row,
as many as a lone client, and from 295 to 1,059 to 1,162 on ten rows.

## The storm misses its latency targets

The targets are a p99 of 50 ms on the locked accounts, and a scan p99 within 1.5 times that of the dense profile.

**Roofline.** A read of a locked account meets about 500 transactions. At an estimated 2 µs each in the lock table and in the look-up, plus one more round trip
and barrier, it needs 3 to 4 ms more than on an unlocked account. Its median is 8 to 14 ms above that of all look-ups in the same run.

**Profile.** Most of the cost is not in reading locks. To keep 10,000 of them, the storm sends 1,800 five-row transactions a second that join no group, and the live ones
extend their locks 3,000 times a second. The stores go from 15 to 21 cores and the gateway from 2.3 to 3.6, which with the load generator saturates this machine.
On 4 million transfers, the stores' CPU went to:

| Work | Share |
| --- | --- |
| Applying entries (of which late increments 1.4%) | 22% |
| Flushes and compactions | 22% |
| Rebuilding segments | 10% |
| The leaders' conflict checks | 9% |
| Queries (of which 1% for the rows under committed locks) | 2% |
| Answering outcome look-ups | 1.5% |

Wrong guess: that late increments, which rewrite 12,000 versions a second on each replica, were the top cost. Timestamps of every slow sync, apply, prewrite and
collection showed two other sources of the slowest requests:

1. **The sweeper starved.** It began only when one lock had been the oldest for a second. Among overlapping live transactions none is, so an orphan first had to become
   the oldest, after 5 s, and then seconds of orphans were resolved at once. It now also judges the age by the oracle's last timestamp.
2. **The gateway's garbage collection.** Every 5.5 s it marked for 60 to 150 ms, mostly in assists, with 21 MB of stacks, and all requests waited. Its minimum heap is now 4 GiB instead of 1.

Both together, alternating on 20 million transfers, 24 s each, while other jobs took about 5 cores. The second arm also had larger heaps on the stores, which were not kept.
Only the lock counts can be credited to one change, the first.

| | Locks, all five rows: median | Locked look-up p99, ms | Locked range p99 | Scan p99 | Commit p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 37,483; 36,226; 39,554 | 126; 205; 274 | 234; 276; 339 | 274; 370; 451 | 453; 628; 673 |
| After | 28,139; 28,484; 27,624 | 125; 103; 135 | 193; 217; 178 | 306; 238; 314 | 246; 370; 264 |
| Dense profile, between them | | | | 69; 257; 165 | 60; 200; 191 |

The sweeper's change also shortened the removal of 110,000 locks of a killed gateway, from 4.2 s (one run) to 2.9 s (three).

A third attempt gave the gateway fewer processors (`GOMAXPROCS=12`), and then also turned off stack shrinking. Marking still took 50 to 145 ms, so neither was kept.

Not built: one request for all lock extensions of a gateway, and reading the rows under committed locks in parallel.

## A retry that meets its own locks

To keep the retry of a large group from dialing the primary's store from 270 stores, a prewrite waited 1 s before it asked for the outcome of
its own earlier attempt. But a canceled prewrite can be applied after its rollback, and then nothing else removes that lock. A group with a
duplicate key stalled its hot rows for 1 to 3 s with no fault, and `TestFailover` exceeded its bound in 5 of about 70 runs of seed 417. The delay then
applied only above 64 stores: 0 of 88 runs failed, with a longest wait of 0.96 s for that fault. Larger clusters still had this stall.
A retry now [names the `start_ts` of its rolled-back attempts](commit-stalls.md), and needs neither the delay nor the look-up.
