# K167: Writers wait for a build whose transaction does anything else

Status: fixed

- **Found by:** the author of the fixes of K15 and K50
- **Symptom:** If a transaction created an index or constraint and also added a column, wrote rows or changed anything else, the table's writers waited for the whole build. That was new since 0.1.0.
- **Cause:** A failed build must commit nothing (K15, K50), so such a build runs before the commit. Writers cannot see its definition yet, so it held the table's lock.
- **Fix:** The build covers one snapshot without the lock. It then asks the stores for the keys written since, and replaces their entries, in rounds for as long as those shrink. Only the last round holds the lock of K1. So that nothing undoes the build, other schema changes wait for it, and the rows that the transaction has changed are reserved.
- **Failed attempts:** A reservation on the leaders alone was lost when the balancer moved one, and the migration got 40001. It now goes to all voters. A last round that read all keys of the table stopped a writer for 2.0 to 3.3 s in builds of 30 to 36 s (5 million rows, two cores of a busy machine, three runs). With a filter on Pebble's blocks, it waited 0.24 to 0.45 s in builds of 15 to 20 s.
- **Cost:** Pebble records the range of commit timestamps of each block. Each round still reads all keys in the files that 0.1.0 has written. A transaction that replaces data that it has read (K2) still locks first, because any write during the build would fail it.
- **Superseded:** With [table locks](../table-locks.md), writers wait for such a build again. Only a build by itself blocks none.
- **Test:** `TestLoneBuildBlocksNoWriter`, `TestWriterWaitsForABuildBesideAnotherChange`, `TestBuildBeforeCommitCoversConcurrentWrites`, `TestBuildBeforeCommitCoversAnUpdateOfAllRows`, `TestOnlineBuildDoesNotFailALongerMigration` and `TestConflictingStatementsWaitForABuildBeforeCommit` in `internal/integration/ddl`
