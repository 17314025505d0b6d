# K1264: Changes of the catalog slow all commits

Status: partly fixed

- **Found by:** the run with power losses on [471 machines](../where-the-time-goes.md#faults-and-overload), beside the history workload: commits had a p50 of 1,624 ms against 198.
- **Symptom:** On 90 machines, a loop of `setval` on an unused sequence doubled the p50 of payments, and reran 112,000 of them in about 15 s.
- **Cause:** A write-only pipeline starts at a spare timestamp, and its commit failed if any change had committed since. So each change reran all commits in flight, after their prewrites. The reruns lengthened the commits, and so put more in flight.
- **Fix:** The catalog of such a transaction counts as fresh once the gateway has received, for any caller, a later timestamp with the same watermark. It is then checked like any other. While a change is in flight, it takes a timestamp of its own.
  The same loop reran 31,000 in about 25 s, on other machines. On virtual time, ten changes rerun 3 to 8 of 48 writers' commits instead of over 200.
- **Rejected:** Comparing only the relations that the plans name would rerun none. But functions such as `to_regclass` read the catalog while they run, so that shortcut would differ from the general path.
- **Second fix:** After each change, a gateway needed six round trips for the table locks and four for the definitions. One request now reads the definitions, roles and incomplete copies, so those take two.
- **Tried:** The table locks in four round trips: the first list at the watermark instead of a new timestamp, and the version key's lock together with the second list. On virtual time with round trips of 5 ms, both changes together took the slowest of one client's commits
  beside five temporary tables from 99 to 78 ms (21 ms without them), and that of eight clients from 74-82 to 58-71 ms (25 ms), in six runs each. It was withdrawn: the order of those look-ups is what keeps a writer from passing a schema change, and a tenth of the delay is not worth an error in it.
- **Still open:** Commits that began after the last timestamp with the old watermark are rerun, about 20 ms of them, and all wait for the remaining eight round trips.
  A second watermark from the oracle, which changes of temporary objects would not raise, could remove six. It was not built: statements would still need the new definitions, the drop of a temporary object can cascade to a permanent one, and an error in that rule would lose writes.
- **Test:** `catalog_change_test.go` in `internal/integration/isolation`, where `TestTemporaryTableDelaysNoOtherCommit` is an expected failure, and `TestCatalogReadsAChangeInTwoRoundTrips` in `internal/integration/ddl`.
