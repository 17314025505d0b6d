# K88: A pipeline commits a constraint before it fails

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A pipeline that began with a new constraint kept it, and its column, although a later statement failed.
- **Cause:** The statement was taken to stand alone and committed at once, before the rest of the pipeline was read.
- **Fix:** It commits with its pipeline. If that does anything else, the build runs inside the commit (K15).
- **Cost:** A violation is reported at Sync, and the table's writers wait for such a build.
- **Test:** `TestPipelineCommitsItsConstraintOnlyAtTheEnd` in `internal/gateway`
