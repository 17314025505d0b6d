# K88: A pipeline commits a constraint before it fails

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A pipeline that began with a new constraint kept it, and its column, although a later statement failed.
- **Cause:** The statement was taken to stand alone and committed at once, before the rest of the pipeline was read.
- **Fix:** It commits with its pipeline. If that does anything else, the build runs inside the commit (K15).
- **Cost:** A violation is reported by a later statement or at Sync.
- **Test:** `TestPipelineCommitsItsConstraintOnlyAtTheEnd` in `internal/integration/ddl`

## A pipeline that prepares a statement is not rerun

- **Symptom:** It failed with 40001 if it had a named `Parse` or a `Close` after its first statement.
- **Cause:** Those messages sent the earlier results, because a rerun could not undo them.
- **Fix:** The results stay unsent. A failure before such a message restores the prepared statement.
- **Cost:** None known.
- **Test:** `TestPipelineThatPreparesAndClosesStatementsIsRerun` in `internal/integration/isolation`
