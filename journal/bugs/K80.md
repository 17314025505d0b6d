# K80: Abandoned locks outlive 5 s

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** After the meta leader's clock was set back, the locks of a transaction that had been open for 45 s stayed for 9.5 s. On a store cut off from meta, they stayed until a writer met them.
- **Cause:** The expiry assumed that timestamps advance at the gateway's rate, but the oracle's clock then runs at 7/8. A sweeper needs a timestamp, and a store without one kept its leaders.
- **Fix:** A transaction older than 2.5 s takes its age from the oracle before it locks. A store whose heartbeats fail probes the oracle, and after about 3 s hands its leaders to stores that reach it.
- **Cost:** One more timestamp request for such a commit. A store cut off from meta leads no region.
- **Test:** `TestLocksOfOldTransactionExpireAfterClockWasSetBack` in `internal/integration/timetravel`; `TestStoreCutOffFromMetaHandsOverItsLeaders` in `internal/testcluster`
