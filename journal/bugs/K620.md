# K620: A saturated store makes a large cluster collapse

Status: fixed

- **Found by:** the first run of 0.3.0 on 90 one-core machines, at 25,000 transfers/s
- **Symptom:** 8,600 to 11,500 transfers/s committed. Regions had no leader for over 15 s, and transfers and scans failed with 58000. No answer was wrong.
- **Cause:** A grant of credits ended after 500 ms, whether the store had answered or not, so the gateways always sent at least 2,048 rows/s. A slow machine manages fewer. Its queue passed the timeouts of resolutions (0.3 s, 1 s) and prewrites (2.5 s), whose repetitions filled its log.
- **Fix:** A grant ends early only if the store has answered for a part of it or for a later one, and the minimum window is a quarter as large.
- **Cost:** A burst for a quiet store needs about two more round trips to open its window.
- **Test:** `TestSilentStoreDelaysOnlyItsOwnWritersUntilItAnswers` and `TestOverloadedStoreStaysBusyWithAShortQueue` in `internal/txn/batch`.
