# K1343: A subscription misses converted values

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** With a pending insert, the same `ALTER ... TYPE numeric USING amount * 100` on both sides left that row unconverted. A widening hid an earlier conversion. A publication without truncations hid a conversion and an unlogged period. A label that was added, used and renamed between two checks kept its first name in a `text` column.
- **Cause:** A new type counted as the explanation of a new file, and without truncations no file was examined at all.
- **Fix:** No rewrite counts as explained: the rows are compared. Without truncations, a new file is accepted only if the columns are unchanged, and it is empty or has been neither analyzed nor filled by its own transaction. The rows are also compared after a new label if a column here can store one that the publisher lacks, and after a change of type into a `text` column here.
- **Cost:** Each `ALTER ... TYPE` with a rewrite reads the table on both sides, and it is unreadable meanwhile. Without truncations, a `TRUNCATE` of a table that no publication names can stop a subscription that is behind; `copy_data = false` resumes it.
- **Limit:** A publication that lacks inserts, updates or deletes as well as truncations has tables that are meant to differ, so an unlogged period of one was not looked for. [K1393](K1393.md) has the present rule.
- **Test:** `TestConversionStopsIfRowsDiffer` and `TestPublicationWithoutTruncationsHidesNoRewrite` in `internal/integration/subscription`.
