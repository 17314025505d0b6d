# K218: Two replicas that 0.1.0 damaged outvote the complete one

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A rebuild had copied a replica with the gap of K43. `verify` quarantined the only complete replica, and the table had 4,003 of 6,003 rows. The others were only in `replaced/`.
- **Cause:** `verify` follows the majority.
- **Fix:** `verify` never chooses. A mismatch sets `is_disputed` in the region's descriptor, through its log. The region then refuses reads and prewrites with XX001, and keeps its bounds and stores. Each replica saves its rows. `tessel verify --repair --region R --source STORE` replaces the replicas that differ from the source, one at a time. No rule could choose: once deletions are collected, two replicas that lost an insert have the same records as two that applied a deletion which the third lost (`TestTwoLostInsertsEqualOneLostDeletion`).
- **Indexes:** At one timestamp, the stores sum a hash of each stored entry and of each entry that a row needs. A difference is reported with XX002, and queries then ignore the index until it is created again.
- **Failed attempt:** Comparing the versions, and repairing from the minority if only the majority lacks one that cannot have been collected. But a version proves no commit: a damaged replica accepts writes that the others rightly reject ([K303](K303.md)). It was undone.
- **Rejected:** Only reporting the mismatch, which lets a bad replica answer ([K4](K4.md)). Quarantining all replicas, because the repair would then have to force a membership. A mark on each store, which a move would not copy and a stopped store would miss. A mark on the table, which would stop all of its regions. The row counts, because a majority can also have lost a deletion or an update.
- **Wrong guesses:** A disputed catalog cannot refuse reads at its stores, since the operator could not log in. The gateways refuse the statements instead, except procedures and queries of one `tessel` table. Two replacements cannot follow each other at once: meta counts the first store as quarantined until its next heartbeat.
- **Cost:** One bad replica stops its region until an operator has run one command; before, the other two went on. Each statement makes one look-up in the routing table. The comparison of indexes reads each indexed table once more, on one replica. The vote was 12 lines; the dispute and the repair add about 330, and the indexes 170.
- **Test:** `TestVerifyKeepsRowThatTwoReplicasHaveLost`, `TestRegionWithDivergentLeaderAnswersNothingUntilItsRepair`, `TestDisputedRegionKeepsItsReplicasBesideADecommission`, `TestGatewaysForgetCatalogOfReplacedReplica` and `TestVerifyComparesIndexesWithTheirTables` in `internal/integration/recovery`; `TestVerifyRepairsReplicaUnderLoad` on processes
