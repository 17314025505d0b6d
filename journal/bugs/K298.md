# K298: Abandoning each of two stores in turn deletes rows without saving them

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** One of two stores was abandoned, and the other confirmed rows alone. Meta then returned on an old disk with the first store, and the second was abandoned. At its return it deleted those rows. No release had this.
- **Cause:** The removal of [K280](K280.md) started no timeline, so one history took the other for an ordinary stale replica.
- **Fix:** The survivor enters a new timeline. The later one wins, and the other store saves its rows, as after any other use of the command.
- **Cost:** One election for each region. An abandoned store that returns saves its rows even if none was lost.
- **Test:** `TestSurvivorThatIsAbandonedInTurnSavesItsRows` in `internal/integration/recovery`
