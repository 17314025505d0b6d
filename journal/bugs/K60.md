# K60: A constraint becomes valid without validation

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** A build published a later check of the same name. `ADD PRIMARY KEY` beside a `TRUNCATE` failed and left a key that accepted NULL. One failed build left the other indexes of its transaction invalid.
- **Cause:** A pending check was identified by its name and text. `TRUNCATE` completed pending indexes but not pending checks. The builds after a commit stopped at the first failure.
- **Fix:** A check records the table version that added it. `TRUNCATE` completes both, and the waiting statement then succeeds. Builds on several tables run before the commit (K15).
- **Cost:** One more optional field in the stored definition of a check.
- **Test:** `TestBuildDoesNotPublishALaterCheckOfTheSameName`, `TestTruncateCompletesTheBuildOfAPrimaryKey` and `TestFailedBuildInACommitCommitsNothing` in `internal/integration/ddl`
