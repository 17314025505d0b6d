# K285: Each drop rewrites meta's list of all drops

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A loop of `TRUNCATE` raised a meta node's writes from 7 to 118 MB in 20 s.
- **Cause:** The pending drops and the dropped spans are one record, which each drop wrote anew.
- **Fix:** A drop appends itself to the record with Pebble's merge, which 0.2.0 reads as the same record.
- **Cost:** None. The dropped spans are still never pruned, and each round of garbage collection writes and sends them. That is deliberate: a paused gateway can write rows of an abandoned restore at any later time, and only this list deletes them.
- **Test:** `TestDropWritesOnlyItself` in `internal/meta`
