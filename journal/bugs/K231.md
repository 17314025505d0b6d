# K231: A gateway waits for a silent store after the election of its successor

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`
- **Symptom:** In 253 replays of the isolated store of seed 9, the longest wait had a median of 0.99 s and a maximum of 1.47 s, against a bound of 1.5 s.
- **Cause:** The store's peers missed it after 500 to 700 ms, and a gateway only after 700 to 800 ms.
- **Fix:** A gateway cancels its calls when a region leaves a store that has been silent for 500 ms. In 380 replays the median was 0.89 s and the maximum 1.39 s.
- **Cost:** A leader transfer from a store that is that slow cancels its calls up to 200 ms sooner too.
- **Test:** `TestElectionOfSuccessorEndsCallsToSilentStore` in `internal/routing`
