# K172: One-row cursors take the reserve for small statements

Status: fixed

- **Found by:** independent testing of queries, before the fix of K19 was released
- **Symptom:** After about 700 suspended look-ups, a gateway refused look-ups and logins with 53200.
- **Cause:** Each portal with a row limit was charged 512 KiB, in an account of its own that counted as small.
- **Fix:** A cursor costs its session's account 64 KiB. The rest is charged only for a batch above 16 rows, or a plan that can hide large batches, and goes to one account of the gateway, which cannot take the reserve.
- **Cost:** Such a cursor can get 53200 while large statements fill the pool. A one-row join still counts as large. The 64 KiB are an estimate, not a measurement.
- **Test:** `TestCursorsLeaveTheReserveForSmallStatements` in `internal/integration/memory`
