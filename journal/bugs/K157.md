# K157: Machine names that repeat across zones put two replicas in one zone

Status: fixed

- **Found by:** independent testing of the cluster
- **Symptom:** With a `host-1` in each zone, every region had two replicas in the largest zone.
- **Cause:** The fix of K76 also took equal machine names in two zones for one machine.
- **Fix:** That part is undone: a machine is in one zone.
- **Cost:** None.
- **Test:** `TestMachineNamesMayRepeatAcrossZones` in `internal/meta/placement`
