# Queues and collections of a gateway

## The problem

In the full-size run of 0.5.0, the gateways were 72% busy at the median, hosts took up to 42% of their cores, and a lookup had a p99 of 236 ms. A scan needs all 24, because each relays for 40 machines.
There were three guesses: garbage collection, Go's run queues, and the CPU time of a transfer.

## The rig

One gateway with 150,000 routes and 4,000 TLS connections, its load generator, and six stores on other cores, with a tick of 50 ms. Another process sends the gateway 100 pings a second, which pass its reader, a handler and its writer.
The machine was shared, with a load average of 50 to 100, and its host took 4 to 43% of these cores. So the stores were often late too, and the pings are the only latency that is the gateway's own. Runs lasted 12 to 20 s. Latencies are p50; p99 in ms.

## Run queues

**Wrong guess: that a round of decisions delays other messages on any busy gateway.** In traces of two real gateways at about 9,000 transfers/s, half idle, up to 378 goroutines were runnable. But the readers, handlers and writers of peers waited at most 1.5 at the p99.

It changes once the gateway is saturated. The backlog is then thousands of sessions, in the kernel's list of readable sockets and in Go's run queues, and both are FIFO. With 12,000 transfers/s offered to two cores, in alternating runs:

| Design | Pings, in three runs | Lookups of that gateway, p50 |
| --- | --- | --- |
| 0.5.0 | 14; 250, then 16; 384, then 11; 115 | 95, 85, 82 |
| A gate before each transaction | 1.8; 60 (the stores stalled, so the gateway was not saturated), then 5.8; 112, then 4.4; 57 | 42, 59, 39 |
| The same without the extra Go processors for query threads | 6.2; 283, then 6.8; 81, then 6.7; 149 | 43, 54, 52 |
| A gate after each commit too, in the queue of the queries | **1.7; 37, then 1.4; 31, then 1.4; 34** | 141, 125, 119 |

**Decision:** the last row, with a third queue for the ends of commits, so that queries no longer wait behind them. With that, two runs with the load generator on the same two cores and 8,000/s had pings of 1.8; 25 and 2.8; 34, and lookups of 24 and 35 at the median.
What remains is the kernel's time slices: six threads shared two cores. **The gate has not been seen at work on a saturated real machine.**

`admission.Gate` lets a group of sessions pass, and the next one once Go has polled the network, which it does only on a processor with an empty queue.

| Not built | Why |
| --- | --- |
| A semaphore of running sessions | A session blocks in dozens of places, and would have to release it in each. |
| A bound from `/sched/goroutines/runnable`, as the throttle has | It does not see the kernel's list, and polling it every millisecond is too slow for 20,000 sessions a second. |
| Fewer goroutines for a message | Each hop took 0.01 to 0.2 ms on average in the real traces. |

**Its cost:** 128 closed-loop clients with lookups, on four cores with the gateway, reached 11,835, 10,929 and 10,907 a second, against 12,078, 11,552 and 11,120 without it. That is 2 to 5% fewer, and 2 to 6 µs more for each.
The same gate before the load generator's transfers showed no clear gain (lookups 30; 159 and 32; 157, against 24; 169 and 35; 230), and was not kept.

## Garbage collection

At 4,000 transfers/s on four cores, a cycle marked for 100 to 295 ms. With one forced every 1.5 s in the gateway and the load generator:

| Pings | Within 200 ms of a cycle's start | At other times |
| --- | --- | --- |
| Without the gate, two runs | 1.7; 172 and 1.0; 41 | 0.8; 22 and 0.8; 26 |
| With it, one run | 1.5; 68 | 0.8; 23 |

So a cycle matters to a p99 if cycles cover 1% of the time. Real gateways allocated 170 MB/s at about 9,000 transfers/s, a third of it for scans, and had 4.3 GB for garbage. The pacer then chooses a period of 14.4 s.

| Change | Its gain |
| --- | --- |
| A gateway may have 2 MiB of garbage for each goroutine, up to half of its limit and 7 GiB | The goal of a real gateway rose from 5.4 to 7.7 GB, of which 1 GB is ballast. By calculation the period doubles. A gateway with a limit of 16 GiB and fewer than 2,000 goroutines is unchanged. |
| Messages are decoded in the input buffer; results and the initial states of transactions are recycled | 11.6 to 7.2 KB for a transfer, in one run each that includes the sampling of statistics. The profile accounts for 2.9 KB of that. |
| The load generator encodes into a shared buffer, and its operations share deadlines | About a third of the bytes, by its heap profiles |

A larger heap would leave the range with huge pages, and its first touch took up to 15% of a core in the rig. Routes without pointers would save 90 ms of CPU time in each cycle, but two dozen users read their messages, so that was not built.
Portals and parameters (1.7 KB) are not recycled, because cursors, reruns and the check for a client's retry keep them.

## CPU time

**The gateway's CPU time for a transfer did not change:** 246, 257 and 250 µs in three alternating runs, against 245, 244 and 254 for 0.5.0, with the profiler on. The load generator took 135, 145 and 138, against 145, 160 and 147.

Much of that is the price of idleness. The same gateway took 130 to 150 µs when it was saturated, and the generator 60 to 70: a transfer then caused 0.06 thread switches instead of 1.3, and a poll no longer woke a thread for each socket.
So "72% busy" overstates how near a gateway is to its limit. The floor of about 50 µs is still far. The profile of real gateways is flat:

| Part | Share, rounded |
| --- | --- |
| Statements: binding, plans' checks, rows and the commit's queue | 35% |
| Go's scheduler, mostly futex calls | 18% |
| Clients' sockets and TLS | 15% |
| Batches, links and peers' sockets | 15% |
| Look-ups of routes, two for each key, within the rows above | 5% |
| Fragments that it relays | 6% |

The suspected cost of [K1012](bugs/K1012.md), 13 to 24%, is smaller in a profile: no sample for a query by key, and at most 3.6% for a query of all 90 partitions. With 1,000 it was about 16%, half of it in a quadratic search.
That search is now bounded, and took 5 to 7% instead of 8%.
