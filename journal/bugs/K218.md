# K218: Two replicas that 0.1.0 damaged outvote the complete one

Status: open

- **Found by:** independent testing of the operator's tools
- **Symptom:** A rebuild had copied a replica with the gap of K43. `verify` quarantined the only complete replica, and the table had 4,003 of 6,003 rows. The others were only in `replaced/`.
- **Cause:** `verify` follows the majority.
- **Fix:** None is possible in general. Once deletions are collected, two replicas that lost an insert have the same records as two that applied a deletion which the third lost. Stores of this release refuse such damage at their start (K43), but cannot see one that 0.1.0 has accepted.
- **Failed attempt:** Comparing the versions, and repairing from the minority if only the majority lacks one that cannot have been collected. But a version proves no commit: a damaged replica accepts writes that the others rightly reject ([K303](K303.md)). It was undone.
- **Rejected:** Refusing to answer if the minority has rows that the majority lacks and no deletion explains. A single replica that has lost a collected deletion meets that condition: `TestTwoLostInsertsEqualOneLostDeletion` builds both histories, and each store has the same checksum in both. So an ordinary repair would need an operator, and no command can choose the minority or end a quarantine. The region's size attribute cannot decide either, because it is an estimate that the collector corrects from the rows.
- **Cost:** None.
- **Test:** `TestVerifyKeepsRowThatTwoReplicasHaveLost` in `internal/gateway`, an expected failure
