# K34: Recovery can take over 1.5 s

Status: open

- **Found by:** chaos runs
- **Symptom:** With 600 region changes a minute, after a stalled disk or on saturated cores, clients waited over 1.5 s. Seed 467 of `TestFailover` once took 1.73 s.
- **Cause:** Detecting the failure takes 0.7 s. Writers of a contended row then rerun one after another, and each step slows down without CPU time.
- **Fix:** None. The real runs were not repeated after the fixes of [K32](K32.md) and [K33](K33.md).
- **Cost:** None.
- **Test:** `TestRecoveryUnderContention` in `internal/simulation` replays seed 467. It rarely shows the bug, and virtual time cannot show a lack of CPU time.
