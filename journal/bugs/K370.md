# K370: A meta group without a majority looks healthy, and its return looks like an outage

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With both meta followers killed, SQL failed, but the console showed a current "9 / 9" for minutes, and the leader exported `tessel_meta_leader 1`, so `TesselNoMetaLeader` could not fire. After a pause of the leader and a follower for 12 s, all nine nodes were marked as silent for about 2 s.
- **Cause:** A leader keeps its term without a majority, and answered from a state that could no longer change. It also measured the silence of nodes by its own monotonic clock, which runs during a pause.
- **Fix:** The leader reports the status only if a majority confirms its term, and a reservation of timestamps has committed within 3 s; the second condition covers stalled disks. The console then shows "unknown". Silence is measured on a clock that advances by at most 1 s between two committed reservations.
- **Failed attempts:** The first test paused both followers, and passed without the fix: a running leader still receives the repeated heartbeats.
- **Cost:** One round trip among the meta nodes for each status request and scrape. While a sync of meta takes over 0.75 s, a dead node is noticed later in proportion, and from about 3 s the status is unknown.
- **Test:** `TestLeaderWithoutMajorityReportsNoStatus` and `TestOutageOfMetaGroupCountsAsNoSilenceOfOtherNodes` in `internal/testcluster`; `TestMonitoringOfMetaLeaderWithoutMajority` in `cmd/tessel`, with a browser and Prometheus
