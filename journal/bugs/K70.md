# K70: A wide default exhausts a store in a segment build, also after each restart

Status: fixed

- **Found by:** independent testing of the guards
- **Symptom:** After `ADD COLUMN` with a default of 48 KiB, one scan of 65,000 short rows ended the stores, and again after a restart.
- **Cause:** A segment ended by the stored size of its rows, in which a default has no bytes. Builds were in no budget.
- **Fix:** A table with more than 1 KiB of such defaults has no segments. Smaller ones, and repeated dictionary entries, count toward a segment's size. Builds are charged to the segments' share, and a panic in one drops only that segment.
- **Cost:** Scans of such a table read the row store. Stores with little memory build smaller segments.
- **Test:** `TestWideDefaultKeepsItsTableOutOfSegments` in `internal/integration/memory`
