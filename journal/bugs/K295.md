# K295: A dropped table keeps its space after the catalog resumes

Status: fixed

- **Found by:** a review of the cost of [K215](K215.md)
- **Symptom:** A table's region was unavailable when its deletion became due, and the catalog then resumed without a store. The region and its rows stayed for ever.
- **Cause:** The catalog deleted its record of the drop after one repetition (K206), and meta then forgot the span.
- **Fix:** The catalog keeps the record, and repeats the drop each minute, while a region of the span has no majority. The cost of K215 remains for a deletion that is in progress.
- **Rejected:** Dropping every key prefix that a resumed catalog does not refer to. A catalog on old disks would delete the tables of a history that can still replace it (K155).
- **Cost:** One call of meta a minute from each gateway, for each such table or index.
- **Test:** `TestResumedCatalogCollectsTableThatWasUnavailable` in `internal/integration/recovery`
