# K1023: A default is not the one that the statement defines

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** (1) `SET DEFAULT`, `DROP DEFAULT` or `DROP NOT NULL` that left the parent as it was skipped its partitions. (2) A new default with the old text ignored `search_path`. (3) `ADD COLUMN n serial, ALTER n SET DEFAULT 0` filled the rows with 0.
- **Cause:** (1) Partitions received the difference between two versions of the parent. (2) An equal text counted as stored SQL. (3) The rewrite took the final default unless the column had written one out.
- **Fix:** (1) These actions, and a change of type, are applied to each partition. (2) A new default first removes the stored one, also in `PARTITION OF`. (3) A new column records its default or that of its domain, with qualified names.
- **Rejected:** Keeping the difference beside the action would overwrite the own default of a partition when a change of type edits the literals of the parent.
- **Cost:** None.
- **Test:** `TestSchemaChangesInEachLayout` and `TestDefinitionsOfOnePartition` in `internal/sql/sqltest`.
