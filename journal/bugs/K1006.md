# K1006: COMMIT reports an error for a migration that has committed

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A timeout during the `COMMIT` of a migration with a first foreign key gave 57014, but its `DROP TABLE` stayed, and the hidden index was never built. `OWNER TO`, `COMMENT`, `REPLICA IDENTITY` or `SET` stayed after 23505 of a unique constraint in the same query string.
- **Cause:** An online build runs after its definition has committed, and undoes only that definition. `CanBuildOnline` decided from a list of fields that newer ones were missing from. It also admitted any transaction whose only build was the hidden index, whose error the commit then returned. The session kept its settings before the build.
- **Fix:** `Editor.IsUndoneBy` compares the whole encoded relation. The transaction ends after the build, with its outcome. A failed build of the hidden index is no error, since foreign keys hold without it. The index stays pending, and the watcher of abandoned builds finishes it after two missed heartbeats. That also covers a failed gateway, whose hidden index used to be removed for good.
- **Rejected:** Building the hidden index before the commit blocks the writers of the referenced table for the whole build, also for `NOT VALID`. 40003 would be true but needless, because the outcome is known. The first version of the test never met a timeout: without a network delay, a commit takes no virtual time.
- **Cost:** A transaction that combines such a change with a build now blocks writers, as the manual says. Until the hidden index is finished, a reference waits for updates of its row.
- **Test:** `TestResultOfACommitWithAForeignKeyIsItsOutcome` and `TestFailedBuildLeavesNothingOfItsTransaction` in `internal/integration/ddl`.
