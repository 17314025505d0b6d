# K1167: A restore from the build of a foreign key's hidden index never gets that index

Status: fixed

- **Found by:** independent testing of 0.5.0, in 2 of 2 runs.
- **Symptom:** In the restored tables, a reference waited for any update of the referenced row.
- **Cause:** A backup left out each index that was being built, but this one is built after its foreign key has committed.
- **Fix:** The backup keeps that index as pending, with its entries so far, and the restore finishes the build after its publication. If that fails, the gateways finish it like any interrupted build. Leaving it to them alone was tried first: references still waited 15 s after the restore. `verify` still leaves that index out.
- **Cost:** Such a restore takes the time of that build. A full backup of 0.4.0 from such a moment lacks the index.
- **Test:** `TestRestoreDuringBuildOfReferencedKeyFinishesIt` in `internal/integration/backup`.
