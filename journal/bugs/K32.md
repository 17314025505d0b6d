# K32: Writers of an unavailable region delay the rest of their commit group

Status: fixed

- **Found by:** a review of the tests' history
- **Symptom:** Commits on healthy regions took up to 3.2 s, and the bound of their test had been raised from 2 s to 4.5 s. A commit on the unavailable region once failed after 35.6 s instead of 15 s.
- **Cause:** A group split only at the first rejection after 2 s, and then waited 1 s for a rollback in the lost region. The writers of that region had a second queue with a window, in which each waited for the 15 s of earlier groups. The members that remained after a split also inherited a retry deadline that the others had used up.
- **Fix:** A timer ends the attempt after 1.5 s, and the rollback runs in the background. The second queue is gone: each writer waits by itself, with one deadline, for a shared probe of the region. A split restarts the retry deadline of the remaining members. The bound is 2 s again; the longest commit takes 1.57 s of virtual time.
- **Since 0.3.0:** [Batches](../batches.md) exclude those writers at their deadline, and each member has its own retry deadline.
- **Cost:** After a failover of more than 1.5 s, a group repeats its prewrites.
- **Test:** `TestCommitsOnUnavailableRegionDoNotDelayOthers` and `TestCommitsOnUnavailableRegionFailInTime` in `internal/txn`
