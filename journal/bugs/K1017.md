# K1017: Sharers of an advisory lock keep their leases from being renewed

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** With 300 sessions that repeated `pg_advisory_xact_lock_shared(1)`, a connected session lost its exclusive lock after 11 s, and acquisitions fell below 30 a second.
- **Cause:** Each acquisition and release rewrote the lock's one row in an optimistic transaction of its own. The renewal waited for the same permit as those retries.
- **Fix:** A renewal writes only the lease, under a permit of its own, and the search for deadlocks runs beside it. A session with other locks no longer writes its lease when it takes or releases one, so no prewrite of a contended transaction is on that row; the grant checks the lease's end instead. `advisory.Client` runs one transaction at a time for each key, with the changes of all sessions that have waited for it.
- **Rejected:** One row for each holder removes the conflicts between gateways too, but 0.4.0 gateways would not see those holders during a rolling upgrade. A queue for each key without shared commits allows only one change for each commit's latency. Neither was built.
- **Cost:** The first lock of a session takes one more timestamp. An uncontended lock and release took 25 to 35 ms, against 26 to 31 ms before (medians of three alternating runs on a saturated machine). The 300 sessions completed 65,834 acquisitions in 60 s there, without a loss. The format is unchanged.
- **Test:** `TestSharersOfAnAdvisoryLockDelayNeitherEachOtherNorTheirRenewals` and `TestAdvisoryLocksOfBothModesExcludeEachOtherUnderTimeouts` in `internal/integration/isolation`.
