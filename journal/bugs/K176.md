# K176: An empty node with a stopped store's address and name declares its disk lost

Status: fixed

- **Found by:** review of the fix of K118
- **Symptom:** One store returned on an old disk, one lagged, and an empty node started with the address and name of the third. The regions resumed without acknowledged rows. When the third store's disk returned, its replicas saved their rows in `replaced/` and were replaced.
- **Cause:** An empty store with the same address and name cannot be told from the replacement of a lost disk, so the regions stop waiting for that disk.
- **Fix:** The other nodes now show that the first disk is old. Each Raft message carries the count of its sender's syncs. A store passes on its peers' counts to meta in each heartbeat, and to the gateway in the response to each write. Before a store without a proof skips a replaced voter, it asks meta and all gateways. If one knows a later sync than its disk has, it waits for the voter's real disk or for `tessel node abandon`. A current disk has every sync that anyone has heard of, so it never waits.
- **Second fix:** A review of the argument below found a case outside it. If the copies of the store and of meta are from the end of a run, as after a clean stop, the lost writes belong to a later run. A running gateway knew them, but only marks of the same run were compared. A mark that the store's current run has yet to reach now shows the disk old too.
- **Rejected:** Never skipping a replaced voter: a power loss with one lost disk would need an operator. Comparing the times of the stores' last heartbeats: a store that merely failed first would look old. Counts in the gateways' heartbeats: each would list all stores.
- **Cost:** 9 bytes in each Raft batch, and about 20 for each peer in a heartbeat and in the response to a write; the effect on throughput was not measured. Skipping a replaced voter waits for a silent gateway (K239). An old disk beside a disk that is really lost now needs the operator in more cases. New fields in the host's and meta's records. A store that has resumed on such a copy can count as old at a later power loss too, while a gateway or a peer remembers the lost run.
- **Impossible:** Let A and B acknowledge a write, and let B and the gateway lose power before B's next heartbeat. A returns on a copy from just before the write, and B empty. Every disk and every memory then equals that of a run in which the power failed at the time of the copy, and B's disk was destroyed. That run must resume without an operator, so this one does. The same holds if meta is old too and the gateway has lost power. Only a third synced copy of each write, or an operator after each such power loss, would exclude it.
- **Not covered:** The argument excludes neither of these. The lost run has the number of the current one, so it goes unnoticed if it made fewer syncs than the current one has at the check. And the third voter's marks count only once they have reached meta.
- **Final fix:** No replica skips a voter, so the case that "must resume" now waits for an operator; see [the rule](../abandonment.md). All of the above is deleted.
- **Test:** `TestEmptyNodeLosesNoRowsAfterLossOfGateway`, `TestEmptyNodeLosesNoRowsOfLaterRunBesideOldMetaDisk`, `TestEmptyNodeWithNameOfStoppedStoreLosesNoRows` and `TestPowerLossOfStoresBesideEmptyDiskWaitsForOperator` in `internal/integration/recovery`
