# K1491: A cluster and its copy write two histories into one continuous backup

Status: fixed

- **Found by:** independent testing of 0.5.2.
- **Symptom:** A stopped cluster's disks were copied, and both started together. Both stayed `running`, and restores had the rows of either, with exit code 0. So did a `start` of a failed copy beside its running original.
- **Cause:** Both have one owner ID and equal records, and the check of [K1368](K1368.md) sees only a history that is already later.
- **Fix:** Each worker stores a claim with its epoch and a random part, and then lists the claims. It fails the backup if another has the same epoch or a later one, and otherwise removes the earlier ones. It checks its own before each piece.
  `start` continues after the location's last epoch, and is refused if another cluster has extended the log within the last 10 s.
- **Rejected:** Repeating the check of K1368 before each piece. The head's recorded end lags by a piece, so two writers at the same pace never see a later one. A token in the head would show the other writer only after both had written a piece.
- **Limits:** Nothing tells a copy from its original, so the copy can be the one that continues. A worker whose claim is removed can finish one piece. In a bucket that forbids deletions, it is not removed; equal epochs still exclude each other there.
- **Cost:** One more request for each piece, an empty file that older releases ignore, and a write and a listing at each change of the gateway.
- **Test:** `TestClusterAndItsCopyDoNotBothExtendTheLog` and `TestOldCopyOfTheClusterDoesNotExtendTheLog` in `internal/integration/backup`.
