# K74: A writer of an unavailable region blocks reads of its other rows

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** While one region had no majority, payments that also wrote a healthy row made every read of that row time out.
- **Cause:** All prewrites were sent at once and retried for 15 s, so the healthy region held a lock whose outcome nobody could look up.
- **Fix:** A commit first waits, without locks, until each region that is stalled or lacks a healthy majority has accepted an empty command. A commit that discovers the outage itself releases its locks. That alone failed the test: a read that had already met the lock kept waiting for its outcome. It now takes new views once the locks are gone. Locking the primary key first was not built: it adds a round of consensus to every commit and still leaves the commits in flight. Where the outcome is really unknown, the read fails after 15 s and names the region.
- **Cost:** A transaction that has read, and whose region accepts no write for 2.5 s of its commit, is rerun or gets 40001. Commits that begin during a failover take one more round trip. Speed was not measured.
- **Test:** `TestWriterOfUnavailableRegionDoesNotBlockReadsOfOthers` and `TestCommitsThatWaitedForRegionApplyOnce` in `internal/txn`
