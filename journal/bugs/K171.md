# K171: Failed calls delay the backup probes of a read barrier

Status: fixed

- **Found by:** repeated runs of the tests
- **Symptom:** `TestBatchAsksOtherMemberWhenFirstIsSilent` failed in about 1 of 1,800 runs: a read took 127 ms instead of under 40 ms.
- **Cause:** A failed call counted as 1 s in a peer's latency, which also set the delay of the backup probes. In a failing run both peers had 719 ms before the read.
- **Fix:** Only answered calls count for that delay.
- **Cost:** None.
- **Test:** `TestBatchAsksOtherMemberWhenFirstIsSilent` in `internal/replication`, which now always has such calls
