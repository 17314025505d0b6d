# K182: A filter fails on rows that its guard on another table excludes

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `WHERE is_valid AND name::regclass::oid > 0` over a join fails with 42P01 for a row that is not valid, as in 0.1.0.
- **Cause:** The early copy of a guarded filter suppressed only errors of class 22.
- **Fix:** It suppresses every class that operands can cause: 0A, 21, 22, 3F, 42 and 54. The guarded copy raises them again.
- **Cost:** None.
- **Test:** `TestGuardOnAnotherTableCoversEveryError` in `internal/integration/isolation`
