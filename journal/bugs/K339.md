# K339: If the clock steps back while meta's disks stall, reads at times before the step are refused

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** Meta's syncs took 3 s, and the clock stepped back by 60 s. Times of 1.5 to 3.5 s before the step were "in the future". It is a regression from the fix of [K322](K322.md).
- **Cause:** The leader measures its clock only between reservations, and a period ended at the replicated limit at the latest. The times from that limit to the step were in no period.
- **Test:** `TestReadAtTimeInStallBeforeStepBack` in `internal/gateway`
