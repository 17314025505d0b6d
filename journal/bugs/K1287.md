# K1287: An unavailable or very slow region affects its neighbors

Status: open

- **Found by:** independent testing of the [credits for all prewrites](../credit-lanes.md), and the test of [slow quorums](../slow-quorums.md).
- **Symptom:** While 12 imports wait for a region without a majority, commits of 1.3 MB to another region of its leader take 5 s instead of 0.1. With 24 imports, some fail with 53200. Release 0.5.1 has the same delay.
  And if the link to the only live follower takes about 10 s for the first window, the regions lose their leaders.
- **Cause:** For the first, by reading: the proposals without a quorum keep the store's slots for large requests, or its memory for locks. The second was not traced.
- **Tried:** Nothing yet.
- **Test:** None. `TestSlowQuorumCausesNoRepeatedPrewrites` shows the second with a delay of 80 µs a byte.
