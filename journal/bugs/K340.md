# K340: After an upgrade, a read at a repeated time in an earlier outage of meta misses commits

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** Under 0.2.1, the clock stepped back by 20 s, and meta then had no leader for 3 s. After the upgrade, a read at a time of that outage returned the state of 20 s earlier. It is a regression from the fix of [K322](K322.md).
- **Cause:** A record of an earlier release lacks the end of the previous period, so that period ended at the inherited limit. Only the period before the step covered the rest of the outage.
- **Test:** `TestGapWithoutPreviousTimestampIsOutageUnlessItCorrectsStep` in `internal/meta`
