# K339: If the clock steps back while meta's disks stall, reads at times before the step are refused

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** Meta's syncs took 3 s, and the clock stepped back by 60 s. Times of 1.5 to 3.5 s before the step were "in the future". It is a regression from the fix of [K322](K322.md).
- **Cause:** The leader measures its clock only between reservations, and a period ended at the replicated limit at the latest. The times from that limit to the step were in no period.
- **First fix:** If one leader has made the measurements on both sides of a step, the earlier period lasts until the second one, whatever the limit.
- **What that left:** A stall of about 2 s can end the leader's term. The times from the limit to the step are then still refused.
- **Failed attempts:** On paper, the same extension by the next leader: it would also take over the times of a long outage, which an earlier period may have shown once. That would replace a refusal with a wrong answer.
- **Cost of the first fix:** The moment of a step in a stall is still known only to the length of the stall, as in each release. The earlier period is assumed to last throughout it.
- **Corrected test:** With three meta nodes, the test of the fix got the refusal in 6 of 900 runs, probably because its stall had ended the term. It now has one meta node, and passed 840 runs.
- **Fix:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function. Before that, the expected failure was made to restart the leader after the stall, and showed the bug in 20 of 20 runs instead of 1 of 90.
- **Test:** `TestReadAtTimeInStallBeforeStepBack` and `TestReadAtTimeInStallBeforeStepBackAndFailover` in `internal/integration/timetravel`
