# K1008: After its gateway's lease has lapsed, a transaction misses rows

Status: fixed

- **Found by:** independent testing of 0.4.0, with a gateway that was paused beyond its lease and the retention.
- **Symptom:** At `REPEATABLE READ`, an `UPDATE` or `DELETE` by key found no row of its snapshot, and the transaction committed. At `READ COMMITTED`, a transaction counted only the buffered part of its own import.
- **Cause:** Only `Store.Read` checked that a region still has the history of a timestamp. A lock request took a collected deletion for a key without changes. A read noticed the rollback of its own staging only until garbage collection forgot the entry.
- **Fix:** `internal/store/history.go` has the checks, for reads, change readers, searches for writes, lock requests and their verification. A lock request names its snapshot, and fails with 72000 if the region lacks the history since then or since an earlier read of the row. That includes the fences of a repair and of an accepted data loss. A request whose first staging is at or below the safe point fails with 40001.
- **Rejected:** Failing every transaction whose hold is below the safe point of a heartbeat. The stores must check anyway, since a statement can precede that heartbeat, and it would add a mutex to each statement.
- **Wrong guess:** The verification of a lost `FOR SHARE` lock was thought to miss a collected update. It failed with 40001 already, because it found no version at the time of its read. It now gets 72000.
- **Cost:** One timestamp in each lock request.
- **Test:** `TestWriteAfterALapsedHoldFails`, `TestReadOfCollectedOwnStagingFails` and `TestSharerWithALapsedHoldDoesNotCommitOverAnUpdate` in `internal/integration/isolation`
