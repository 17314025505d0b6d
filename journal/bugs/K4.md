# K4: Diverged replicas answer differently, and a repair deletes the only copy

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After a region had resumed without a voter, that voter returned and answered with rows that the leader lacked. `verify --repair` deleted them.
- **Cause:** A Raft follower acknowledges its committed log without comparing it. `verify` left a differing replica in service, and the repair kept nothing.
- **Fix:** A region that skips a voter moves to a new range of terms. A replica serves no read in that range before it has applied an entry of it, and stops if the leader's log may lack its last committed entry. `verify` quarantines a replica that differs from the majority. In both cases the store saves the rows to `replaced/` before it deletes them, and `tessel_decode_row` reads that file.
- **Cost:** `verify` without `--repair` now stops a differing replica, which leaves its region two voters until the repair. The saved files are never deleted. Replicas that diverged under 0.1.0 answer until `verify` has run.
- **Test:** `TestDivergedReplicaNeverAnswers` in `internal/replication`; `TestAbandonedStoreAnswersNothingAndKeepsLostRows` and `TestRegionWithDivergentLeaderAnswersNothingUntilItsRepair` in `internal/integration/recovery`
