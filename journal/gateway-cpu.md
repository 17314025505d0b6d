# The CPU time of gateways, load generators and ticks

## The problem

The fleet's gateway machines were 72% busy at 8,300 transfers/s, and [most slow scans lost their time there](saturated-machines.md#the-fleet). On a real 4-core gateway machine at 2,500/s, a transfer took
390 µs in the gateway, 155 in the load generator and 210 in the network's tunnel. The gateway's profile was flat: sessions 33%, Go's scheduler 17%, and batches, links and sockets to peers most of the rest.

All local figures below are from a shared machine with a load average of 60 to 250. Counts are reliable, and CPU times only within a pair of clusters that ran at the same time.
The floor of a pipelined transfer is about 50 µs in the gateway and 40 in the generator (an estimate): three system calls, two wake-ups and TLS in each.

## Garbage collection

A gateway's cycle took 100 to 130 ms with 3,000 connections, and 150,000 routes add 90 ms of CPU time and 115 MB. At one cycle in 15 s, each gateway collects 1% of the time, but one of 24 does so a fifth of the time, and a scan needs them all.

**Decision:** `internal/gcpacer` starts the cycles of all nodes and load generators in the same slots of the wall clock. Periods are powers of two, so they nest. The price is up to 2.5 times as many cycles, so a process that fills its heap within 3.6 s is left alone.
In a local cluster, a store collected in the same slots as the gateway. **The effect on tail latency was not measured by itself.** `GOGC=300` turns it off, with the ballast.

**Wrong guess: that an early start removes assists.** They stayed at 260 to 370 ms of CPU time a cycle. Go makes each goroutine that allocates earn at least 64 KiB of scan work, and thousands of sessions wake in each cycle.

## Gateway and load generator

| Change | Its gain |
| --- | --- |
| The generator reuses its workers, and shares one encoder and the statements' descriptions. It sends the same messages. | 115 to 99 µs, in consecutive runs |
| Its connections cache 24 statements instead of 512 | The empty maps were 172 of its 276 MB of live heap |
| It prepares statements when it connects, and opens at least 16 connections | Not measured. A first use had counted a round trip to the oracle as latency. |
| Executions and writers are recycled, and a small write buffer is a sorted list | 14.2 to 8.4 KB allocated for a transfer. **No gain in CPU time showed:** 121; 125 µs in one pair, and 124; 143 in another, with the profiler on the new side and both overloaded. |
| A connection is watched after 400 ms instead of 100 | The watcher was 2.3% of the real gateway's profile, because most commits took over 100 ms |
| Each store caches its owners; an outbox is rescheduled only if its time changes; notices use lists of members | About 5% of that profile. Not measured afterwards. |

Not built: one route look-up for a key instead of two (2%), and routes in fewer objects.

## One-core stores

The rig was one triple: nine stores on three cores, 240 to 480 regions, a tick of 60 ms, and 8 scans a second. At the fleet's 830 transfers/s, a transfer took 800 µs. The real machines take about twice that.

| Part | Share |
| --- | --- |
| Go's scheduler and monitor thread | 20% |
| Writes and syncs of the log; sockets | 10%; 9% |
| Raft's library; the memtable's skiplist | 10%; 8% |
| The state machine and the leader's check | 9% |
| Upkeep of segments; scans | 7%; 6% |

Without any load, the triple took a fifth of that CPU time.

**Wrong guess: that log entries are the cost.** The pairs ran at 500 transfers/s:

| Change | For a transfer, without; with | CPU time, µs |
| --- | --- | --- |
| **Kept:** no disk probe or background sync while urgent writes sync, periodic tasks on the replicas' tick, and one system call for a memory sample | 0.47; 0.43 syncs | 1,161; 1,109, then 1,162; 1,094, then 1,293; 1,243 |
| A resolution waits up to 1.6 s, instead of 0.4, for the next prewrite of its region | 3.14; 2.6 entries | 1,154; 1,128, then 1,130; 1,112 |
| The heartbeat with the commit index waits 600 ms, instead of 100 | 15; 11 messages | 1,442; 1,366, then 1,426; 1,399, then 1,258; 1,239 |
| Huge pages on one core | | No gain in three pairs |

The second and third rows are in commit `dd767f38`. They leave more locks and unapplied entries to scans and their hedges: the median scan took 2 to 10% longer with the second. That is not worth 2 to 3% each.
Peer heartbeats are a fifth of a machine's packets. They were not merged into Raft's batches, whose handler can wait for a replica on a saturated machine.

So halving a store's CPU time needs fewer ticks, or [one log for all its regions](store-cpu.md#what-shared-logs-would-still-gain).

## Payments

Statement by statement on an otherwise idle 32-core machine, in alternating runs, with the profiler on: 15,516, 15,077 and 15,072 a second for 0.4.0, and 15,278, 13,759 and 16,129 with the changes above.
The host took 3 to 19 CPU seconds from each run, most from the slowest. The gateway used 9 cores, a third of that in system calls, and the stores 5. So the rate is the clients over the latency of 14 waits.

These variants had one run each, between two of 15,276 and 14,576, and the host took more time from most of them. None was kept.

| Variant | Payments/s |
| --- | --- |
| No extra Go processors for query threads | 14,606 |
| A timer slack of 1 ms; of 250 µs | 12,745; 13,619 |
| Both, with 250 µs | 12,327 |

Only one-core nodes have the timer slack, although [an earlier entry](write-cpu.md#what-was-tried) lists it for all.

On the triple at 400 a second, a payment took 2.5 ms of the stores' CPU time, and a transfer 1.7. Lock calls were 13% of the profile, half of that in seeks, and their barriers 5%, each without its wake-ups.
So the leader's filter of keys now answers for absent keys, and the pause between lock calls grows to 24 ms above 100 stores. **Neither was measured.**
