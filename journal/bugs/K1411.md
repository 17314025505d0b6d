# K1411: A dump of 0.5.2 with a view of an array of a domain does not load

Status: fixed

- **Found by:** independent testing of the fix of [K1380](K1380.md), which caused it. No release had this bug.
- **Symptom:** For a view that groups by a primary key and has `array_agg` of a domain over `char(3)`, the dump's `CREATE OR REPLACE VIEW` failed with 42P16. Without `ON_ERROR_STOP`, the view kept its preliminary query, one row of NULLs.
- **Cause:** That dump declares the column with the base type. The query's declared type now has the domain, so the two differed.
- **Fix:** The column of a view may change from a base type to a domain over it, whatever their modifiers. It already could if the computed types were equal.
- **Test:** `TestViewThatIsDeclaredWithBaseTypesTakesArraysOfDomains` in `internal/integration/queries`.
