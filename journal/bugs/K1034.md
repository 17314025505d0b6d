# K1034: A transaction that rewrites, attaches, truncates or detaches loses or doubles rows at the subscriber

Status: fixed

- **Found by:** independent testing, with PostgreSQL 15 as the subscriber
- **Symptom:** The writes around an `ATTACH` that adds the primary key were not sent, nor the `TRUNCATE` of a partition that was then removed. The same `ALTER COLUMN TYPE` on both sides doubled a partitioned table without a key.
- **Cause:** The feed guessed what a commit had done from the catalogs before and after it, with one rule for each combination. These do not show a `TRUNCATE` of a table that is then dropped, or which values a rewrite has converted.
- **Fix:** The row that schedules the deletion of a key prefix now has the table's definition, and whether the rewrite has converted the key. The feed reads these rows as changes of the commit, and so follows each table through its prefixes.
  Where deletes and inserts cannot replace the rows, it sorts both sides and sends their difference. All of it is sent under the last definition.
  A subscriber that has converted its own keys finds no row by its old key. Where a truncation is not safe, the conversion is therefore left out, as in PostgreSQL. To tell later writes from it, the statement copies the table once more, and the feed compares the two copies.
- **Rejected:** Deletes for both the old and the new values: they miss a volatile default, and take quadratic time without a key. Evaluating the conversion in the feed fails for the same default.
  Deletes for the rows of a detached partition and inserts for an attached one: a subscriber would lose its archive of expired rows.
- **Wrong guesses:** The second copy first had new hidden keys. The generator showed that an update then looks like an insert, which doubles the row in a publication without deletes.
  It also showed that an earlier rewrite of the same transaction was sent as updates under the old keys. The record now tells whether a copy was written at all, and the feed leaves out one that was not.
- **Cost:** A conversion of the key of a published table copies it twice, unless the commit directly follows the statement. A comparison sorts both sides in temporary files. Neither was timed.
  A backlog of a million inserts took 4.75 to 5.15 s, against 4.81 to 5.04 s before, and 1.0 to 1.3 s of the gateway's CPU time, against 0.9 to 1.0 s (three runs each, on a busy machine).
- **Limit:** A conversion while the table was in no publication was not recorded ([K1140](K1140.md)). Leaving out the values of a volatile default was wrong ([K1141](K1141.md)).
- **Test:** `TestCommitIsTheDifferenceOfEachTablesRows` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`. All 12 seeds of the latter fail with the previous feed.
