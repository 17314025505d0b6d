# K1242: A forced move keeps its leader on a machine that has given up its triple

Status: fixed

- **Found by:** reading. After a run with forced changes, machines that were to lead nothing still led one or two regions.
- **Symptom:** Such a machine still paid for a request, two appends and a sync in each tick with a write to that region, and each scan still needed it.
- **Cause:** A forced move keeps balancing away from its region for a minute. That also covered the leadership, which nobody had chosen.
- **Fix:** Only a forced transfer keeps the leadership from the triple's sole leader.
- **Test:** `TestForcedMoveDoesNotKeepALeaderOnASaturatedMachine` in `internal/meta/placement`.
