# K240: A restart through a symbolic link counts as a power loss

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** With one store down, `tessel cluster restart` of another through a second path made their regions wait.
- **Cause:** The fix of K201 derived the cluster's directory in `/dev/shm` from its path.
- **Fix:** The name is random, and is stored in `cluster.json`.
- **Cost:** One more field there. A cluster that 0.1.0 created has none, so its files stay until the next boot.
- **Test:** `TestStartThroughSymbolicLinkKeepsProofOfDisk` in `cmd/tessel`
