# K1391: `copy_data = false` lets a pending change in unconverted

Status: fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end. The fix of [K1355](K1355.md) caused it.
- **Symptom:** After `TYPE bigint USING amount * 100` on both sides and `REFRESH PUBLICATION WITH (copy_data = false)`, a pending row had 5 in place of 500.
- **Cause:** The change was widened on the assumption that a comparison follows, and the acceptance canceled that.
- **Fix:** A column here records its last `USING` (`Column.ConversionVersion`). A change with an earlier type is not applied to a converted column, also if that type fits, as with `numeric` without a limit.
- **Rejected:** Undoing K1355, which would stop each widening with a pending change ([K1394](K1394.md)).
- **Limit:** The acceptance still covers a conversion that keeps the type, one by `UPDATE`, and that of an archive to a type that fits the pending change.
- **Test:** `TestPendingChangeIsWidenedButNotConverted` and `TestGeneratedMigrations` in `internal/integration/subscription`.
