# K1167: A restore from the build of a foreign key's hidden index never gets that index

Status: fixed

- **Found by:** independent testing of 0.5.0, in 2 of 2 runs.
- **Symptom:** In the restored tables, a reference waited for any update of the referenced row.
- **Cause:** A backup left out each index that was being built, but this one is built after its foreign key has committed.
- **Fix:** The backup keeps that index as pending, with its entries so far, and the gateways finish it like any interrupted build. `verify` still leaves it out. A build inside the restore was rejected as a second copy of that logic.
- **Cost:** References wait for updates until that build ends. A full backup of 0.4.0 from such a moment lacks the index.
- **Test:** `TestRestoreDuringBuildOfReferencedKeyFinishesIt` in `internal/integration/backup`.
