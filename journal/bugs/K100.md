# K100: verify --repair deletes the only complete replica

Status: fixed

- **Found by:** independent testing of the core and of the operator's tools
- **Symptom:** A damaged leader was the source of a rebuilt replica. The two outvoted the complete one, which `verify --repair` deleted.
- **Cause:** The damage of K43 or K99 went unnoticed, and the repair kept nothing.
- **Fix:** Such a store no longer starts. A repair saves the rows of the replica that it removes (K4), and its notice names the file and both row counts.
- **Cost:** See K4.
- **Not covered:** A snapshot is not compared with a third replica. Two copies that were damaged under 0.1.0 still outvote the complete one, whose rows are then only in the saved file ([K218](K218.md)).
- **Test:** `TestRegionWithDivergentLeaderAnswersNothingUntilItsRepair` in `internal/integration/recovery`; `TestOpenRefusesPendingIngestionWithoutItsFiles` in `internal/replication`
