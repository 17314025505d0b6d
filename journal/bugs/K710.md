# K710: A node that exits on a damaged log or sstable names no remedy

Status: fixed

- **Found by:** the history checker, with damaged disks
- **Symptom:** After a flipped bit in the last write-ahead log, or with a truncated or missing sstable, a node exited with only Pebble's message, such as `pebble/record: invalid chunk`. The manual tells the operator to look for `delete the data directory`. No data was lost.
- **Cause:** Only the damage that the markers of synced lengths reveal, or that a read meets, had the remedy. Pebble finds the rest while it opens the database.
- **Fix:** Those errors get the remedy too.
- **Test:** `TestDamageThatOnlyPebbleFindsNamesTheRemedy` in `internal/storage`
