# K1300: The end of a prefetch window lowers a lock that the transaction holds

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes.
- **Symptom:** Without any fault, another session updated a row that an open pipeline had debited. The pipeline's commit got 40001.
- **Cause:** A statement could not use its prefetched lock, and requested the key again. The lease's timer ended the window meanwhile, and lowered the key to the mode from before that request. The store applied this to the new grant. The end of a rerun's reservation could likewise release a prefetched lock of its key.
- **Fix:** The timer leaves the window alone while such a request is in flight. The reserved key is not prefetched.
- **Rejected:** Lowering the key before the request. If the request overtakes that notice, the store keeps the stronger mode until the transaction ends.
- **Test:** `prefetch_expiry_test.go` in `internal/txn`.
