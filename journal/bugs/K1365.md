# K1365: One node whose mount is lost, read-only or hangs ends the continuous backup

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs for a store that has lost its mount. The other faults were left open by [K1166](K1166.md).
- **Symptom:** The log stopped until the backup had failed, and `backup create` failed too.
- **Cause:** A store's I/O error was final. A system call on a mount that hangs blocked its caller, whose heartbeats and pings went on. A gateway tested only whether it could read.
- **Fix:** What a store cannot write goes to the other replicas. Each call on a directory runs on a goroutine, so a statement or a worker can be canceled. On a node that another can replace, a call that takes 1 s starts a `stat` of the directory, and fails if that takes 3 s. Further calls then fail at once until the `stat` returns, which bounds the blocked threads. If no replica is left, the last one waits, so a pause of the file server still fails no backup. After an error a gateway also tests a write.
- **Rejected:** A timeout on each write: many stores that share one slow file server would all exceed it. Returning the spans to the router as rejected: a full location would then be reported late, as an unavailable region.
- **Cost:** A store with such a fault is tried again after 30 s plus 20 times the duration of its attempt. One that reaches no bucket then delays a piece by the timeouts of that client, which was not measured. An NFS client that answers `stat` from its cache delays the detection of a hang until that expires; no real NFS mount was tested.
- **Test:** `mount_test.go` in `internal/integration/backup`.
