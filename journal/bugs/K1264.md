# K1264: Changes of the catalog slow all commits

Status: partly fixed

- **Found by:** the run with power losses on [471 machines](../where-the-time-goes.md#faults-and-overload), beside the history workload: commits had a p50 of 1,624 ms against 198.
- **Symptom:** On 90 machines, a loop of `setval` on an unused sequence doubled the p50 of payments, and reran 112,000 of them in about 15 s.
- **Cause:** A write-only pipeline starts at a spare timestamp, and its commit failed if any change had committed since. So each change reran all commits in flight, after their prewrites. The reruns lengthened the commits, and so put more in flight.
- **Fix:** The catalog of such a transaction counts as fresh once the gateway has received, for any caller, a later timestamp with the same watermark. It is then checked like any other. While a change is in flight, it takes a timestamp of its own.
  The same loop reran 31,000 in about 25 s, on other machines. On virtual time, ten changes rerun 3 to 8 of 48 writers' commits instead of over 200.
- **Rejected:** Comparing only the relations that the plans name would rerun none. But functions such as `to_regclass` read the catalog while they run, so that shortcut would differ from the general path.
- **Still open:** Commits that began after the last timestamp with the old watermark are rerun, about 20 ms of them. And after each change, every gateway reads the table locks in six round trips before its next decision.
- **Test:** `catalog_change_test.go` in `internal/integration/isolation`. The rest has no expected failure.
