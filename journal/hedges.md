# Scans beside saturated machines

## Problem

On 90 one-core machines, release 0.3.0 had a scan p50; p99 of 95; 866 ms at 12,000 transfers/s, although a fragment takes 2 ms of CPU time. The slow query log showed three kinds of slow scan.

1. **Late hedges.** A hedge took 10 to 25 ms, but began after 100 to 250. The limit was twice the median plus 60 ms, and it counted from the owner's last look-up of outcomes.
   So each late store that asked for an outcome restarted the wait of all the others.
2. **Saturated machines.** For 1 to 3 s at a time a machine has no idle time, often together with its two partners. It still answers pings, and a fragment takes 100 to 700 ms.
3. **A saturated leader of outcome records.** Every scan and many lookups then wait 100 to 280 ms for one decision.

## Changes

| Change | Why |
| --- | --- |
| Each request has its own clock, which stops during its own callbacks | Kind 1 |
| The margin is 10 ms once 85% have answered | The rank bounds the hedges of a round, however noisy it is. Half of the credit is reserved for stalls and for the full margin. |
| A hedge goes to one follower, and to the other if that is late or refuses | It went to both, for alternate regions, and waited for the slower. |
| A store is avoided after three lost races, not one | With a tenth of the requests hedged, nearly every store would have been avoided for ever longer. |
| A store is pinged after 1.5 times the median, and once in 20 ms | The median is above the 8 ms after which a read pings, and a packet costs about 100 µs there. |
| A small fragment stays on its goroutine for 10 ms instead of 1 | The limit is wall time, so on a busy core most fragments moved to a thread of lower priority. |
| A late barrier runs its replicas out of turn | A follower's backlog, and a decision, waited behind all other applies. |
| A decision takes its timestamp when it leaves the gateway's queue | Readers waited for queued decisions too, which can as well commit above them. |
| After 6 ms in flight, the gateway asks a decision's region, one look-up at a time | It watched only the current leader of the first decision. That misses a second range, and a deposed leader that still has the request. |
| A gateway runs four wide scans at a time instead of two | One slow store made later scans queue for up to 290 ms. |

The first six were measured only together, and with [shared segments](shared-segments.md). Runs of 30 s on different sets of 90 machines, with changes to the writes in between; scan p99 in ms:

| | 12,000 to 15,000 transfers/s | 25,000 |
| --- | --- | --- |
| Before | 866 | 408 |
| After | 169 | 229, 287, 275, and with a saturated triple 790, 861, 1,027 |

On virtual time, with stalls of 300 ms, the longest scan is 44 ms for stalled gateways and 60 ms for stalled machines. The two changes to decisions did not change those figures.

With all ten changes, 270 machines and 24 gateways at 55,000 offered transfers/s had a scan p99 of 285 to 608 ms in five runs with different ticks. The host of one gateway took over half of its cores.
In two of those runs every logged scan over 250 ms had been sent to that gateway. The others also had single stores that ran a fragment for about 200 ms while the hedge lost too, which was not traced.

Execution traces of four leaders at 25,000 transfers/s on 90 machines give a fragment's mean time: 3 to 11 ms running, 3 to 5 in the barrier, and 9 to 13 waiting for outcomes. The slowest of those waits took 30 to 55 ms.

## Wrong guesses

- **Churn.** On virtual time, 8 splits, 8 merges and 8 moves under load left the longest scan at 19, 22 and 20 ms, against 23 without. The retries on real machines followed barriers that had timed out on a saturated store.
- **An inversion of priorities on the view lock,** which the applying worker holds at a low priority. In an execution trace of three saturated machines, fragments waited 12 ms for it, 0.8 s for the replicas' mutexes and 24 s in barriers.

## Not built

| Option | Why not |
| --- | --- |
| Running a fragment while its barrier or its look-up of outcomes is in flight | It hides the shorter of two waits, about 15 of a slow scan's 200 ms, and needs a new rule for the validity of a view. |
| Commit timestamps about 20 ms in the future, acknowledged once the oracle has passed them | That wait would overlap with the decision's replication, and readers would skip most decisions in flight. It changes the commit protocol, for an estimated 20 ms of each wide scan. |
| An owner that sends a slow store's ranges straight to a follower | The partners are usually saturated at the same time. |

A decision in the log of a slow leader cannot be passed: a fresh read needs its result. Only faster machines for the outcome records shorten that wait.
