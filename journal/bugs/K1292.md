# K1292: A store without its gateways waits for an unreachable meta node

Status: fixed

- **Found by:** a traced variant of `TestFailover` that cuts a store off from both gateways, in 1 of 34 seeds (1.745 s).
- **Symptom:** In a cluster with owners, a store that had lost its owner, its standby and one meta node got no timestamp for 1.35 s. Its new leaderships accepted no write meanwhile. Seed 130356 of [K34](K34.md) had the same kind of partition.
- **Cause:** After 0.25 s of a slow call and 0.6 s of probes of the gateways, the store gave its preferred meta node the whole timeout of 0.5 s, although another had answered.
- **Fix:** It takes the first meta node that answers. The preferred one keeps its head start of 0.1 s. The test takes 0.85 to 0.95 s instead of 1.35 s.
- **Not built:** Probing the meta nodes together with the gateways would save 0.1 s more, but a slow store would then dial all of them.
- **Test:** `TestStoreWithoutItsGatewaysPassesAnUnreachableMetaNode` in `internal/integration/recovery`.
