# K263: The growth of the meta group blocks restarted gateways

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A gateway that was restarted with three meta addresses, of which two had no node yet, never became ready. The manual prescribes that order.
- **Cause:** Since [K130](K130.md), half of the addresses must name the cluster.
- **Fix:** The leader of a group that has all those addresses also counts for the ones that fail.
- **Cost:** A new field in a meta node's status. The addresses must be spelled as in the leader's `--join`.
- **Test:** `TestGatewayRestartsBeforeNewMetaNodesRun` in `internal/testcluster`
