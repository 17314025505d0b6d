# K35: Unexplained waits of 3 to 6.5 s after faults

Status: open

- **Found by:** chaos runs
- **Symptom:** Single waits of 3 to 6.5 s after `isolate-store`, `isolate-gateway`, `pause-store`, `one-way-meta-leader` and two losses of the meta leader, on overloaded machines.
- **Cause:** Unknown: those runs left no trace. Waits of that length had causes in [K32](K32.md), [K33](K33.md), [K74](K74.md), [K185](K185.md) and [K211](K211.md), and the locks of an isolated gateway hold for about 3 s, but nothing shows that these are the same.
- **Fix:** None.
- **Cost:** None.
- **Test:** `TestConsecutiveLossesOfMetaLeader` in `internal/simulation` bounds the last case. It has not shown the bug.
