# K237: A sequence over the whole bigint range repeats its last value

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** After a `setval` just below its maximum, each `nextval` returned the maximum. Never released.
- **Cause:** The shared counter (K62) had to advance by 2^64, which overflowed to 0.
- **Fix:** A `setval` of over 2^63 steps starts a new counter.
- **Cost:** None.
- **Test:** `TestSetvalAtTheEndOfTheFullRangeRepeatsNoValue` in `internal/integration/isolation`
