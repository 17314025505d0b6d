# K1130: A second replacement of a table's file hides an omitted one

Status: open

- **Found by:** reasoning about the fix of [K1028](K1028.md). 0.4.0 missed all such changes.
- **Symptom:** While the subscription is behind, the publisher truncates a partition that is published through its root, or makes a table unlogged for a time. It then runs `VACUUM FULL`, or `ANALYZE` of the empty table, or `ANALYZE` and a schema change. The subscription goes on with the old rows. A streamed `TRUNCATE` before an unlogged period hides it too.
- **Cause:** pgoutput sends nothing, and `pg_class` shows only the last file. `reltuples` and the rows' transaction IDs then look like those of a `VACUUM FULL`.
- **Fix:** None yet. Stopping at every new file of such a table is exact, but would need a new copy after each `VACUUM FULL` or `pg_repack`. A proof needs a comparison of the rows at an exported snapshot, or an event trigger on the publisher. Neither was built.
- **Test:** `TestTruncatedPartitionThatIsThenAnalyzedStops` in `internal/integration/subscription`, an expected failure.
