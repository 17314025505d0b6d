# The transport between nodes

## Problem

Messages, not bytes, limit a cluster of small requests. Earlier microbenchmarks put unary gRPC at 44 to 51 µs of CPU per request
under load, gRPC streams at 8 to 14 µs, and plain TCP frames with coalesced writes at 3 to 7 µs, but without cancellation, flow
control or failure detection.

## Decision

TCP frames with vtprotobuf, plus only what Tessel needs:

- Cancellation is a frame. Deadlines are not sent: the caller's timeout sends that frame, and a closed connection cancels all its calls.
- No flow control. Large results are paged by unary calls, and send queues are bounded at 64 MiB.
- Four connections per node pair (control, Raft, default, bulk) in place of priorities within one.
- A connection that is in use and silent for about 9 s fails (at first 3.5 s, which had all clients redial an overloaded store). Without that, TCP's retransmission backoff keeps it useless for
  about as long after a partition as the partition lasted.
- Handlers run on reused goroutines, whose stacks have already grown.

`BenchmarkCall` (85-byte echo, 128 callers, client and server together on 2 cores of a busy shared machine, one run) took 12.5 µs
and 11 allocations a call. That is above the bare prototype; the difference has not been profiled.
