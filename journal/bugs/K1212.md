# K1212: A join on an OR fails with 53200 instead of spilling

Status: fixed

- **Found by:** independent testing of alternative keys, before any release had them.
- **Symptom:** `NOT EXISTS` with an `OR` of equalities failed with 53200 once its table exceeded the memory limit.
- **Cause:** A block of a spilled join was sized for one hash table, and then got one more for each operand.
- **Fix:** The size of a block counts them, and a join that has no room for them runs without.
- **Test:** `TestAlternativeKeysStayWithinTheMemoryLimit` in `internal/sql/sqltest`.
