# K27: Meta loses its leader with thousands of stores, and a presplit stalls

Status: fixed

- **Found by:** a run on 980 machines
- **Symptom:** With 2,943 stores the meta group elected 17 leaders in 6 minutes. A presplit made no progress for 24 s beside a store that reached meta but not its peers.
- **Cause:** That of the elections was not traced. A model shows one candidate: every store downloads the list of all stores, and the group's heartbeats wait behind that on the leader's link. The presplit retried each move to the unreachable store for 10 s, twice.
- **First fix:** Not of the elections. A move for a presplit or for balance ends once the region's leader suspects its target. In the simulated test, the presplit takes about 4 s instead of 24 s. The 15 s timeout of a region change ran from its first failure, so two brief interruptions counted as one outage. It now restarts after a slow attempt during which the leader answered other calls (`e92b6d1`). Independent testing of that fix found a presplit that never ended with slow stores and a failover every 5 s, because each attempt scattered its seeds again. An attempt over 15 s after the first interruption now skips the seeds that are split already.
- **Failed attempts:** One run with 90 store processes on 4 cores, three meta nodes on one core, no TLS and a presplit into 10,000 regions had no change of leader. Nor had three runs in real time, on 3 and 16 cores, in which 2,943 simulated stores joined at once over an in-memory network. In one run with 1,500 store processes on 29 saturated cores, TLS and meta on 3 others, the leader stayed too, but a presplit into 30,000 regions failed after 24 s with the original error: `meta.ChangeRegions ... context canceled`.
- **What that left:** After these fixes, one such run with 1,500 stores reproduced the elections. Meta had no leader for over 15 s, so the presplit failed with 58000 after 32 s, and it elected a leader four times in the next minute. The machine's load average reached 2,700, and all nodes shared one disk; the cause was not traced.
- **Fix:** [The control plane](../control-plane.md): stores of a large cluster reach meta through their owners, follow only the directory entries that they use, and share log entries. The model no longer shows an election.
- **Not verified:** The elections of the real runs were never traced, and neither run has been repeated on this code. Commit `4dbd9b3`, with the same design, kept its leader with 810 stores on 270 machines.
- **Cost of the first fix:** A false suspicion ends such a move, which the balancer repeats after 2 s. A new field in the request, which earlier releases ignore. The balancer has to make the moves that such an attempt skips. Other region changes repeat for as long as each new leader works on them, until they finish or are canceled.
- **Test:** `TestBulkSplitDoesNotWaitForStoreWithBrokenLinks` and `TestBulkSplitProgressesWhileMetaLeaderKeepsChanging` in `internal/testcluster`, and `TestBulkChangeFailsOnlyAfterOneLongOutage` in `internal/metaclient`. The model is `TestMetaKeepsItsLeaderWhileStoresSaturateItsLink` in `internal/meta`. `TestFleetStaysWithinItsBounds` in `internal/testcluster` bounds the load of meta.
