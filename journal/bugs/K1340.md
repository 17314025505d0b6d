# K1340: A subscription confuses two columns that have had one name

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** After `RENAME status TO old_status; ADD status`, or `DROP fee; ADD fee`, on both sides, a pending insert put its value into the new column. The state was `streaming`.
- **Cause:** A Relation message has only names. The order that [K1311](K1311.md) checks shows the mistake only if another column lies between the two.
- **Fix:** The state has each name's column number. Once a name has another number there, or a number another column here, the rows are compared as in [K1130](K1130.md).
- **Rejected:** Applying pending changes under the former names: the catalog has no LSN from which the new ones hold.
- **Cost:** Such a migration reads the table on both sides, and it is unreadable meanwhile.
- **Test:** `TestReusedColumnNameStopsIfRowsDiffer` in `internal/integration/subscription`.
