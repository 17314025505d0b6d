# K27: Meta loses its leader with thousands of stores, and a presplit stalls

Status: open

- **Found by:** a run on 980 machines
- **Symptom:** With 2,943 stores the meta group elected 17 leaders in 6 minutes. A presplit made no progress for 24 s beside a store that reached meta but not its peers.
- **Cause:** That of the elections is unknown. The presplit retried each move to the unreachable store for 10 s, twice.
- **Fix:** Only of the stall: a move for a presplit or for balance ends once the region's leader suspects its target. In the simulated test, the presplit takes about 4 s instead of 24 s.
- **Failed attempts:** One run with 90 store processes on 4 cores, three meta nodes on one core, no TLS and a presplit into 10,000 regions had no change of leader.
- **Cost:** A false suspicion ends such a move, which the balancer repeats after 2 s.
- **Test:** `TestBulkSplitDoesNotWaitForStoreWithBrokenLinks` in `internal/testcluster`. The elections have none, since they have not been reproduced.
