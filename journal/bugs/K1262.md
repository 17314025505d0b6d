# K1262: A store panics when it ingests two files with versions of one row

Status: fixed

- **Found by:** independent testing of the fix of [K1171](K1171.md). It was in no release.
- **Cause:** The ranges of such files overlap, and the ingestion took them for sorted and disjoint.
- **Fix:** The ranges are sorted and joined first.
- **Test:** `TestFilesWithVersionsOfOneRowAreIngestedInAnyOrder` in `internal/storage`.
