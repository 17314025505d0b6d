# K79: Two gateways with one address evict each other

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** With one advertised address and the default name, open transactions failed with 72000, and `tessel.nodes` and `pg_stat_activity` showed one gateway at a time.
- **Cause:** Each heartbeat took the other gateway for its sender's predecessor, and deleted its record with its hold on the safe point.
- **Fix:** A predecessor must also have the same host name and listen address. Cloned machines share even those, so only a gateway's first heartbeat replaces another, which keeps its hold until its lease ends and is listed again after its next heartbeat.
- **Cost:** After a gateway's restart, its predecessor's oldest transaction holds back garbage collection for up to 30 s, as that of any silent gateway does.
- **Test:** `TestGatewaysWithOneAddressKeepTheirSnapshots` in `internal/testcluster`; `TestGatewaysOnClonedMachinesKeepTheirHolds` in `internal/meta`
