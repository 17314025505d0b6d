# K36: On starved cores, a live writer's locks expire

Status: fixed

- **Found by:** test runs on an overloaded machine
- **Symptom:** `TestPgbench` got 40001 because its locks had expired. In another run, new connections exceeded the 5 s of their client.
- **Cause:** A lock lived only by extensions, each of which needs the oracle and a log entry, and it expired by the oracle's time, which also passes while a store does not run.
- **Fix:** The primary's store refuses a rollback for expiry while prewrites, extensions or notices of the gateway arrive, and counts the silence in its own intervals. The first version failed its tests after a change of the leader, so notices go to all voters of the primary's region, and a replica expires no lock that it has had for less than the TTL. A gateway that alone gets no CPU for 2.5 s still loses its locks, as P5 requires. Nothing was changed for the connections: that timeout is the client's, and it was reproduced only with the server at nice 19 beside busy loops ([fault-testing.md](../fault-testing.md)). The starved runs were not repeated.
- **Cost:** One map update for each prewrite. On a starved store, the locks of a crashed writer stay longer.
- **Test:** `TestLiveWriterKeepsItsLocksWithoutExtensions` and `TestLiveWriterKeepsItsLocksWhenTimeJumps` in `internal/store`
