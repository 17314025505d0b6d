# K623: The meta leader of a fleet is saturated after the loss of a zone

Status: fixed

- **Found by:** cutting the power of 972 of 2,916 stores, and starting them again two minutes later
- **Symptom:** Transfers went on. The meta leader's two cores were 97% busy after the loss. A scan of the exact check failed with 58000 on a live store, and dropping a replication slot timed out for minutes. After the stores' return, a read of `tessel.nodes` found no reachable meta leader, and the exact check did not finish in three minutes.
- **Cause:** From the code and a model of the fleet; the run had no profile. Meta rebuilt all 150,000 regions in the other two zones, and sent each new leader to 24 gateways twice, uncompressed. Each returning store asked for its 154 ranges five times a second, and the probes of stores that could not join kept the group from electing a leader.
- **Fix:** A lost zone keeps its replicas for 15 minutes, leaders return 16 at a time, the lists are compressed, and starting stores ask less often. [The load of the meta leader](../meta-leader-load.md) has the figures, which are from the model.
- **Check:** On 471 machines at 200,000 transfers/s, the leader was 55% busy through the loss of a zone and its return, and all its stores were live 13 s after their start. 972 machines were not run again.
- **Cost:** The regions of a lost zone have two replicas for up to 15 minutes, unless its stores are decommissioned.
- **Test:** `TestLossAndReturnOfAZoneCauseBoundedWork` in `internal/meta`, and `TestFleetWaitsForALostZoneAndRestoresItsLeaders` in `internal/testcluster`.
