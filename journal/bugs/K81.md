# K81: Without a meta leader, statements fail after 30 s

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** Of 12 concurrent queries, four failed after 15 s and the others after 30 s.
- **Cause:** A batch of timestamp requests waited for one of four in flight, and only then started its own timeout.
- **Fix:** The timeout starts when the batch gets its first caller, and also ends an attempt that gets no answer.
- **Cost:** A statement that joins a waiting batch fails with it, when the outage, but not that statement, has lasted 15 s.
- **Test:** `TestQueuedCallersFailWithinUnavailableTimeout` in `internal/metaclient`
