# K1367: A role without grants stops a partition policy with temporary tables

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs.
- **Symptom:** With permanent definitions at 60% of the limit, temporary ones took the rest. The policy's partitions got 54000, and inserts 23514.
- **Cause:** The limit of [K1039](K1039.md) for permanent definitions also counted the temporary ones.
- **Fix:** A change of permanent definitions is checked against their sum alone. A policy may exceed the limit by an eighth. Exempting policies was rejected, because one with a short interval and no retention grows without a bound.
- **Cost:** All definitions can take a little over half of the pool instead of a third. A restore that takes the catalog above the reserve still stops the policies.
- **Test:** `TestTemporaryDefinitionsDoNotCountAgainstPermanentOnes` and `TestPartitionPolicyContinuesAtTheLimitOfTheCatalog` in `internal/integration/memory`.
