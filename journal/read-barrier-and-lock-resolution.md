# How lock resolution, the read barrier and epoch checks fit together

## The problem

A dashboard query reads thousands of regions, on followers, while transfers commit and regions split, merge and move. It must
equal the database at one timestamp T. Three things can break that, and each has a standard remedy that is too expensive here:

| Threat | Standard remedy | Why not |
| --- | --- | --- |
| A row is locked, and its transaction may commit at or below T | Wait, or push the writer through its primary's log | A scan meets hundreds of live locks. Waiting stalls it; pushing makes each reader a writer |
| A follower lacks a commit below T | Read index | Needed, but one per region and query is 6 messages times 30,000 |
| The region's bounds changed during the read | Check the epoch on arrival | Not enough: the change can be applied while the read waits |

## One mechanism for the first two

The read barrier at T is a read index that also raises the leader's in-memory `max_read_ts`, and returns an index that covers the
commits in flight, not just the leader's commit index. A primary commit takes `max(oracle_commit_ts, max_read_ts + 1)` when it gets its log position.
So a commit is either in the log before the barrier, and the replica waits for it, or after it, and then it is above T.

A replica that has passed the barrier therefore knows two things for good:

1. Each transaction that commits at or below T has its lock or its version here. Its prewrites were acknowledged before its
   oracle timestamp was requested, so before T was issued, so before the barrier.
2. Each transaction whose primary is here has its outcome record here, or will commit above T.

The first makes a follower read complete. The second turns lock resolution into a second follower read: of the outcome record,
at the same T. "No record" then means "not visible at T", with no write, no wait and no TTL. The reader cannot roll anybody back
because it has no way to write.

What follows from this, and is easy to get wrong:

- "Pending" is a statement about one T. Only committed and rolled back are cached (`txn.outcomeCache`).
- A decided outcome needs no barrier at all: it is written once, and any replica that has it is right. `handleReadOutcomes`
  looks first and passes the barrier only for the regions of undecided transactions.
- `max_read_ts` is lost with the leader and means nothing for keys gained in a merge. After either, the leader takes a fresh
  oracle timestamp before its next primary commit. `TestSkippedLockCommitsAboveTheReader` pauses a writer after it has its
  oracle timestamp, reads, and then splits, merges, transfers or crashes before the writer resumes.

## Where the epoch comes in

Both facts are about a *key range*, but the barrier is about a *Raft group*. The epoch ties the two together. A follower that
applies a split while it waits has passed the barrier of the left group only; the right half may have newer writes in a log that
it has not asked about. So the order in `store.takeViews` is fixed: note the descriptor, pass the barrier, and then, in one
critical section with respect to the apply loop, compare the epoch and take the locks and the Pebble iterator. A piece that fails
goes back as a rejected key range, and the caller retries that range at the same T. Nothing is addressed by region on the way back,
so a split or merge between attempts can neither repeat nor skip a key.

Writes have the mirror-image problem: the epoch can change between proposal and apply. They are checked at apply, on every replica.
The gateway's resolution command names a transaction and a region, not keys, which is only correct because of that check: with an
equal epoch, the region holds exactly the keys that the gateway thinks it holds.

## Where garbage collection comes in

Fact 2 says "has its outcome record here", and GC deletes outcome records. A reader may hold a lock in its view that has since
been resolved and whose record has since been deleted. So "no record" is trusted only if `start_ts` is above the region's safe point,
which is raised in the same log entry as the deletion and read *after* the record. Otherwise the reader takes a new barrier and a
new view (`Test...`). The sweeper draws the opposite conclusion from the same answer, and rolls the lock back. That is safe because it
acts through the log: if the transaction had committed, the round of GC before the deletion resolved all its locks, and a
resolution of a lock that is gone does nothing.

## Choices made on the way

- **One safe point per region instead of a safe point and an outcome horizon.** Outcomes are still deleted one round later than
  versions, but commands and look-ups compare `start_ts` with the safe point only. That refuses a superset of what the horizon
  would, and only transactions that have lost their hold on the safe point.
- **No `start_ts` in version keys.** The starting design had it for duplicate prewrites. A duplicate of a put after its commit meets its
  own version, whose `commit_ts` is above its `start_ts`, and fails as a write conflict that nobody listens to. Only increments need
  more, and list their start timestamps in the value. This saves 8 bytes a version.
- **Rejected: taking the locks first and opening Pebble lazily, without excluding the apply loop.** It is correct for puts, because a
  row seen both as a lock and as a version has the same value twice. An increment would count twice.
