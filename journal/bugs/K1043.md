# K1043: A backup or feed that is behind a hot row exhausts every replica

Status: fixed

- **Found by:** independent testing, under a hard cap of resident memory
- **Symptom:** One row of 50 kB got 5,000 versions while the backup's location or a slot's client was away. At the catch-up, stores with a limit of 650 MiB passed 1,300 MiB one after another, and again after each restart.
- **Cause:** `mvcc.ChangeReader` ended a page only between keys, and copied all versions of a key first. No pool was charged for pages.
- **Fix:** A page ends within a key once its versions take 1 MiB, and names a timestamp. The rest is an ordinary request for that key with that lower bound, so any replica can continue it.
  The cut is found by stepping from the oldest version upward: from the newest, the pages would take quadratic time. A request for one key starts no key log, which would scan the region for each page.
  Stores, exporting stores and gateways reserve each page in their pools. If a pool is short they read pages of 128 KiB instead of waiting, because two exporting stores can depend on each other.
  A restore applies files in their order and must not see an insert twice. So the parts of a cut key go into files of their own, which the piece lists only once all are written.
- **Rejected:** Shortening the piece or window until the key fits. Each attempt reads all other regions again, and a row that gets 15 MB/s would need several pieces a second from the whole cluster.
- **Cost:** The exporting store encodes its own changes once more, because local and remote pages now share one path. That was not timed.
- **Measured:** With limits of 650 MiB, the stores peaked at 522 to 539 MiB in the backup's case, and at 486 to 623 MiB in the feed's. With 10,000 versions of 64 kB, the highest peak was 640 MiB on a store and 331 MiB on the gateway, and the feed caught up in 13 s.
- **Test:** `TestPageEndsWithinTheVersionsOfAKey` and the random histories in `internal/mvcc`; `TestVersionsOfOneRowAreSplitIntoFiles` in `internal/integration/backup`; `TestVersionsOfOneRowArriveOnceAndInOrder` in `internal/integration/changefeed`.
