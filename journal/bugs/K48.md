# K48: Nodes accept the messages of another cluster

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** Without certificates, another cluster's meta node emptied a live table, and its store answered reads. One meta node on a foreign directory made all correct nodes exit.
- **Cause:** Only heartbeats carried the cluster's ID, and only Raft messages the receiver's node ID. Clients followed any meta node with a higher term, and exited at its first verdict.
- **Fix:** Each frame names its sender's cluster, and calls to a store name its node. Both ends check each frame; a check in the handshake would miss a meta node that creates its cluster while a call waits on it. A node loads its cluster's ID before it dials, and a new one takes that of the first response. A node exits when a majority of `--join` belongs to one other cluster. A store that is already running, and any running node of a lone meta node, waits instead.
- **Cost:** Wire version 2, so the upgrade stops all nodes. 16 more bytes in each frame; the effect on speed was not measured. A lone meta node cannot tell that its directory is wrong, and only logs the refusals.
- **Test:** `TestNodeWithForeignDirectoryExitsAndOthersContinue`, `TestForeignMetaNodeThatStartsFirstExits`, `TestNodesOutlastOnlyMetaNodeOnEmptyDirectory` and `TestStoreIgnoresGarbageCollectionOfAnotherCluster` in `internal/testcluster`; `TestMessagesForAnotherNodeOrClusterAreRefused` in `internal/transport`
