# K1351: A subscriber that repeats `DEFAULT now()` keeps its own value

Status: fixed

- **Found by:** independent testing of 0.5.1. PostgreSQL as the publisher does the same.
- **Symptom:** Both sides run `ADD created timestamptz DEFAULT now()`. The earlier rows have each side's own time, and nothing is sent. Without a key, the subscriber then skips the later changes of those rows.
- **Cause:** A stable default rewrites no row, so the commit has no change, and pgoutput has no message for a missing value.
- **Fix:** The column records that another server cannot repeat its default (`Column.IsAddedWithStableDefault`), and the feed sends an update for each row, as in [K1141](K1141.md). If the subscriber finds rows by that column, as in a table without a key, the stream stops as in [K1142](K1142.md). A `USING` that reads the clock or the session counts as volatile.
- **Undone:** Sending a table without a key as `TRUNCATE` and inserts, as for a rewrite (`97ef2f22`). Independent testing showed that it deleted the rows of a second publisher at the subscriber, and the values of its own columns.
- **Cost:** The statement takes milliseconds, but is one transaction of the whole table for each client, which needs room in the gateway's temporary files. For a table without a primary key, each client stops until it declares the column. PostgreSQL 15 then took 22 s for 40,000 rows, and over 110 s for 80,000. For these reasons the fix was first rejected. A constant default, followed by `SET DEFAULT`, avoids both.
- **Measured:** With 100,000 rows, PostgreSQL had confirmed the updates 3.0 s after the statement, against 1.0 s with 20 rows (one run on a loaded machine).
- **Limit:** A publication with neither updates nor deletes sends nothing.
- **Test:** `TestSubscriberLearnsTheValueOfAStableDefault` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`.
