# L12: A table that is being copied gives inconsistent answers

Status: fixed

- **Found by:** the manual, which described it.
- **Symptom:** During a copy, and after `REFRESH PUBLICATION` until the stream had caught up, a query saw no state of the publisher.
- **Cause:** The chunks commit separately, and a later copy has a newer snapshot than the other tables.
- **Fix:** The catalog lists such tables, from the statement until the stream has reached the copy's LSN. A statement that reads one waits for up to 5 s, and then fails with 55000. A table without pages on the publisher is not listed, so a new partition interrupts no query.
- **Rejected:** Copying into hidden storage: the table would look empty beside the others, which is as wrong. Waiting without a limit: a stopped copy would hang every dashboard. A flag in the relation: a backup would restore it without the subscription that clears it.
- **Cost:** Two more catalog changes for each copy, and one more key read when a gateway loads the catalog. A backup takes the rows of such a table as they are, and names it ([K1138](K1138.md)).
- **Test:** `TestIncompleteCopyCannotBeRead` and `TestRefreshedTableCannotBeReadBeforeTheOthersReachIt` in `internal/integration/subscription`.
