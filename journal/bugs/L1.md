# L1: A forward jump of all clocks drops partitions early

Status: fixed

- **Found by:** reading the manual, which listed it as a limit.
- **Symptom:** If the meta leader's and a gateway's clocks jumped forward together, a policy dropped partitions early by up to the premade range.
- **Cause:** Only time without a partition was left out of a row's age. The premade partitions covered the first part of the jump.
- **Fix:** Meta records each range of 2 s or more that the oracle skips, in the command that replicates the new limit, and so before any timestamp after it. The policy leaves those ranges out too,
  and takes the time for its drops from the same answer as the ranges. The record has at most 16; the oldest two are merged in the direction that delays drops.
- **Mistake in the first version:** It took the gaps out of the gateway's wall time too, so a jump of meta's clock alone stopped all drops for the jump's length. Independent testing found it. Each clock is now judged by itself.
- **Rejected:** A monotonic clock on each gateway. A gateway that starts after the jump knows nothing of it.
- **Cost:** A stop of the cluster cannot be told from a jump, so it delays the drops of the earlier partitions by its length. Jumps under 2 s each still add up.
- **Test:** `TestJumpOfAllClocksDropsNoPartitionEarly` and `TestPartitionsExpireAfterAJumpOfTheMetaClockAlone` in `internal/integration/partitions`.
