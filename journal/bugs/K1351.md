# K1351: A subscriber that repeats `DEFAULT now()` keeps its own value

Status: open

- **Found by:** independent testing of 0.5.1. PostgreSQL as the publisher does the same.
- **Symptom:** Both sides run `ADD created timestamptz DEFAULT now()`. The earlier rows have each side's own time, and nothing is sent. Without a key, the subscriber then skips the later changes of those rows.
- **Cause:** A stable default rewrites no row, so the commit has no change, and pgoutput has no message for a missing value.
- **Considered, not built:** An update for each row, as in [K1141](K1141.md). A statement that takes milliseconds would then be one transaction of the whole table, for every client, and end the stream for good if that exceeds the temporary files. The stop of [K1142](K1142.md) would halt every client at a common migration, also those that keep no copy.
- **Workaround:** Add the column with the same constant on both sides, and then set the default.
- **Test:** `TestSubscriberLearnsTheValueOfAStableDefault` in `internal/integration/changefeed`, an expected failure.
