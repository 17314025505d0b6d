# K1211: A prefetch of large rows leaks row locks, and their deadlock is never detected

Status: fixed

- **Found by:** independent testing of the prefetch, before any release had it.
- **Symptom:** An upsert of 12 rows of 1.5 MB waited for its first row while it held later ones. The holder of the first row then waited for those, and both hung.
- **Cause:** The prefetch exceeded its memory in one store's response. That error canceled the requests to the other stores, whose grants the gateway never recorded, and the statement went on.
- **Fix:** A lack of memory only ends the requests for the remaining keys. Any other error of a prefetch of locks fails the statement.
- **Test:** `TestPrefetchOfLargeRowsLeavesNoLock` in `internal/integration/isolation`.
