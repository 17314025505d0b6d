# K82: A meta failover makes one `merge_region` merge twice

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** A call during a change of the meta leader removed two regions. `split_region` and `move_region` could repeat too.
- **Cause:** The client sent the request again, and the next leader planned a new change.
- **Fix:** A repeated request carries the region as it was before the first attempt, and meta does nothing if it shows that kind of change since.
- **Cost:** One more call to meta for each of the three procedures. After a failover, another client's change of the same kind and region counts for the call.
- **Test:** `TestForcedChangeHappensOnceIfItsResponseIsLost` in `internal/testcluster`
