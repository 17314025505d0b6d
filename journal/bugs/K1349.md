# K1349: The feed's deletes lack the default of a new column

Status: fixed

- **Found by:** independent testing of 0.5.1 with random migrations and PostgreSQL as the subscriber.
- **Symptom:** On a partitioned table without a key, one transaction had `ADD fee int DEFAULT 7`, a delete, and a rewrite. The subscriber, which had the column, matched no row.
- **Cause:** The earlier rows got the missing value of the last definition, which a rewrite clears. If the rewrite added the primary key, they were sent under the definition from before the commit.
- **Fix:** They get the missing value of the first definition with that column. A commit that gives a table its first key sends whole previous rows under the last definition.
- **Cost:** Larger messages for such a commit.
- **Test:** `TestCommitFollowsItsChangesOfDefinitions` in `internal/integration/changefeed`.
