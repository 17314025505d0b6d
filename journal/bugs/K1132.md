# K1132: A subscription rounds updates to the former type of a column

Status: fixed

- **Found by:** one of the repetitions of `TestMaintenanceAndEqualMigrationsDoNotStop`.
- **Symptom:** After `real` had become `float8` on both sides of a running subscription, updates arrived rounded, without an error. After `int` to `bigint`, a large value stopped it.
- **Cause:** Its sessions keep their prepared statements, and those keep the parameter types of their first plan.
- **Fix:** The text of each statement has the table's ID and version.
- **Test:** `TestUpdateFollowsANewTypeOfItsColumn` in `internal/integration/subscription`.
