# K1347: `TRUNCATE` and `REFRESH PUBLICATION` copy nothing if an insert comes between them

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** On a running subscription, the documented way to copy a table again left only the rows since the `TRUNCATE`, in the state `streaming`.
- **Cause:** `REFRESH` asked whether the table has a row, and the subscription went on after the truncation.
- **Fix:** A relation records whether a client has made its last `TRUNCATE`, and the state has the count of truncations at the copy. The subscription stops before it applies another change, also if the table was dropped and created again. `REFRESH` then copies the empty table and resumes. If a batch in flight has still written it, `REFRESH` fails with the remedy.
- **Rejected:** Letting `REFRESH` truncate the table again: the operator may have loaded rows that exist nowhere else.
- **Cost:** A `TRUNCATE` here stops the subscription until `REFRESH`. If the publication lacks an action, it goes on, and only `REFRESH` reports it. Two optional fields.
- **Test:** `TestTruncationHereIsFollowedByACopy` in `internal/integration/subscription`.
