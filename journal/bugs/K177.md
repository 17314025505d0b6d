# K177: An empty meta node joins the first cluster that answers

Status: fixed

- **Found by:** review of the fix of K130
- **Symptom:** Without certificates, a meta node with an empty disk first reached another cluster's node at one of five meta addresses. It took that cluster's ID, and exited with "belongs to cluster" once it reached its own group.
- **Cause:** Only stores and gateways compare the answers of their `--join` addresses. A meta node takes the cluster ID of the first response. So does `tessel node abandon`, which the test does not cover.
- **Fix:** A meta node without a cluster ID asks each address through a separate client. It takes the ID of a group that has it as a member, or whose leader has its address in `--join`. Only such a leader would add it. `tessel node abandon` compares the answers as a store does.
- **Rejected:** Half of the addresses, as for stores. A group that grows from one node to three has only one with an ID.
- **Cost:** A new meta node appears in `tessel.nodes` only once the leader has the new list. `tessel node abandon` fails after 15 s if fewer than half of its addresses answer.
- **Test:** `TestEmptyMetaNodeJoinsClusterOfMostMetaNodes` and `TestAbandonAsksClusterOfMostMetaNodes` in `internal/testcluster`
