# K150: Frequent meta failovers prevent all repair

Status: fixed

- **Found by:** reading the code
- **Symptom:** With a change of the meta leader every 8 s, a lost store kept its replicas past `--store-down-time`.
- **Cause:** Each term started the silence of every node anew.
- **Fix:** A node's record has the timestamp at which it ceased to be live. A leader that has itself not heard from it for 3 s adds the silence of the earlier terms.
- **Cost:** One field in the node record.
- **Test:** `TestLostStoreIsReplacedDespiteMetaFailovers` in `internal/testcluster`
