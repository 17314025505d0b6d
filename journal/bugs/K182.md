# K182: A filter fails on rows that its guard on another table excludes

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** `WHERE is_valid AND name::regclass::oid > 0` over a join fails with 42P01 for a row that is not valid, as in 0.1.0.
- **Cause:** The early copy of a guarded filter suppresses only errors of class 22.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestGuardOnAnotherTableCoversEveryError` in `internal/gateway`, an expected failure
