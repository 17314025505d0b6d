# K223: A restore of thousands of objects ignores its cancellation

Status: fixed

- **Found by:** independent testing
- **Symptom:** A restore of about 22,000 roles went on for 18 s after Ctrl-C.
- **Cause:** Each change of an `Editor` copies the catalog's maps, and each check of a name scans them. Neither calls another node, so nothing looked at the context. `DROP` and `GRANT` with long lists have the same loops.
- **Fix:** The editor checks its context before each change, as do the loops over the names of a restore and of a `DROP`. With 22,000 roles on a loaded machine, a restore ended 0.04 s after its cancellation instead of 12.7 s, and `DROP ROLE` and `GRANT` within 0.02 s.
- **Cost:** One check of the context per object. The time of a complete restore is still quadratic in the number of objects.
- **Test:** `TestCanceledEditorMakesNoFurtherChange` in `internal/integration/ddl`, and `TestCanceledRestorationChecksNoFurtherName` in `internal/sql/catalog`
