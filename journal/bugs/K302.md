# K302: Hash keys of over 100,000 digits delay a cancellation by seconds

Status: open

- **Found by:** testing the fix of [K272](K272.md)
- **Symptom:** A join or `DISTINCT` on a computed `numeric` of 146,000 digits kept a store busy for 4 s after its timeout. The client got 57014.
- **Cause:** Hash tables normalize all keys of a batch without a check for a cancellation.
- **Attempt:** Normalizing without printing the integer digits reduced the delay from over 10 s. A check within the hash tables was not tried.
- **Test:** `TestHashKeysCheckForACancellationWithinOneBatch` in `internal/exec`, marked as an expected failure
