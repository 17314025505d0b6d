# K116: A rotation of the password locks out the commands of a local cluster

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After the documented rotation, `cluster start` retried a refused password for 3 minutes and stopped the nodes that it had started. After `cluster restart`, the URLs in `cluster.json` had the old passwords.
- **Cause:** A node reads its passwords at its start, but `cluster start` rewrote the URLs of all nodes, and `cluster restart` those of none.
- **Fix:** Both commands set the URLs of exactly the nodes that they start. A refused password ends the start at once, with the remedy.
- **Cost:** None.
- **Test:** `TestLocalClusterFollowsRotationOfPassword` in `cmd/tessel`
