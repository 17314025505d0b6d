# K269: IN lists on several key columns exhaust a gateway

Status: fixed

- **Found by:** independent testing of the limits
- **Symptom:** Two lists of 1,000 values after a key column of 1,000 bytes took a gateway of a cluster with a limit of 1 GiB above 2.5 GiB. An `OR` of such products also ignored its timeout.
- **Cause:** A scan built the product of its lists without a charge or a check for a cancellation. Only the count in one range was bounded.
- **Fix:** All scans get their spans from `withSpans`, which charges the pool before it builds them, and builds and sorts them with checks. A product that exceeds its share of half the free pool uses a shorter prefix and the filter. A look-up join cuts its batch by the size of the keys.
- **Cost:** A list whose repeated prefix exceeds the pool fails with 53200. The first version of the charge caused [K310](K310.md). A product of a million keys took 3.8 s, and 3.4 s in 0.2.0 (best of three, shared machine).
- **Test:** `TestKeyRangesStayWithinThePool` in `internal/integration/memory`
