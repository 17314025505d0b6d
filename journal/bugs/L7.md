# L7: A range stays unavailable after an abandonment

Status: open

- **Found by:** the simulation, and again by independent testing of 0.5.1 on 18 stores.
- **Symptom:** One store was down for some seconds while tables were created, and its two partners were then lost. Their ranges stayed unavailable after `tessel node abandon`.
- **Cause:** The last replica predates a split and a move, so no store has a replica of the present region.
- **Tried:** On paper only. The stale replica also covers the moved half, which has a current group elsewhere. Resuming it needs a split outside the log, under a region ID that its log does not know yet.
  [Abandonment](../abandonment.md) rejects such a rewrite, because the unapplied log can hold acknowledged writes and that split. A mistake there would give one range two groups, which is worse than an unavailable range.
- **Test:** `TestAbandonmentWithLoss` in `internal/simulation` tolerates it. `TestAbandonmentResumesRangeWhoseLastReplicaPredatesSplitAndMove` in `internal/integration/recovery` is an expected failure.
