# L35: Large statements fail with foreign keys, a data-modifying WITH or DO UPDATE

Status: partly fixed

- **Found by:** a review of the manual against its promises.
- **Symptom:** `UPDATE`, `DELETE`, upserts and imports are promised to take any number of rows. They failed with 53200 or 54000 on a table to which a foreign key refers, with many distinct references, in a data-modifying `WITH`, and with many rows of `DO UPDATE`.
- **Cause:** Those changes were never staged, because the commit of a reference and the other parts of the `WITH` look for them in the write buffer. The keys and the rows of `WITH` items stayed in memory.
- **Fix:** Only the keys that the transaction has referred to stay in the buffer, and only the tables that several parts write. Keys and rows move to temporary files. References beyond the memory are [staged](../foreign-keys.md#statements-of-any-size).
- **Cost:** Other references to a staged key wait for the transaction. That starts at half of the memory at which the statement used to fail. At first, references after a staged change of their parent locked `FOR SHARE`, which caused [K1385](K1385.md). A row that a large upsert affects twice is found at its end.
- **Measured:** With 2 million rows and a gateway of 1 GiB, release 0.5.1 failed with 53200 in each of four statements: the insert of children with distinct keys, a `WITH` that moves the parents to an archive, an upsert and an update of the parents.
  They now took 55, 212 (with the cascade), 108 and 21 s, in one run on a machine with a load average of 130.
- **Still open:** The keys of `ON UPDATE CASCADE`, which need one query. References to a parent that the same transaction has altered. A table that several parts of a `WITH` change, and changes beside a `FOR UPDATE` portal: both need to know which statement has staged a row, which the stores do not report. Writes after a new unique index in the transaction.
- **Failed attempt:** Spilling the keys of `ON UPDATE CASCADE`, and running the action for one part of them at a time, makes the expected failure pass, but gives wrong rows: after `SET id = id + 1`, a later part moves the children of an earlier one again.
  `TestStagedChangesWithForeignKeysEqualBufferedOnes` shows that. A fix needs one query that joins the spilled keys. The other cases were not attempted.
- **Test:** `TestStagedChangesWithForeignKeysEqualBufferedOnes`, `TestLargeStatementsKeepFewRowLocks` and the expected failure `TestCascadedUpdateTakesAnyNumberOfKeys` in `internal/integration/queries`, and `TestForeignKeyLeavesNoOrphanAfterLostLocksOfStagedChanges` in `internal/integration/isolation`.
  The existing tests of foreign keys and of `WITH`, with their comparison to PostgreSQL, passed in a build that staged every change and reference.
