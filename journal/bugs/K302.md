# K302: Hash keys of over 100,000 digits delay a cancellation by seconds

Status: fixed

- **Found by:** testing the fix of [K272](K272.md)
- **Symptom:** A join, `DISTINCT` or `IN` list on a computed `numeric` of 101,000 digits took 2.8 to 12 s of CPU time after its timeout. The client got 57014.
- **Cause:** Hash tables, hash partitioning and `IN` lists normalized all values of a batch without a check for a cancellation.
- **Fix:** They count that work in a `types.WorkMeter`, and return its error before they add a key. Such queries then took 10 to 90 ms after their timeout, and a join once 760 ms on saturated cores.
- **Failed attempt:** Normalizing without printing the integer digits only shortened the delay.
- **Cost:** An addition for each key that is a wide number, an interval or an array. Its time was not measured.
- **Test:** `TestHashKeysCheckForACancellationWithinOneBatch` and `TestInListChecksForACancellationWithinOneBatch` in `internal/exec`, `TestCancellationWithinABatchLeavesTheTableValid` in `internal/exec/keytable`
