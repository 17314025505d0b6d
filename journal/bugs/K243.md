# K243: A few valid inputs are refused

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** The time `2024.002T24:00Europe/Paris` and the interval `1-1.` fail with 22007, although PostgreSQL and 0.1.0 read them. `substring(x SIMILAR $1 ESCAPE $2)` fails with 22P02.
- **Cause:** These remain of [K193](K193.md) and [K195](K195.md).
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestIrregularValidInputsAreAccepted` in `internal/gateway`, an expected failure
