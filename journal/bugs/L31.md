# L31: A migration fails a long writer that cannot be rerun

Status: open

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** A writer that stays open for over 1 s after a schema change has asked for its table gets 40001 if its rerun would differ, has over 16 KiB of rows, or is a `COPY`. PostgreSQL makes the change wait.
- **Cause:** The drain ends after 1 s without progress, so that one idle client does not stop all payments ([table locks](../table-locks.md)).
- **Tried:** Only on paper. A drain could now wait without a limit, because its wait can be in the [search for deadlocks](../deadlock-search.md), but new writers would queue behind it meanwhile.
  The change could instead wait for such writers before its intent, which stops nobody. It would then starve behind overlapping imports. Neither covers a rerun that turns out to differ, which the gateway cannot know in advance.
- **Workaround:** Retry, or start a long writer with `LOCK TABLE`.
- **Test:** `TestMigrationWaitsForAWriterThatCannotBeRerun` in `internal/integration/isolation`, an expected failure.
