# K64: A literal in a view or check is stored as the previous day

Status: fixed

- **Found by:** independent testing of schema changes
- **Symptom:** In Asia/Tokyo, `'2026-01-01' BETWEEN first_day AND expires` was stored as `'2025-12-31 15:00:00+00'`, which as a date is another day. A literal in the `FILTER` or `ORDER BY` of `json_agg` was not evaluated at all, and followed each reader's time zone.
- **Cause:** `BETWEEN` and `IN` cast one literal once for each bound, and the value of one cast replaced its text. `json_agg` bound a copy of its clauses.
- **Fix:** The new text must give every cast of the literal its value, in every session: UTC or the local time with its offset. If neither does, as beside a `text` column, the definition is refused with 0A000.
- **Cost:** none known
- **Test:** `TestStoredLiteralWithSeveralTypes` in `internal/sql/sqltest`
