# K1341: A subscription keeps rows that the two sides have routed to different partitions

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** A partition was dropped here first. Its late rows went to the default partition, and stayed after the publisher had dropped it too. A row of the publisher's default partition likewise outlasted its truncation in a partition that existed only here.
- **Cause:** Partitions were compared in pairs by their names, and a pair that was gone on both sides needed no check.
- **Fix:** After such a drop beside a default partition, and whenever a default partition is dropped or needs a comparison, the remainders are compared: on each side, the default partition and those without a counterpart. Partitions that are new at that time are compared too. One that `copy_data = false` has accepted is left out, because the publisher may have expired it.
- **Rejected:** Comparing the whole table: a daily expiry would read all of it. Checking each change's partition: pgoutput names it only once for each stream.
- **Cost:** Each drop of a partition reads the default partitions, and the table is unreadable meanwhile.
- **Test:** `TestRowsThatAreRoutedDifferentlyAreCompared` in `internal/integration/subscription`.
