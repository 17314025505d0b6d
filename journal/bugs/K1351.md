# K1351: A subscriber that repeats `DEFAULT now()` keeps its own value

Status: fixed

- **Found by:** independent testing of 0.5.1. PostgreSQL as the publisher does the same.
- **Symptom:** Both sides run `ADD created timestamptz DEFAULT now()`. The earlier rows have each side's own time, and nothing is sent. Without a key, the subscriber then skips the later changes of those rows.
- **Cause:** A stable default rewrites no row, so the commit has no change, and pgoutput has no message for a missing value.
- **Fix:** The column records that another server cannot repeat its default (`Column.IsAddedWithStableDefault`), and the feed sends an update for each row, as in [K1141](K1141.md). A table without a key gets `TRUNCATE` and inserts where a rewrite would. Elsewhere, if the subscriber finds rows by that column, the stream stops as in [K1142](K1142.md). The first version stopped for every such table, which independent testing reported. A `USING` that reads the clock or the session counts as volatile.
- **Cost:** The statement takes milliseconds, but is one transaction of the whole table for each client, which needs room in the gateway's temporary files. For a table without a primary key that has partitions, a filter or references, each client stops until it declares the column. For these reasons the fix was first rejected. A constant default, followed by `SET DEFAULT`, avoids both.
- **Measured:** With 100,000 rows, PostgreSQL had confirmed the updates 3.0 s after the statement, against 1.0 s with 20 rows (one run on a loaded machine).
- **Limit:** A publication with neither updates nor deletes sends nothing.
- **Test:** `TestSubscriberLearnsTheValueOfAStableDefault` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`.
