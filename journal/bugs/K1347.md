# K1347: `TRUNCATE` and `REFRESH PUBLICATION` copy nothing if an insert comes between them

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** On a running subscription, the documented way to copy a table again left only the rows since the `TRUNCATE`, in the state `streaming`.
- **Cause:** `REFRESH` asked whether the table has a row, and the subscription went on after the truncation.
- **Fix:** A relation records whether a client has made its last `TRUNCATE`, and the state has the count of truncations at the copy. The subscription stops before it applies another change, also if the table was dropped and created again. `REFRESH` then copies the empty table and resumes. Each batch checks that in the catalog of its own write. The first version checked when it collected the changes, and a batch that had waited for the `TRUNCATE` then made `REFRESH` fail in 14 of 15 rounds beside a writer.
- **Rejected:** Letting `REFRESH` truncate the table again: the operator may have loaded rows that exist nowhere else.
- **Cost:** A `TRUNCATE` here stops the subscription until `REFRESH`. If the publication lacks an action, it goes on, and only `REFRESH` reports it. Two optional fields.
- **Test:** `TestTruncationHereIsFollowedByACopy` and `TestBatchThatHasWaitedForATruncationCommitsNoRow` in `internal/integration/subscription`.
