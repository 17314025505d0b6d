# Prefetching the reads and locks of pipelined writes

## The problem

4,000 pipelined `UPDATE ... WHERE public_id = $1` in one transaction took 10.6 s, against PostgreSQL's 0.33. The gateway was two thirds idle. Each statement made five
round trips in a row: a timestamp, the check of the row locks so far, the index entry, the row, and its lock. By primary key it made one, and two more for a
changed unique column. Only a pipeline that ends with its commit, and has no query, locked its rows together. A subscription applies its changes through the same code.

An upsert of 4,000 rows by a unique index took 25 s; see [K1210](bugs/K1210.md).

## Options

| Option | Why not |
| --- | --- |
| Merge the statements into one `UPDATE ... FROM` | Each has its own tag, rows and error, and sees the earlier ones' writes. |
| Lock ahead with waits, as a whole transaction does | The first statement would wait, time out or deadlock for the row of the 500th, which may never run. |
| Take the locks early as ordinary ones, and release the unused | They would be in the list of changes that savepoints and statements mark by position, so a release in the middle would move those marks. |
| Derive the keys from the shape of each plan | It covers only the shapes that were thought of, and locks rows that the rest of the `WHERE` rejects. |
| **Run the queries ahead on a cache, and keep the locks' responses** | Chosen |

Every statement still runs the unchanged code. Only the answers to its requests may be at the gateway already, as if the network had delayed them:

- **Rows** are cached by span, for one snapshot. The transaction's own writes are merged above that cache as before. A dry run of each query of the window
  stops at its first missing span; those spans are read together, and the dry runs are repeated until they have their results.
- **Locks** are requested without waiting, and their responses kept. `LockRows` accepts one under the rule for any late grant: no newer leader may have asked for the key.
  A response for a row that has changed since the snapshot is not used, because it depends on the request.

A wrong prediction therefore costs time only. What does change is that the statements of a window share a snapshot, as writes without a query already did.
That snapshot is from after all of them had arrived, and any wait or newer row ends the window, so it equals a server that ran them at once.

The first version stopped a prefetch of too many bytes by failing its request. That canceled the requests to the other stores, whose grants stayed unrecorded, so
an independent test got a deadlock that nothing detected ([K1211](bugs/K1211.md)). A prefetch now only stops asking for more.

A window starts with 8 statements and grows fourfold up to 512 while it is used up. It shrinks if a conflict ends it early, or if its rows take 4 MB.
A scan with a filter is never run ahead: its rows would all come to the gateway, where the store would have dropped most.

With the round trips gone, building the query's operators four times took 60% of the gateway's time. A query that reads one entry and its row is now interpreted. By itself,
that took the 4,000 updates from 1,434 to 521 ms, and a subscription's 73,000 changes by a unique index from 17.4 to 9.7 s, in consecutive runs.

## Figures

Milliseconds for one transaction with its commit, as the median and range of three runs, on the data and cores of [speculative plans](speculative-plans.md#figures). The client is psycopg.
0.5.0 was timed at a load average of about 20, the others at 150 to 270, which slowed Tessel's five processes more than PostgreSQL.

| 4,000 rows | PostgreSQL | 0.5.0 | Now |
| --- | --- | --- | --- |
| Pipelined `UPDATE` by a unique index | 239 | 10,574 | 1,003 (943 to 1,674) |
| The same by an index of 23 partitions | 773 | 15,055 | 3,092 (2,280 to 3,667) |
| The same by primary key | 273 | 2,061 | 745 (686 to 840) |
| Pipelined `UPDATE` of a unique column | 397 | 4,344 | 780 (425 to 825) |
| Pipelined upsert by a unique index | 191 | 3,368 | 1,037 (677 to 1,298) |
| Pipelined `INSERT` | 239 | 2,230 | 381 (216 to 582) |
| One upsert by a unique index | 140 | 25,409 | 230 (229 to 578) |
| One upsert by primary key that changes a unique column | 244 | 1,226 | 553 (393 to 591) |
| One `UPDATE` of a unique column, whose code is unchanged | 76 | 214 | 465 (323 to 533) |

With 40,000 rows, the first took 8,683 ms against PostgreSQL's 2,451, and the upsert 3,346 against 697. With 20 rows, they took 43 and 25 ms against 15 and 3.

| A subscription applies | PostgreSQL as the subscriber | 0.5.0, one run | Now |
| --- | --- | --- | --- |
| 10,000 updates of a unique column | 292 | 9,126 | 909 (582 to 1,168) |
| 300,000 inserts under another primary key | 2,874 | | 5,897 (5,812 to 5,922) |
| 30,000 updates and 43,000 deletes there | 1,069 | | 15,042 (12,103 to 15,386) |
| 20,000 updates beside an unchanged value of 3.2 kB | 259 | 6,246 | 6,181 (5,847 to 6,702) |

Two of these stay far above PostgreSQL:

- A row is stored whole, so the unchanged values are written again: 64 MB on each of three replicas, which shared three cores and filled them. PostgreSQL writes only the pointers. That needs another row format.
- Under another primary key, each change is still one statement by the unique index, at about 100 µs of one gateway thread, spread over the session, the write buffer and four runs of its query.
  Finding the local keys of a whole batch with one join would leave the 30 µs of a write by primary key. That was not built.

A pipelined `INSERT` whose key comes from a sequence still makes a round trip for the lock of that key, and each statement makes its own for foreign keys.
