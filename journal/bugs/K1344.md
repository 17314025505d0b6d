# K1344: The feed's deletes have NULL for a renamed label

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** One transaction renamed a label, and rewrote the table or truncated a partition. If the enum identifies rows, the subscriber doubled them, kept truncated ones, or failed for good.
- **Cause:** Earlier rows were converted to the last type by the text of their labels, and a text that no longer existed became NULL.
- **Fix:** The record of a rewrite has the index at which it inserts a label. The feed follows each label's index through the commit, and sends its last name.
- **Rejected:** Deriving the insertion from the two lists: `(a, b)` to `(x, n, b)` may have renamed `a` to either.
- **Cost:** One optional field in that record. A commit of an earlier release lacks it, and is followed only up to its first rewrite.
- **Test:** `TestCommitFollowsItsChangesOfDefinitions` in `internal/integration/changefeed`.
