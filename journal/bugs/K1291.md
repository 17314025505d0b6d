# K1291: A stopped gateway's last heartbeat follows its successor's join

Status: fixed

- **Found by:** `TestGatewaysWithOneAddressKeepTheirSnapshots`, in one run of five. A sleep in the test then hid it.
- **Symptom:** After a quick restart, meta listed the stopped gateway as live for 3 s, and as down afterwards. Leader changes and table locks waited for it.
- **Cause:** The meta leader batches heartbeats for 100 ms, and joins in a faster queue. A replaced gateway returns with its next heartbeat, because cloned machines may share an endpoint.
- **Fix:** The join that replaces a gateway goes through the queue of the heartbeats. A heartbeat that the network delays until after the join still has the old effect, which is that of a crash without a restart.
- **Cost:** A restarted gateway starts up to 100 ms later.
- **Test:** The same test in `internal/testcluster`, which now restarts the gateway at 15 offsets and without the sleep.
