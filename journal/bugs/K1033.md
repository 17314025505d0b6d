# K1033: A renamed or new publication skips the pending commits

Status: fixed

- **Found by:** independent testing, with PostgreSQL 15 as the subscriber
- **Symptom:** A subscriber that was behind got the new name of its publication, or a second publication of the same table. Its slot advanced past 100 rows without them, and without an error.
- **Cause:** The stream checked its names in the present catalog, and ignored a name that an earlier catalog lacked.
- **Fix:** Such a name stands for the publication that has it now: as it was then if it has been renamed, and otherwise with its present definition.
- **Rejected:** PostgreSQL 15's error at the first such change. Its only remedy is a new copy, although the rows can be had.
- **Cost:** A slot that is older than its publication now also gets the commits between the two.
- **Test:** `TestStreamHasNoGapBeforeTheNameOfItsPublication` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`.
