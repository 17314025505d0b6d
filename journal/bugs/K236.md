# K236: A constraint that its pipeline removes is never validated

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A pipeline asserted with a `CHECK` that a column was copied, and dropped the original. It committed although a row violated the check, and that value was lost. Never released.
- **Cause:** Since the fix of K88, only the commit validated, and it sees the final definitions and rows.
- **Fix:** The next write or DDL statement first validates the new constraints in the transaction's snapshot. If one is then removed, that counts as a read of the table (K2), so a concurrent write is not dropped unchecked.
- **Cost:** Such a pipeline reads the table once more for each constraint.
- **Later:** The fix of [K246](K246.md) replaced the single validation.
- **Test:** `TestPipelineValidatesAConstraintBeforeItsNextChange` in `internal/integration/isolation`
