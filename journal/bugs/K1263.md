# K1263: A starting batch reads its tick while the queue replaces it

Status: fixed

- **Found by:** the simulation under the race detector, in all six seeds. It came with [aligned ticks](../aligned-ticks.md), and was in no release.
- **Cause:** The batch's goroutine captured a variable that had moved out of the queue's loop.
- **Fix:** The batch gets a copy.
- **Test:** `TestSimulation` with `-replay -replay-race`, which `scripts/test` runs.
