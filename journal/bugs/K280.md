# K280: The data on the survivor of two stores cannot be read

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With two stores and one disk lost, every statement failed with 58000, also after empty stores were added. `tessel node abandon` resumed 0 replicas.
- **Cause:** The command only ended the wait for a report. One of two voters is no majority, although it has every committed entry.
- **Fix:** The command makes the survivor a quorum by itself, in memory, until it has committed the removal of the other voter. Any quorum of that voter includes the survivor, so quorums still intersect. The removal is an ordinary entry, which 0.2.0 understands.
- **Cost:** The region has one replica until another store joins. The meta group is left out, and so is a region that was just gaining or replacing a voter.
- **Final fix:** The command rewrites any membership, joint ones too, and replaces the exclusion in memory; see [the rule](../abandonment.md).
- **Test:** `lost_majority_test.go` in `internal/integration`
