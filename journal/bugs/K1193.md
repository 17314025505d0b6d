# K1193: A subscription misses a renamed label of an enum

Status: fixed

- **Found by:** independent testing of the fix of [K1028](K1028.md).
- **Symptom:** After `ALTER TYPE ... RENAME VALUE` on the publisher alone, the rows here kept the previous label in the state `streaming`. The same statement here repairs an enum column. A `text` column needs an `UPDATE` or a new copy.
- **Cause:** Neither the digest of the publisher's catalog nor a table's state had `pg_enum`.
- **Fix:** The state records each label by its OID. When one changes, the rows are compared as in [K1130](K1130.md), so the same statement here avoids the stop. One hash of all labels was rejected, because `ADD VALUE` would then read whole tables.
- **Cost:** The digest reads `pg_enum`, which was not timed. A renamed label reads the tables that use its type on both sides.
- **Test:** `TestRenamedEnumLabelStops` in `internal/integration/subscription`.
