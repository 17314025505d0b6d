# K177: An empty meta node joins the first cluster that answers

Status: open

- **Found by:** review of the fix of K130
- **Symptom:** Without certificates, a meta node with an empty disk first reached another cluster's node at one of five meta addresses. It took that cluster's ID, and exited with "belongs to cluster" once it reached its own group.
- **Cause:** Only stores and gateways compare the answers of their `--join` addresses. A meta node takes the cluster ID of the first response. So does `tessel node abandon`, which the test does not cover.
- **Fix:** None yet. Use certificates.
- **Cost:** None.
- **Test:** `TestEmptyMetaNodeJoinsClusterOfMostMetaNodes` in `internal/testcluster`, marked
