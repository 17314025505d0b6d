# K700: A subscription's lag grows while the publisher writes only other tables

Status: fixed

- **Found by:** reading the receiver, in the search for a lag of 3 s that had another cause
- **Symptom:** With idle published tables and steady writes of others, `lag` and its metric grew without bound, and the alert fired. No row was late.
- **Cause:** A keepalive's time counted only if its LSN had not moved for 200 ms.
- **Fix:** A second connection samples the publisher's flush position with its time. That time counts once the stream has passed the position.
- **Cost:** One more connection, with up to five queries a second.
- **Test:** `TestAppliedTimeAdvancesBesideUnpublishedWrites` in `internal/integration/subscription`.
