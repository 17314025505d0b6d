# K130: A new node joins a foreign cluster

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** Without certificates, and with another cluster's node at one of three meta addresses, a starting gateway or a new store joined that cluster. The gateway acknowledged inserts there.
- **Cause:** A node without a cluster ID took that of the first response.
- **Fix:** A store or gateway first asks each address through a separate client, and waits until half of them name one cluster.
- **Cost:** Such a node waits while it reaches fewer than half of its `--join` addresses. Not covered: a meta node with an empty disk, and `tessel node abandon`, still take the first ID that they hear (K177).
- **Test:** `TestNewNodesJoinClusterOfMostMetaNodes` in `internal/testcluster`
