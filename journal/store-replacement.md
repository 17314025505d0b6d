# Replacing a lost store

## Problem

In a large cluster a copyset is one triple, so only two stores have the data of a lost one. Only a region's leader sent its snapshot, four at a time, and one store leads a whole triple.
A spare store then received all of them. A stream waits for its receiver to encode the rows and build their segments, so 96 GB would have taken a quarter of an hour in any cluster.

## Options

| Option | Outcome |
| --- | --- |
| Wide copysets for large stores | Not built. The rate would grow with the copyset, but each peer costs packets at every tick, and a growing cluster would have to move two thirds of its data at the change. |
| Send Pebble's files without decoding | Not built. A region's keys are in several levels, and files cross its bounds. |
| Both survivors send, to the stores of 12 neighboring triples | Chosen. |

96 GB in 3 minutes is 270 MB/s of stored bytes from each survivor, which its disk and network allow. The expensive side is the receiver, and that side scales.

The scheduler gives a large region's repair the first free sender and receiver. The other survivor takes the leadership before it sends. A store sends two snapshots for each of its cores, from 4 to 16,
and receives one large snapshot for each two cores, so that a repair leaves it half of them. Replicas that went to a neighbor return to their triple once that has a third member again, after the urgent repairs.

`TestBothSurvivorsReplaceALostStoreOnManyReceivers` runs the scheduler with moves of equal length. It counts the moves in progress on average, for the loss of one triple's member:

| Stores | Cores of each | Moves in progress | Before |
| --- | --- | --- | --- |
| 6 | 8 | 4.0 | 4 |
| 9 | 8 | 8.0 | 4 |
| 450 | 1 | 6.8 to 7.4 | 4 |
| 450 | 4 | 13.5 to 15.2 | 4 |
| 450 | 8 | 26.5 to 30.8 | 4 |

The last column is the former limit of the one sender, not a run. Among triples the two senders are the limit, so more stores add nothing.

On 4 saturated cores, three streams moved 30 MB/s of stored bytes together, and the commit p99 rose from 57 to 350 ms. At that rate for each stream, 26 to 31 streams take 5 to 6 minutes for 96 GB.
Three minutes need 19 MB/s for each, which was not measured on idle cores. A cluster of 4 small stores now has 3 streams where it had up to 12, so it may repair more slowly than before.

On the large profile's 10 cores, release 0.4.0 moved 49 MB/s in three streams. With [lower priorities](background-work.md), single runs on smaller ledgers moved 41 MB/s there, and 16 MB/s on 5 saturated cores of a busy machine.
One pair of runs with 7 million transfers, on 5 saturated cores beside 500 transfers/s, compares them: 0.4.0 moved 33 MB/s with a commit p99 of 78 ms, and this build 19 MB/s with 63 ms.
Its store had an eighth fewer bytes for the same rows, so the repair took about 1.5 times as long. That is a poor trade for a region with two replicas. The next step is to keep the normal priority for a repair, and lower it only for other moves.
