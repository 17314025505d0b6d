# K247: New objects get the data of lost ones after the catalog resumes

Status: partly fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The catalog resumed on old disks without an abandoned store. A new table then had the row of a lost one, a new column read the value of a lost one, and an insert failed on the hidden key.
- **Cause:** The ID counters are stored only in the catalog and went back with it. Other regions kept the data.
- **Fix:** Hidden keys start at the timeline of the catalog's region, which is a time. In each new timeline, relation IDs skip 65,536 values beyond the counter and the last region's table, and the first new column of a table skips 100.
- **Rejected:** Relation and column IDs have too few bits for a time. A scan for the highest column ID in the rows is exact, but the first `ADD COLUMN` would read the whole table also after a resumption that has lost nothing.
- **Remainder:** A sequence repeats the values of its lost blocks. No skip fits every range. Also not covered: a loss of more IDs than are skipped, column IDs after a second loss of the same writes, and a statement that precedes the gateway's notice of the new timeline.
- **Cost:** Gaps in object IDs and column numbers, and longer hidden keys, after a resumption. Object IDs last for 255 of those.
- **Test:** `TestResumedCatalogReusesNoLostID`, and the expected failure `TestResumedCatalogRepeatsNoSequenceValue`, in `internal/gateway`
