# K197: Slow syncs restart an election

Status: fixed

- **Found by:** a test that failed in 10 of 1,000 runs
- **Symptom:** With syncs of 370 ms, a second campaign discarded the votes of the first.
- **Cause:** An election gets the time of four syncs, but each was first rounded down to ticks of 100 ms: 1.2 s instead of 1.48 s.
- **Fix:** The product is rounded. The test then passed 1,000 runs.
- **Cost:** With syncs of 25 to 100 ms, a campaign after a change of term can start 0.1 to 0.3 s later.
- **Test:** `TestSlowSyncsDoNotRestartElection` in `internal/replication`
