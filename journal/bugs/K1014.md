# K1014: A restore across `node abandon` reports success with rows missing

Status: fixed

- **Found by:** independent testing of 0.4.0, in 4 of 4 runs.
- **Symptom:** A restore retried through the loss of a majority and its abandonment. It published 1.1 to 1.3 million of 2 million rows, and `tessel.data_loss` was empty.
- **Cause:** A new table took the last abandonment as accepted when its definition was stored. That is right only if the definition precedes the rows, and a restore stores it last.
- **Fix:** A restore notes the last abandonment before it reserves its IDs, and fails at its publication if a later one may have lost its key prefixes or the catalog. An `Editor` now reads the abandonment log once, so no abandonment fits between a check and the epoch that it stores. Marking the restored tables was rejected: the backup still has all rows, so a second run is the better remedy. `CREATE TABLE`, rewrites, imports and index builds store their definitions before their rows, and `Rebase` keeps the stored epoch.
- **Cost:** Such a restore must be run again.
- **Test:** `TestRestoreAcrossLossOfItsRowsFails` in `internal/integration/recovery`.
