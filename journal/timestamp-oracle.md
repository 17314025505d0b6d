# The timestamp oracle and finding the meta leader

## Problem

Every fresh read needs one timestamp and every commit two, so the oracle's latency is in all of them, and its failover is an outage of
the whole cluster. A paused leader must issue nothing (H01), and no rule may depend on clocks. Figures are from a shared 32-core
machine at a load average of about 40.

## Who confirms the term

| Design | Messages | Round trips | One caller, timestamps/s (3 alternating runs) | Meta CPU per request |
| --- | --- | --- | --- | --- |
| The leader asks its followers | 6 | 2 | 2,211; 2,399; 2,241 | 730; 609; 690 µs |
| The client asks the leader and one follower at once | 4 | 1 | 3,253; 3,594; 3,217 | 301; 284; 318 µs |

The second is as safe: if a majority has voted in no later term at some time after the request began, no successor had issued
anything when it began. It gains nothing at saturation, where the leader shares one round among all clients (100 clients with 200
callers each: 1.77 against 1.60 million timestamps/s, one run, probably limited by the single client process). The first design remains as
the fallback, for a second after any failure, and during membership changes.

Wrong guess: that the remaining 300 µs were Go's spinning threads. With `GOMAXPROCS=1` on the meta nodes it was still 260 µs. It is
probably what two loopback round trips between otherwise sleeping processes cost on this virtual machine.

## Requests in flight

A caller may only join a request that has not been sent (H03). With one in flight, it waits for 1.5 round trips on average.
Mean wait on virtual time, with a round trip of 2 ms and Poisson arrivals:

| Callers/s | One in flight | Up to four, at least 500 µs apart |
| --- | --- | --- |
| 200 | 2.38 ms, 186 requests/s | 2.13 ms, 195 requests/s |
| 2,000 | 3.01 ms, 498 requests/s | 2.29 ms, 1,212 requests/s |
| 20,000 | 3.01 ms, 500 requests/s | 2.28 ms, 1,836 requests/s |

We took the shorter wait. Up to 2,000 requests a second from each of 100 gateways would only queue at the leader, so the spacing
grows by 100 µs for each gateway beyond five (reasoned, not measured). It needs no timer: it is checked when a caller arrives and when a request ends.

## The reservation

A new leader starts at the replicated limit, so a window of several seconds would make oracle time jump at each failover and expire
live locks. The window is 750 ms, about one failover, and is renewed every 250 ms in the background. If a renewal is late, the oracle
stops following the clock and counts on inside the reservation, so no request waits for a disk. If the wall clock is set back, oracle
time goes on at 7/8 of the monotonic rate; frozen, it would let no lock expire.

## Finding the leader

Probing after a timeout adds that timeout to the election's, and 3,000 stores would probe at once. Instead every client keeps one call
open to each meta node, which answers when it leads in a later term. The client then cancels its calls to the old leader. Commits
resumed 0.52 to 0.72 s after a kill or a pause. The price is the transport's pings on those connections, about 4 a second for each node.

The chaos test found what this missed: a node cut off from only the leader stalled for the whole partition, since nobody holds an
election. Followers now relay. A first version stopped loops with the last term that the relay had led, which a restart forgets; it now
uses the relay's Raft term.

## The limit was in the client

The oracle stood at 1.6 to 1.9 million timestamps a second, and the guess was the leader. But each caller waited in a `select` on three
channels, one of them the client's own context, whose lock all callers of a gateway took twice per timestamp. `Close` now fails the pending
batch instead. `BenchmarkOracle`, 100 gateways, two alternating runs at high priority on a busy machine, in millions a second:

| Callers per gateway | Three channels | Two |
| --- | --- | --- |
| 200 | 2.21, 2.37 | 4.25, 4.51 |
| 50 | 1.28, 1.27 | 1.26, 1.39 |

With 50 callers the round trip is the limit: 5,000 callers, each waiting about 4 ms. With all nodes and callers on one core, the change gave
378,000 against 394,000. Fitting both caller counts there gives 130 µs for a request and 1.9 µs for a caller's wake-up.
