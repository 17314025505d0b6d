# Row locks and statement snapshots

## The problem

Release 0.1.0 ran every level as snapshot isolation. At READ COMMITTED a statement missed writes that were acknowledged before it began, so a refund guarded by `NOT EXISTS` was paid twice.
`FOR UPDATE` did not block: 37% of statement-by-statement payments failed with 40001, eight outbox workers published 7,510 messages for 1,590 rows, and an `UPDATE` of 100,000 rows failed after 13 s
beside 50 small writes a second.

## The design

Each write carries the timestamp at which its own key was read, and the prewrite checks that one. All safety is in that check. Row locks only keep it from failing, so they can live in the leader's memory,
and be taken in the round trip that reads the newest version. Only the chosen options were built; the others were rejected by argument.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where locks live | The leader's memory, under a lease of 2.5 s | The Raft log: an entry and an fsync for each statement |
| A changed row | Run the plan again with only the locked table replaced by the newest rows, as PostgreSQL does | Restart the statement on a new snapshot: it finds rows that PostgreSQL does not. Patch the newest rows into the snapshot: subqueries on the same table see them. |
| `LIMIT` with `SKIP LOCKED` | The session locks candidates in order, and reads four times as many when they run out | A lock operator in the plan: every optimizer rule would need to know it |
| A prewrite meets a row lock | It fails at once, and the transaction reruns or queues | Waiting in the prewrite: a second kind of wait for deadlock detection, inside a batch |
| A credit | An increment lock, compatible with itself | No lock until the commit: code that takes its accounts in key order then deadlocks |
| A read after a credit | The lock becomes exclusive. It waits for older increments whose owners are running, and passes the rest. | Waiting for all increments: any two such transactions deadlock |
| `FOR UPDATE` without a write | Write the row back | A lock record without a version: a holder that had lost its lock would not notice the next one. The price is a 40001 at REPEATABLE READ that PostgreSQL does not give. |
| `FOR SHARE` | An empty increment, and after the prewrite a check that only sharers have written the row since | Write the row back: sharers would fail each other. Ask whether the lock is still held: see below. |
| Deadlocks | A waiter that holds locks follows the edges from store to store, through older transactions only | A detector on meta: traffic to one node for every wait |

Prewrites that take no row locks register with the table from their check until they are applied. Without that, a lock granted in between reads the row too early, and its holder fails.

The reruns' reservations and the probes of inserts and increments were two separate mechanisms. Both are now row locks.

## What went wrong

- The first version let a transfer of leadership drop the locks, since that is safe. Five of the first scripted tests then failed on a healthy cluster: placement moves leaders within seconds of each split.
  A leader then sent its locks to its successor. The [recovery](#locks-that-outlast-their-leader) has replaced that.
- A handover first gave each lock a new lease, so moves could keep a crashed gateway's locks. It now carries the rest of the old one.
- The comparison with PostgreSQL found that REPEATABLE READ waited for a row that had already changed, where PostgreSQL fails at once, and that an insert with a certain duplicate waited for its other
  unique key, and could deadlock.
- A row whose primary key changed during the wait looked deleted, and was skipped. Its deletion now carries a mark.
- A statement that had waited for a migration's row decoded it under the old definition; see [schema-order](schema-order.md).
- One of 256 simulation seeds reported a lost update under a row lock. The test that reproduces it loses a `FOR SHARE` lock, and then waits for the row to update it: the new leader's grant passed for the old
  lock. A request now says which rows were already read, and a new grant for those never counts as held. Failing every such wait would refuse ordinary upgrades, which wait for other sharers.
  A handover that arrived after its target had begun to lead had the same effect; that case was found by reading the code.
- That repair kept the wrong question. A sharer that had never lost its lock passed, although the holder of an earlier, lost exclusive lock had written the row: its prewrite claims a row lock, and is admitted.
  An independent reading for the [model](protocol-model.md) found it, and a test lost an update through SQL. Terms of grants were also unsound after a merge or a timed-out wait for a prewrite. They are deleted.
  The leader now walks the versions after the earlier read, and accepts only increments that left the row unchanged. Comparing the value alone would miss `FOR UPDATE`; an owner in each mutation would cost 8 bytes and keep the other holes.
- A request for several rows read one again at a later timestamp, and then recorded that timestamp for all of them. If another's lock was lost meanwhile, the commit overlooked the writes in between: a lost update.
  It was found while explaining missing increments after a power loss in the simulation, which did not recur. The model has one row and could not; it now has the rule as a mutation.
- A shared lock that became exclusive without a write, through `ON CONFLICT DO UPDATE ... WHERE false`, was not checked at all.

Of 4,000 generated interleavings, 725 ended in a documented difference and none in another. About a dozen had looked undocumented: an insert that waits on one side only
closed a cycle whose victim was another session, or PostgreSQL's timers chose two victims.

## On the code of 0.2.2

The design above was written on 0.1.0. Release 0.2.2 had meanwhile kept a stronger rule without locks: a write conflicts with every commit after the first snapshot. That needed exceptions for new rows
([K143](bugs/K143.md), [K174](bugs/K174.md), [K180](bugs/K180.md), [K181](bugs/K181.md)), a check of all writes before each query ([K186](bugs/K186.md), [K301](bugs/K301.md)) and reservations against starvation. Row locks replace these, about 1,300 lines.
The price is PostgreSQL's: at READ COMMITTED, a write after a plain read no longer fails with 40001, and writers can deadlock.

| In `4dbd9b3` | Now | Why |
| --- | --- | --- |
| The lock of an insert or increment passed no read barrier, and such a statement took its timestamp late or not at all | Not taken | A deposed leader answered `UPDATE 1` for a row whose deletion was acknowledged ([K102](bugs/K102.md)) |
| A rerun released its row locks, and rows that the client had seen forbade it | It keeps them, and compares a digest of small results after a change of a table | A migration of two tables failed each payment that was between them |
| A rerun at REPEATABLE READ reserved one row | It keeps all locks, and locks the rest of the failing statement | Otherwise each attempt can fail at another hot row |
| Only a pipeline whose `COMMIT` was queued counted as whole | So does one without a Sync yet | A `SHOW` or a new statement ends the queue, and 61 of 1,773 whole transactions got 40001. Starvation was the first guess. |
| A whole transaction could get 40P01 | It is rerun | 0.2.2 never failed such a transaction |
| Only the commit noticed a lost lock | A query checks the latest 256 | It could show half of the other commit ([K142](bugs/K142.md)). Checking all locks is K301 again. |
| Checks were left to the commit after sent results too | Only if no result was sent | The rerun after a refused key could fail with 40001, where PostgreSQL waits |
| `LIMIT n FOR UPDATE` first read 4n rows, and refused subqueries and `WITH TIES` | It first reads n, and takes both | The further rows' errors and side effects showed |
| A handover was only sent before the transfer | The transfer waits for its arrival | Raft's messages took another connection. A waiter got a held row in 1 of 450 runs of one test, and in 4 of 120 with 5,000 locks. |
| At REPEATABLE READ, an unlocked insert was checked from the time of the last lock | From the snapshot | After a wait, a pipeline inserted a key that its snapshot had |
| An increment's overflow was reported at the commit | By the statement ([K65](bugs/K65.md)) | The lock returns the row anyway |
| Each false guard of a pipeline cost an attempt | The third ends the deferral | 100 false guards always failed with 40001 |

A holder of a table lock takes no row locks, so it compares a row's values at its snapshot and at the lock. The first version of that read at timestamp 0 for callers without a snapshot. Only a cluster after its first garbage collection showed it.

A request can overtake the notice that lowers its key, and the store then keeps an exclusive lock that the gateway takes for an increment's. The commit was refused by its own lock forever, with 299 clients behind it. A grant now returns the store's mode.

A waiting `DELETE` took any newer version of a key for its row, and so deleted a part of a later transaction's inserts. The leader now looks for a deletion since the query's snapshot.

**Statement by statement, this is about 20% slower than `4dbd9b3`.** On an idle machine of 32 cores, three alternating runs gave 11,000 to 16,700 payments a second against 14,500 to 20,500; pipelined, 25,700 to 25,900 against 26,000 to 29,200.
On 3 busy cores, two runs each took 591 and 562 µs of the gateway against 477 and 463, 878 and 796 µs of the stores against 591 and 582, and 155 and 142 µs of the meta node against 110 and 102.
The likely cause is the table's first row: the insert and the credit each need a timestamp and a barrier again. It was not measured by itself.
Untried: skip both when the statement's result is only a tag that the commit verifies, and rerun if it was wrong.

## Locks that outlast their leader

A failed leader lost its locks, so two live transactions could both get the row of one idempotency key, and one failed only at `COMMIT` ([K470](bugs/K470.md)).

| Option | Result |
| --- | --- |
| Replicate the lock of `ON CONFLICT ... RETURNING` before the statement answers | Rejected on paper. It costs a log entry and an fsync in each payment, and leaves `FOR UPDATE SKIP LOCKED` with two winners. |
| A grace period in which the gateways reclaim their locks | Rejected on paper. Each failover would last at least one renewal interval longer, with or without locks. |
| Keep the handover for transfers, and ask the gateways only after a failure | Rejected. It needs a proof that no term lay in between, and keeps two mechanisms. |
| **Each new term or epoch asks the gateways, through meta** | Chosen. Nothing is paid while leaders stay. It deletes the handover, its two streams, the relay of notices, the delay of transfers and the repeated release. |

- A grant of the former leader can arrive after the report. A deposed leader can even grant later, because it has already passed the barrier at the request's timestamp. So each grant names its epoch and term,
  and the gateway refuses one below the last that has asked for the key. The routing table was the first choice for that record, but it forgets a range when a sibling arrives.
- Prewrites without row locks wait for the recovery too. Otherwise a pipelined insert takes the key. Their proposals name the term, because a candidate accepts proposals.
- A store's list of gateways is as old as its last heartbeat, and omits those that are stopping. Meta's is exact, so meta relays the call.
- A release can overtake the report, which waits for the slowest gateway. The table repeats the notices of that time.
- The price: a gateway that has just failed adds 0.5 s to each change of leader, until meta marks it as not live.

## Checking all locks before a query

A query checked only the latest 256 locks, so after a loss it could still merge an older row with the other commit, and those 256 reads made 10,000 updates by index take minutes.
The gateway cannot know of a loss by itself: renewals are not acknowledged, and the holder of an *intact* lock is overtaken too, by the commit of one that was lost.
So the store numbers each lease, and renumbers it when it admits any writer past one of its locks. A query asks for one key of each region, and for all only if that number or the leadership has changed.
A key without a number, such as one beside a running import or beyond the memory limit, is checked by each query.

## Figures

One gateway, one meta node, three stores and pgbench shared 3 cores of a machine with a load average of 45, so only the counts and CPU times mean much. Runs took 8 to 10 s.

| Workload | Result |
| --- | --- |
| Payment statement by statement (idempotency key, `FOR UPDATE`, guarded debit, Zipf credit), 400 clients | 1,751/s, none failed; 1,377 µs of the cluster's CPU each, and 232 µs of pgbench's |
| The same, 128 clients | 1,308/s, none failed; 1,919 µs |
| The same, 400 clients, three runs after later work on the stores | 2,156 to 2,177/s, none failed; 1,090 to 1,120 µs, and 190 µs |
| 16 clients on one row with `FOR UPDATE` | 91/s, none failed. One client alone: 107/s. |
| `UPDATE` of 100,000 rows beside 50 small writes a second | 1.4 and 1.8 s, 0.7 to 0.8 s when idle |

Locking every row made an idle `UPDATE` of a million rows take 13.8 and 14.5 s, against 4.8 and 5.1 s in 0.1.0: each batch waits for 1,024 seeks, and both sides miss the cache in a map of all locks.
An autocommit write therefore locks only its first batch unless that meets another writer, and reruns with all locks after a conflict. That took 8.7 s in a run whose `INSERT`, which locks nothing, was also
1.7 times slower than 0.1.0's; the machine was too busy to say more. The price is the rerun: with all locks from the start, the contended `UPDATE` above took 1.1 s.

In the profile of the first run, row locks take 12% of the gateway's time and 9% of a store's. The client's six round trips take about 30% of the gateway's.
