# K1346: The feed ends after a widening, a write and a conversion of the key

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** One transaction widened a column or appended a label, wrote a value that needs that, and converted the key. Each start of the stream failed with 55000.
- **Cause:** Changes before a conversion are sent under the definition from before the commit, whose types lacked the value.
- **Fix:** They keep those names and filters, and get the types under which they were written.
- **Cost:** None.
- **Test:** `TestCommitFollowsItsChangesOfDefinitions` in `internal/integration/changefeed`.
