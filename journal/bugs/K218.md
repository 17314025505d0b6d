# K218: Two replicas that 0.1.0 damaged outvote the complete one

Status: partly fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A rebuild had copied a replica with the gap of K43. `verify` quarantined the only complete replica, and the table had 4,003 of 6,003 rows. The others were only in `replaced/`.
- **Cause:** `verify` follows the majority.
- **Fix:** If the checksums differ, `verify` compares the keys and commit timestamps of the versions. A replica has provably lost a write if it lacks a version above the safe point, or has an older version in place of one below it. If only the minority has lost none, it becomes the leader, and the other two are replaced one after the other.
- **Impossible:** Once deletions are collected, two replicas that lost an insert have the same records as two that applied a deletion which the third lost. So the majority still wins if it lacks nothing but whole rows from before the safe point. Stores refuse such damage at their start (K43), but cannot see one that 0.1.0 has accepted.
- **Rejected:** Preferring the replica with more rows, which would undo deletions after the more common damage to one replica.
- **Not covered:** If each side lacks a write of the other, the majority wins.
- **Cost:** A region that differs is read twice, and its keys go to the gateway. Two new fields, without which a store of 0.2.0 leaves the decision to the majority.
- **Test:** `TestVerifyRepairsMajorityThatProvablyLacksWrites` and `TestVerifyRepairsReplicaThatHasLostCollectedDeletion` in `internal/gateway`; `TestVerifyKeepsRowThatTwoReplicasHaveLost`, an expected failure
