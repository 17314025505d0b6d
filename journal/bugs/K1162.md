# K1162: Saved rows omit an acknowledged large transaction

Status: fixed

- **Found by:** independent testing of 0.5.0, in 3 of 3 runs.
- **Symptom:** Two stores were lost between the seal of a staged `UPDATE` of 200,000 rows and its resolution. Their files had at most 7,760 of the new rows.
- **Cause:** `View.BuildPatches` returns only the results of ordinary locks. It adds staged rows to the view, which had been iterated before. That also let one transaction's staged rows become the base of the next one's increments.
- **Fix:** `View.VisitLockResults` yields the patches and the rows of the sealed stagings of one transaction, each key once, on a copy of the view. A disputed region uses the same code. An open staging is left out, because it cannot have committed.
- **Cost:** The file is larger by those rows.
- **Test:** `TestSavedRowsIncludeSealedStagings` in `internal/integration/recovery`.
