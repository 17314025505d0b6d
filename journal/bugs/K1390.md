# K1390: A subscription streams past a rewrite that is pending here

Status: fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end.
- **Symptom:** The publisher converted a rarely written table, or added a column and truncated a partition. Later changes of other tables were applied, and the table served its former rows until its own next change.
- **Cause:** While a column did not match, the new files were left for a later comparison, and nothing marked the table meanwhile. A comparison that was already pending omitted such a column, and could succeed.
- **Fix:** Unless each new file has kept a row, the table is unreadable (`SourceTable.IsRewritePending`), the state is `connecting`, `error` names the column, and the lag grows, so that its alert fires. The comparison waits until the column matches.
- **Rejected:** A stop. A subscription that is behind would leave the changes from before the rewrite unapplied, and they no longer fit once the column has changed here.
- **Cost:** After `ALTER ... TYPE bigint` on the publisher, the table cannot be read until the same statement has run here. The catalog does not tell a widening from a conversion.
- **Test:** `TestTableCannotBeReadWhileItsRewriteIsPendingHere`, `TestRevertedConversionLetsAnArchiveApplyItsPendingChange` and `TestGeneratedMigrations` in `internal/integration/subscription`.
