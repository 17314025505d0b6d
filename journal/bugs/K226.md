# K226: A decommission compares machines without their zone

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** With one machine name in two zones, a decommission put two replicas of each region on one machine. Another was refused although three machines remained.
- **Cause:** The fix of K157 changed only the placement, and not the check of a decommission.
- **Fix:** The check names a machine by its zone and its name.
- **Cost:** None.
- **Test:** `TestDecommissionComparesMachinesWithinTheirZone` in `internal/meta`
