# K1350: The feed sends a write under the former name of a root

Status: fixed

- **Found by:** independent testing of 0.5.1 with random migrations and PostgreSQL as the subscriber.
- **Symptom:** One transaction renamed a partitioned table, wrote it, and converted its key. The subscriber failed with "target relation does not exist".
- **Cause:** Changes before a conversion keep the earlier definition if that was unchanged until then. Only the partition's name was compared.
- **Fix:** If the commit renames the root, they are sent under the last definition.
- **Cost:** None.
- **Test:** `TestCommitFollowsItsChangesOfDefinitions` in `internal/integration/changefeed`.
