# K102: A deposed leader answers an existence probe

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** During a partition, `UPDATE` reported one row for a row whose deletion had been acknowledged before `BEGIN`.
- **Cause:** A probe passed no read barrier.
- **Fix:** As in K56: probes are removed.
- **Cost:** That of K56.
- **Test:** `TestExistenceChecksAgreeWithLaterQueries` in `internal/integration/isolation` fails with probes. `TestDeposedLeaderDoesNotAnswerExistenceCheck` covers the partition, but does not hit the race, and so also passes with them.
