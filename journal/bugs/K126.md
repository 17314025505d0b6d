# K126: The return of an abandoned store deletes later writes

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** Two stores resumed on disks from before a merge, and took new rows. When the abandoned third store returned, they deleted the right region with those rows.
- **Cause:** The fix of K4 gave the resumed region new terms, but not new epochs. The lost descriptor had the higher epoch, so the routing table and every check for stale replicas preferred it. A lost split or move had the same effect.
- **Fix:** The first entry of a new timeline raises the epoch and the next replica ID into that timeline. A tombstone names its timeline, and does not bind a later one, so the returned store gets its replicas again. A store's timeline is numbered by the time, because a lost merge can carry the epoch of a neighbor that has resumed before. A store skips no voter before it has compared its replicas with the routing table: a stale replica would now supersede the current ones.
- **Rejected:** Comparing terms wherever epochs are compared. The children of a split start at term 6, so terms do not order different regions.
- **Cost:** A resumed region shows an epoch of about 19 digits. After a start with stale replicas, skipping a voter waits for the audit, which takes 2 s and 1 ms for each replica. A tombstone has one more field.
- **Not covered:** If meta is old too and does not yet know that a region has moved away, and a majority of its former replicas return on old disks and skip the last, they supersede the moved region. Its replicas save their rows.
- **Final fix:** The abandoned store is refused, and the command chooses the epoch; see [the rule](../abandonment.md).
- **Test:** `TestLostRegionChangeOfAbandonedStoreDeletesNoLaterWrite` in `internal/integration/recovery`
