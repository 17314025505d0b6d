# K1261: The first scan after a rebuild indexes the overlay while all others wait

Status: fixed

- **Found by:** tracing the slowest fragments of 90 machines.
- **Symptom:** Fragments on a busy segment waited for the lock of its overlay.
- **Cause:** A rebuilt segment inherited the versions of the last seconds without their index, which its first reader then built. Background indexing also held the lock for a whole backlog.
- **Fix:** A rebuild indexes those versions before readers get the segment, and background indexing releases the lock after each step. The gain was not measured alone.
- **Test:** `TestRebuildIndexesTheNewerVersionsOnlyOfASegmentThatIsRead` and `TestBackgroundIndexingReleasesTheOverlayAfterEachStep` in `internal/segment`.
