# K1111: Reloading a parent and its child in one transaction runs out of memory

Status: fixed

- **Found by:** independent testing of the fix of K1010, which caused it. No release has it.
- **Symptom:** `BEGIN; TRUNCATE parents, children`, and then 500,000 rows for each, failed with 53200 on a gateway with a pool of 86 MB.
- **Cause:** The holder of a table lock recorded each row that it read `FOR SHARE`, at about 280 bytes, to fail a writer that it had passed. It did so also where the table's change already fails or reruns all writers.
- **Fix:** It records nothing for a table or partition whose storage the transaction has created, or that it has locked with `LOCK TABLE`.
- **Rejected:** Accepting any changed definition: a later statement may revert it, as a second `RENAME` does. So after `ALTER TABLE` alone the rows are still recorded, and `LOCK TABLE` avoids that.
- **Cost:** One look-up in the catalog for each row of a `FOR SHARE`; not timed.
- **Test:** `TestLoadOfChildrenKeepsNoMemoryForTheRowsOfATruncatedOrLockedParent` in `internal/integration/memory`, and `TestReferenceToALockedOrTruncatedTableFailsTheDeletionThatItHasPassed` in `internal/integration/isolation`.
