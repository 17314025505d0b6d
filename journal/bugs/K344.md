# K344: A key filter tests the wrong column after a broadcast is replaced

Status: fixed

- **Found by:** independent testing of the join planner, before its release
- **Symptom:** `f LEFT JOIN (l LEFT JOIN r ...) ON f.t = r.t` returned 5 rows instead of 20, or failed with XX000, if the broadcast of `r` exceeded its allowance.
- **Cause:** A filter on the output of a Gather is found by that Gather's scan. The plan that replaces a broadcast has a Gather of the same scan, with other output columns.
- **Fix:** A Gather with a broadcast gets no filter on its output.
- **Cost:** Such a Gather returns rows that the gateway's join then drops. Not measured.
- **Test:** `TestKeyFilterFitsTheOutputOfAReplacedBroadcast` in `internal/sql/sqltest`
