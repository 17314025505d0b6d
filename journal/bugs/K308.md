# K308: A subquery after `set_config` uses the previous time zone

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** After `set_config('TimeZone', ...)` in the select list, `generate_series` over timestamps in a subquery used the old zone, as in 0.2.0.
- **Cause:** `mayReadSettings` considered only calls and casts with a `timestamptz`.
- **Fix:** It considers all date and time types, also in set-returning functions and windows.
- **Cost:** Such a subquery is read at the gateway.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
