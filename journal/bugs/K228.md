# K228: A follower with a stalled disk holds each read for 125 ms

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`
- **Symptom:** With `tessel.replica_read = 'follower'`, a query of nine successive reads took 1.16 s.
- **Cause:** Until the disk counts as failed, after 2 s, each read went to that follower first. Its barrier noticed the slow disk only after its first wait.
- **Fix:** A follower rejects a read at once while its disk is slow and those of a quorum are not.
- **Cost:** Such a follower also rejects the reads of idle regions, which go to another replica.
- **Test:** `TestFollowerWithStalledDiskRejectsReadsAtOnce` in `internal/replication`
