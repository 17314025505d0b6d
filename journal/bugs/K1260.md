# K1260: A split leaves keys without a route for over half a second

Status: fixed

- **Found by:** tracing the slow scans and the retried commits of 90 machines.
- **Symptom:** After a split, the readers and writers of some of its parts waited for the store's next report.
- **Cause:** The route of one part replaces that of the whole region. A store could report one part without the others, and its next report follows after over half a second among 3,000 stores.
- **Fix:** A store reports all parts of a split together. The members that were excluded from their batch in a run on 90 machines fell from 1,861 to about 430; other changes came with it.
- **Test:** `TestSplitsBySizeLeaveNoKeyWithoutARouteOrALeader` in `internal/testcluster`.
