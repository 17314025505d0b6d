# One clock

## Problem

`tessel.read_timestamp` took a time of the meta leader's wall clock, and `now()` that of the gateway. The oracle follows neither while it is ahead (after a failover or a step back)
or behind (while a reservation is late). Nine fixes ([K105](bugs/K105.md), [K260](bugs/K260.md), [K322](bugs/K322.md), [K328](bugs/K328.md), [K335](bugs/K335.md),
[K338](bugs/K338.md), [K339](bugs/K339.md), [K340](bugs/K340.md), [K342](bugs/K342.md)) reconstructed what the wall clock had shown when. Most of them repaired an earlier one, and
three stayed open: a node cannot tell a late record from a step, and a time that a clock has shown twice has no single meaning.

## The rule

The oracle's timestamps are the clock. A timestamp belongs to a microsecond (`Timestamp.Time`), a read at a time uses the last timestamp of that microsecond, and each
request to the oracle starts a new one. So the time of a timestamp lies above every earlier commit and below every later request, whatever the wall clock and the disks do.
Every time that SQL reports is that of a timestamp. The layout of timestamps is unchanged, so stored ones keep their order.

A microsecond for each *timestamp* would have limited the cluster to a million a second. One for each *request* allows a million requests, and the leader serves a few tens of thousands.

## A time without a round trip

Most statements have a fresh snapshot, whose timestamp is their time. A pipeline that only writes has none: it starts at a spare timestamp, which can be 50 ms old.

| Option | Result |
| --- | --- |
| Take a fresh timestamp | Exact, but a sixth round trip for every payment with `DEFAULT now()` |
| Use the spare timestamp | A read at the stored time can miss a commit that was acknowledged before the payment was sent, and `ORDER BY created_at` reverses payments on two gateways |
| Guess a time between a concurrent request and the commit timestamp, and rerun on a miss (on paper) | Needs no clock at all, but under load the tails of the two latencies overlap, and each miss is a rerun |
| **Extrapolate from the last responses, and let the commit confirm it** | Taken |

Each response says since which timestamp the oracle's clock has advanced exactly as its monotonic clock. From a timestamp of that period, dated at the departure of its request, the gateway
gets an upper bound of the clock. The commit checks that the period has not ended, and that the estimate is not after the commit timestamp; otherwise the transaction reruns, and no
client has seen the estimate. While the clock is not steady, and for 250 ms afterwards, such a transaction asks the oracle.
The estimate assumes, as `tessel.max_staleness` does, that monotonic clocks run at about the same rate: within 0.1% over at most 50 ms. A response that contradicts this also ends the period.

Wrong guess: that the gateway could detect a step by itself, from the time between two responses. A step that is shorter than the second response's latency hides in it.
The leader therefore reports its steps, and reads the wall clock only once for each reservation, so that a preemption between the two halves of `time.Now` rarely looks like one.

## Results

| Check | 0.2.2 | One clock |
| --- | --- | --- |
| Real processes, 48 s: ten steps of meta's clock within ±20 s, syncs of up to 800 ms, ten kills of meta nodes. Wrong reads at a time from `now()`, `clock_timestamp()` or `DEFAULT now()`; one run each | 1,206 of 1,307 | 0 of 1,554, none refused |
| Latency of a pipelined payment with and without `now()`, on virtual time | | Equal |
| Reruns in about 21,000 single inserts, half with `now()`, from 1 and 64 clients on an overloaded machine | | 0 |

The figure of 0.2.2 is high because the steps were of meta's clock only, which its `now()` did not read.

## Cost

- `now()` is no longer the gateway's wall clock. It is up to 0.75 s ahead for 6 s after a failover, and almost stands still while a sync of meta takes over 0.4 s.
  A leader whose clock is far ahead takes `now()` with it, for eight times the error. `TesselClockOffset` reports that; nothing prevents it.
- A time from a client's own clock is no longer corrected for the lead after a failover.
- `now()` is taken at the transaction's first query, not at `BEGIN`, which sends no message.
- One more request to the oracle for a stale or past read that uses the time, for `statement_timestamp()` without a fresh snapshot, and for each millisecond of calls of `clock_timestamp()`, which the stores no longer evaluate.
- While a reservation is late, its last 100 ms serve 50,000 to 100,000 requests instead of 26 million timestamps.
- Lines, without tests: the conversion's 287 (`clock_lead.go`, `late_allocations.go`, `read_time.go`), its RPC and its replicated records are deleted. The new files have about 410,
  of which 280 carry the time to expressions and fragments, and 90 are the estimate. So the rule saves state and cases, not lines.

Not taken: a longer reservation, so that a slow disk does not stop the clock. A new leader starts at the limit, so each second of it puts `now()` a second further ahead after every failover and
expires live locks. A stopped clock is still exact.
