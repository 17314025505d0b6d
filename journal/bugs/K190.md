# K190: A stage that runs again duplicates and drops rows

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After a store's crash, a join on `min(amount) / 3`, or on `min(amount)::text` one stage later, returned some rows twice and others not at all.
- **Cause:** The fix of K104 listed the expressions that tell 1.0 from 1.00, missed division, and examined one stage at a time. It also took `any_value` for a choice among equal values.
- **Fix:** `IsRepeatable` follows every column through all stages, and counts whatever it does not know as varying. A value that may vary must not reach a join, a filter or a key.
- **Cost:** A stage that joins such a value, such as the `max` of a `numeric` without a scale, now fails with 08006 if its output is lost. A finished float or concatenating aggregate that is only passed on now recovers.
- **Test:** `TestChoiceAmongEqualValuesIsNotRepeatableAsText` in `internal/plan`
