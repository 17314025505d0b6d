# K1018: One transaction with many row locks makes a new leader lose those of others

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** With 300,000 or more locks in a region, a transfer of its leader lost the other locks of that healthy gateway. Two workers got one row of `SKIP LOCKED`.
- **Cause:** For each page of 16,384 locks, the gateway collected and sorted all remaining ones. A page then took over 0.5 s, which counted as silence. All pages also shared one timeout of 3 s.
- **Fix:** A set with over 64 locks keeps its keys in a B-tree, so a page visits only its own. The timeout applies to each page. A gateway that has answered the previous page is asked again for as long as a lease lasts. The store applies each page by itself, and a large release on the gateway proceeds in steps of 4,096, so neither holds a mutex that renewals and reports need.
- **Rejected:** A sorted copy for each recovery makes the first page as slow as before. Waiting for any silent gateway until meta declares it down would lengthen every failover in which a gateway dies.
- **Cost:** About 32 bytes for each lock on the gateway. A gateway that fails in the middle of a report of several pages delays the region by up to 2.5 s instead of 0.5 s.
- **Test:** `TestPageOfAReportCollectsOnlyItsOwnLocks` in `internal/txn`, and `TestLocksOutlastALongReportWithASlowPage` in `internal/integration/isolation`.
