# K1450: An import hangs while its region's leader has no free space

Status: fixed

- **Found by:** independent testing of 0.5.2, in 3 of 3 runs.
- **Symptom:** Another program took all free space of one of three stores. An import into a table that it led waited without end, while small commits went on.
- **Cause:** The leader waited for space to write the [file of the entry](../entry-files.md). Only a late sync of the log counted as a slow disk, and the log still had preallocated blocks.
- **Fix:** An [exhausted disk](../full-disks.md#one-exhausted-disk) counts as a slow one, so the other voters take over each region that has work, unless their disks are slow too.
  A leader's write of an entry file fails instead of waiting. The entry is then refused, or stored whole.
- **Rejected:** Counting every write that waits for space as a stalled disk. When all disks of a region are full, that ends its reads too.
- **Cost:** A change of leaders whenever one disk has less than 1 MiB free.
- **Test:** `TestImportCommitsPastALeaderWithAnExhaustedDisk` in `internal/integration/operations`.
