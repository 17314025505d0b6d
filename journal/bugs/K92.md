# K92: A read just inside the retention window loses its snapshot

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A transaction answered once, and then failed with 72000.
- **Cause:** Its hold reached the meta group only with the next heartbeat, and a round of garbage collection could come first.
- **Fix:** A read within 10 s of the start of the window, or in its older half if that is less, waits for that heartbeat and checks the safe point before it answers.
- **Cost:** Such a transaction waits for up to one heartbeat interval. Each transaction at `tessel.read_timestamp` takes one more timestamp.
- **Test:** `TestAcceptedPastReadKeepsItsSnapshot` in `internal/integration/isolation`
