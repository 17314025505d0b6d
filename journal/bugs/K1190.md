# K1190: `TRUNCATE` and `REFRESH PUBLICATION` leave a table empty that was never copied

Status: fixed

- **Found by:** independent testing of the fix of [K1028](K1028.md), as a variant of [K1139](K1139.md).
- **Symptom:** On a running subscription with `copy_data = false`, the documented way to copy a table again succeeded and copied nothing. The hint also omitted that `TRUNCATE` must name the referencing tables.
- **Cause:** `REFRESH` could not tell a truncated table from one that was left empty on purpose.
- **Fix:** `copy_data = false` records the ID of the table's storage, and the table is exempt only until that is replaced. Copying every empty table was rejected, because a routine `REFRESH` would then load a history that the operator has declined.
- **Cost:** One ID in the table's state.
- **Second fix:** A table that an earlier release has accepted lacks that ID, and was not copied. It now is if it has been truncated and its storage is newer than the subscription, whose ID comes from the same counter. A table that was truncated and only then accepted by an earlier release's `REFRESH` is copied too, if it is still empty.
- **Test:** `TestRefreshCopiesATruncatedTableInAnyState` and `TestRefreshCopiesATruncatedTableOfAnEarlierRelease` in `internal/integration/subscription`.
