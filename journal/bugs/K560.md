# K560: A segment that differs from its rows keeps answering after a verification

Status: fixed

- **Found by:** reading the code
- **Symptom:** `tessel verify` reported a segment as differing from its store's rows. Scans read it and its cached results until someone ran `--repair`.
- **Cause:** Dropping a segment counted as a repair, although it needs no choice and loses nothing.
- **Fix:** The store drops the segment when it finds the difference. The cached results belong to its layers, and go with them.
- **Cost:** The damaged file is no longer available for a diagnosis.
- **Test:** `TestVerifyDropsSegmentThatDiffersFromTheRows` in `internal/integration/recovery`.
